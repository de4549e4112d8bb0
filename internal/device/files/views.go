package files

import (
	"bytes"
	"io/fs"
	"os"
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"vouch/internal/device/entry"
	"vouch/internal/device/viewfile"
	"vouch/internal/wire"
)

const (
	maxSwitches = 4096
	saveTime    = 10 * time.Second
	maxBirths   = 1024
)

// views remember which revision each process started from, so that an editor
// which saves over a revision it never saw makes a conflict copy. Only remote
// revisions make a view stale: one person working alone gets no conflict.
type views struct {
	viewers        map[Process]*viewer
	survivors      map[*viewer]struct{} // Those that a restart left with doubted views or lost names.
	viewFile       *viewfile.File
	exitFile       *viewfile.File
	refilling      map[uint64]*exit // By name: exits that the next op answered there ends.
	pruneAt        int
	viewClock      uint64 // Counts remote replacements, from one.
	forgottenUntil uint64 // The switches before this are no longer listed.
	switches       []contentSwitch
	promised       map[key]promisedView
	unseen         map[key]*view                    // Backups that a process with this stale view is deleting.
	finishing      map[key]int                      // Saves whose programs may still be at work on the name.
	restores       *simplelru.LRU[string, struct{}] // By op id.
	departed       *simplelru.LRU[spot, departure]
	births         *simplelru.LRU[uint64, birth] // By inode, since the kernel may forget a node at any time.
}

// reread is a stale view that an open has just refreshed.
type reread struct {
	key
	parent  []byte
	content *wire.Content
}

// departure is what each viewer's next save of a name should follow, now that its file has left.
type departure struct {
	entry   uint64
	parents map[*viewer][]byte
}

// birth is when, by the views' clock, and by whom a file was created here.
type birth struct {
	clock  uint64
	author Process
	unique bool // It was made as mkstemp does, and still has that name.
}

func likeMkstemp(flags int, mode fs.FileMode) bool {
	return flags&(os.O_RDWR|os.O_EXCL) == os.O_RDWR|os.O_EXCL && mode.Perm() == 0o600
}

// contentSwitch is a remote revision taking a name.
type contentSwitch struct {
	key
	clock uint64
}

func newViews() views {
	births, _ := simplelru.NewLRU[uint64, birth](maxBirths, nil) // It only fails for a bad size.
	departed, _ := simplelru.NewLRU[spot, departure](maxSwitches, nil)
	restores, _ := simplelru.NewLRU[string, struct{}](maxSwitches, nil)
	return views{
		viewers: map[Process]*viewer{}, survivors: map[*viewer]struct{}{}, refilling: map[uint64]*exit{}, pruneAt: 256, viewClock: 1,
		promised: map[key]promisedView{}, unseen: map[key]*view{}, finishing: map[key]int{}, restores: restores, departed: departed, births: births,
	}
}

// ExpectRestore hears of ops that this device is about to commit past the core. They
// are the same person's doing, like any local save, so they make no program stale.
func (c *Core) ExpectRestore(ops []*wire.Op) {
	c.locked(func() {
		for _, op := range ops {
			c.restores.Add(string(op.Id), struct{}{})
		}
	})
}

// finishTime is how long a save keeps the name before a revision that it lost to comes in.
const finishTime = 2 * time.Second

// letSaveFinish keeps a name as it is for a moment. An office program opens what it
// has just saved again, and cannot save any more if it finds another document there.
func (c *Core) letSaveFinish(k key) {
	c.finishing[k]++
	c.spawn(func() {
		c.pause(finishTime)
		c.locked(func() {
			if c.finishing[k]--; c.finishing[k] == 0 {
				delete(c.finishing, k)
			}
			c.revisit(c.get(k))
		})
	})
}

// openInOffice reports whether LibreOffice's lock lies beside a file. Any save of
// it may lose a race, so each gets the time to finish.
func (c *Core) openInOffice(e *file) bool {
	return c.at(e.folder, placeIn(e.Place.Directory, ".~lock."+string(e.Place.Name)+"#")) != nil
}

