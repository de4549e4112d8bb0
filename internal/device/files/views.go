package files

import (
	"io/fs"
	"os"
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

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
	refilling      map[uint64][]*exit // By name: exits that the next op answered there ends.
	pruneAt        int
	viewClock      uint64 // Counts remote replacements, from one.
	forgottenUntil uint64 // The switches before this are no longer listed.
	switches       []contentSwitch
	promised       map[key]promisedView
	unseen         map[key]struct{}                 // Backups that a stale process is deleting.
	finishing      map[key]int                      // Saves whose programs may still be at work on the name.
	restores       *simplelru.LRU[string, struct{}] // By op id.
	departed       *simplelru.LRU[spot, departure]
	births         *simplelru.LRU[uint64, birth] // By inode, since the kernel may forget a node at any time.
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
		viewers: map[Process]*viewer{}, survivors: map[*viewer]struct{}{}, refilling: map[uint64][]*exit{}, pruneAt: 256, viewClock: 1,
		promised: map[key]promisedView{}, unseen: map[key]struct{}{}, finishing: map[key]int{}, restores: restores, departed: departed, births: births,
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
	n := c.byEntry[e.key]
	parents := map[*viewer][]byte{}
	for p, v := range c.viewers {
		if n != nil && n.work != nil && slices.Contains(n.work.writers, p) {
			parents[v] = n.work.Op // The save that it has begun goes with the file.
		} else if parent := v.of(e.key).parent(); parent != nil {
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
	if e.Kind == wire.Kind_FILE && e.Saved == nil && !c.wroteHere(e.Remote) {
		c.outdateReturned(e)
	}
}

// outdateReturned runs as a file that had gone from here comes back, as when an edit has undone its deletion.
func (c *Core) outdateReturned(e *file) {
	for _, v := range c.viewers {
		if w := v.of(e.key); w != nil && !w.stale && !w.doubted && !w.isOf(e.Remote) {
			c.setView(v, e.key, w.revision[:])
		}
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