// noteRead records that a process opened a file for reading.
func (c *Core) noteRead(p Process, n *node) {
	if n.orphan.where() != nil { // The open lost a race with a remote revision.
		k := key{n.folder, n.orphan.entry}
		if c.noteView(p, k); p != 0 && c.viewers[p].of(k).parent() == nil {
			c.setView(c.viewers[p], k, n.orphan.parent)
		}
	}
	for _, id := range n.names {
		k := key{n.folder, id}
		if c.midSave(p, k) {
			continue
		}
		if v := c.viewers[p]; v.of(k).parent() != nil {
			v.reread = &reread{k, v.of(k).parent(), c.savedOf(n).GetContent()}
		} else if v != nil && v.reread != nil && v.reread.key == k {
			v.reread = nil
		}
		c.noteView(p, k)
	}
	if e := c.entryOf(n); n.left != nil && e != nil && e.Agreed != nil && c.viewers[p] != nil {
		c.noteLateReader(c.viewers[p], e, n.left)
	}
}

// noteLateReader deals with an open that reached a file by the name that it had just left.
func (c *Core) noteLateReader(v *viewer, e *file, name *wire.Place) {
	if successor := c.at(e.folder, name); successor != nil {
		if successor != e && successor.Kind == wire.Kind_FILE {
			c.setView(v, successor.key, e.Agreed.Parent)
		}
		return
	}
	gone, ok := c.departed.Peek(spotOf(e.folder, name))
	if !ok || gone.entry != e.id {
		gone = departure{e.id, map[*viewer][]byte{}}
		c.departed.Add(spotOf(e.folder, name), gone)
	}
	gone.parents[v] = e.Agreed.Parent
}

// midSave reports whether a stale process opens a file as part of saving it. An
// office program that reloads a document first closes the old one; one that
// opens the name while it still has the old one is taking a backup or a lock.
func (c *Core) midSave(p Process, k key) bool {
	v, current := c.viewers[p], c.byEntry[k]
	holds := func(h *handle) bool { return h.opener == p && h.writable() }
	if v.of(k).parent() == nil {
		// It will let go of the document and open it again, and a revision may arrive in between.
		if v != nil && slices.ContainsFunc(current.handles[:len(current.handles)-1], holds) && c.openInOffice(c.get(k)) {
			v.saving, v.savingUntil = k, time.Now().Add(saveTime)
		}
		return false
	}
	for _, h := range c.handles {
		if n := h.node; holds(h) && n.orphan.where() != nil && (key{n.folder, n.orphan.entry}) == k {
			v.saving, v.savingUntil = k, time.Now().Add(saveTime)
		}
	}
	return v.saving == k && time.Now().Before(v.savingUntil)
}

// noteCopy hears of each sealed save. An editor that opens a file only to make a
// backup of it, as vim does on every write, has not seen what it holds.
func (c *Core) noteCopy(copied *node, writers []Process, content *wire.Content) {
	for _, p := range writers {
		v := c.viewers[p]
		if v == nil || v.reread == nil || !entry.SameContent(v.reread.content, content) {
			continue
		}
		n := c.byEntry[v.reread.key]
		if n != nil && n != copied && slices.ContainsFunc(n.handles, func(h *handle) bool { return h.opener == p }) {
			c.setView(v, v.reread.key, v.reread.parent)
		}
		v.reread = nil
	}
}

// outdateViews says that an entry, which stood on the revision from, now shows somebody else's content.
func (c *Core) outdateViews(k key, from []byte) {
	for p, v := range c.viewers {
		if v.hasSeen(k) && c.liveViewer(p) != nil {
			c.setView(v, k, from)
		}
	}
	c.noteSwitch(k)
}

// noteSwitch says that a name shows something that no temporary file born earlier can have started from.
func (c *Core) noteSwitch(k key) {
	if len(c.switches) == maxSwitches {
		c.forgottenUntil = c.switches[maxSwitches/2].clock
		c.switches = slices.Delete(c.switches, 0, maxSwitches/2)
	}
	c.switches = append(c.switches, contentSwitch{k, c.viewClock})
	c.viewClock++
}

// noteDeparture runs before sync takes a file from its name. Those who have it in
// an editor will still save under that name, which another file may have by then.
func (c *Core) noteDeparture(e *file) {
	if n := c.byEntry[e.key]; n != nil && len(n.names) == 1 {
		n.left = e.Place
	}
	parents := map[*viewer][]byte{}
	for _, v := range c.viewers {
		if parent := v.of(e.key).parent(); parent != nil {
			parents[v] = parent
		} else if v.hasSeen(e.key) {
			parents[v] = e.Agreed.GetParent()
		}
	}
	if len(parents) > 0 {
		c.departed.Add(spotOf(e.folder, e.Place), departure{e.id, parents})
	}
}

// noteArrival runs once sync has given a file a name.
func (c *Core) noteArrival(e *file) {
	if e.Kind == wire.Kind_FILE && e.Remote.GetDevice() != c.cfg.Device {
		c.noteSwitch(e.key)
	}
	s := spotOf(e.folder, e.Place)
	if gone, ok := c.departed.Peek(s); ok && e.Kind == wire.Kind_FILE && gone.entry != e.id {
		for v, parent := range gone.parents {
			c.setView(v, e.key, parent)
		}
	}
	c.departed.Remove(s)
	if e.Kind == wire.Kind_FILE {
		c.outdateExits(e)
	}
	if e.Saved.GetForeign() {
		c.outdateNamesakes(e)
	}
}

// passViews runs when the servers have taken one file for another.
func (c *Core) passViews(from, to *file) {
	for _, v := range c.viewers {
		if w := v.of(from.key); w != nil && v.of(to.key) == nil {
			c.setView(v, to.key, w.parent())
		}
	}
}

// parentFor returns the parent of a save by op, or nil if its writer started from
// what e shows. The first of the writers that has a view decides; failing that, whether e
// has changed since the temporary file was born. A stale writer's next save follows this one.
func (c *Core) parentFor(e *file, op []byte, born uint64, writers ...Process) []byte {
	for _, p := range writers {
		switch w := c.viewers[p].of(e.key); {
		case w == nil:
		case !w.stale:
			c.noteView(p, e.key)
			return nil
		case c.liveViewer(p) != nil:
			c.noteName(p, e)
			c.promise(c.viewers[p], e.key, op)
			return w.parent()
		}
	}
	c.noteView(writers[0], e.key)
	var parent []byte
	for _, change := range slices.Backward(c.switches) {
		if born == 0 || change.clock < born {
			break
		}
		if change.key == e.key {
			parent = noRevision // Not what it replaced, which may be a later save that became a conflict copy.
		}
	}
	if v := c.viewers[writers[0]]; parent != nil && v != nil {
		c.setView(v, e.key, parent)
		c.promise(v, e.key, op)
	}
	return parent
}

// parentForReplaced is parentFor a file that lost its name to a revision while it was open. The save
// has an entry of its own by now, and its writer's next save under the old name follows it.
func (c *Core) parentForReplaced(n *node, replaced *orphan, p Process, whole bool) []byte {
	named := key{n.folder, replaced.entry}
	stale := c.viewers[p].of(named).parent()
	if stale == nil {
		return replaced.parent
	}
	if c.promised[c.entryOf(n).key] = (promisedView{c.viewers[p], named, n.work.Op}); whole {
		return stale // It may be continuing a conflict copy already.
	}
	return replaced.parent
}

// promise moves a stale view on to op, if and when that is really queued.
func (c *Core) promise(v *viewer, k key, op []byte) {
	c.promised[k] = promisedView{v, k, op}
}

type promisedView struct {
	viewer *viewer
	of     key
	op     []byte
}

// keepPromise is called as each content op is queued.
func (c *Core) keepPromise(k key, op []byte) {
	if promised, ok := c.promised[k]; ok && bytes.Equal(promised.op, op) {
		if promised.viewer.of(promised.of).parent() != nil {
			c.setView(promised.viewer, promised.of, op)
		}
		delete(c.promised, k)
	}
}

func (e *file) setStaleParent(parent []byte) {
	if parent != nil {
		e.Unsent.Parent = parent
	}
}
