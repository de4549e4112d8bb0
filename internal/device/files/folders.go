package files

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"vouch/internal/device/content"
	"vouch/internal/device/entry"
	"vouch/internal/device/ignore"
	"vouch/internal/device/plan"
	"vouch/internal/wire"
)

// folder is one shared folder. Its slot and Id never change.
type folder struct {
	*entry.Folder
	names uint64 // How many files, directories and links it has here.
	slot  uint64 // Stands for it in the index's keys.
	// vacated holds the names that files have left, by directory, until an op says so.
	vacated map[uint64]map[string]uint64

	rules        *ignore.Rules
	rulesProblem error
	rulesMu      sync.Mutex // Orders reloads. Taken before the core's lock.

	queue      []*op
	committing bool

	rebuildRunning bool
	postponed      map[spot]bool           // The mirror's marks, until it is rebuilt.
	passed         map[contentKey]sighting // While it is rebuilt: contents that the log has replaced, and their files.
}

type folders struct {
	all []*folder // Only ever appended to.
	// gate holds the ids of folders that are rebuilding, for use without the core's lock.
	gate *sync.Map
}

func newFolders() folders { return folders{gate: new(sync.Map)} }

func (f *folder) root() key { return key{f, wire.RootDirectory} }

func (f *folder) noteVacated(id uint64, before, after *wire.Place) {
	if before != nil && f.vacated[before.Directory][string(before.Name)] == id {
		delete(f.vacated[before.Directory], string(before.Name))
		if len(f.vacated[before.Directory]) == 0 {
			delete(f.vacated, before.Directory)
		}
	}
	if after != nil {
		if f.vacated[after.Directory] == nil {
			f.vacated[after.Directory] = map[string]uint64{}
		}
		f.vacated[after.Directory][string(after.Name)] = id
	}
}

// leaver returns the entry that has left a place without an op saying so yet, or nil.
func (c *Core) leaver(f *folder, place *wire.Place) *file {
	if id, ok := f.vacated[place.Directory][string(place.Name)]; ok {
		return c.get(key{f, id})
	}
	return nil
}

func (c *Core) folderNamed(name string) *folder {
	return c.findFolder(func(f *folder) bool { return f.Name == name })
}

func (c *Core) folderWithID(id uint64) *folder {
	return c.findFolder(func(f *folder) bool { return f.Id == id })
}

func (c *Core) folderInSlot(slot uint64) *folder {
	return c.findFolder(func(f *folder) bool { return f.slot == slot })
}

func (c *Core) findFolder(match func(*folder) bool) *folder {
	if i := slices.IndexFunc(c.all, match); i >= 0 {
		return c.all[i]
	}
	return nil
}

// allFolders is for callers that have not locked the core.
func (c *Core) allFolders() []*folder {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clip(c.all)
}

func (c *Core) saveFolder(f *folder) {
	value, _ := f.MarshalVT()
	c.index.Put(folderTable.in(f), value)
	if f.Rebuilding {
		c.gate.Store(f.Id, true)
	} else {
		c.gate.Delete(f.Id)
	}
}

func (c *Core) loadFolders() {
	for key, value := range c.index.From(folderTable.key(), folderTable.key()) {
		f := &folder{Folder: new(entry.Folder), vacated: map[uint64]map[string]uint64{}, postponed: map[spot]bool{}}
		f.slot, _ = binary.Uvarint(key[1:])
		_ = f.UnmarshalVT(value) // It passed the index's checksum.
		f.rules, _ = ignore.Parse(c.index.Get(rulesTable.in(f)))
		f.names = decodeCount(c.index.Get(countTable.in(f)))
		c.all = append(c.all, f)
	}
}

// SetFolders takes the grants of each Welcome. A folder that is no longer
// granted stays, read-only, so that its unsaved work is not lost.
func (c *Core) SetFolders(grants []*wire.Grant) {
	c.mu.Lock()
	defer c.unlock()
	permissions := map[uint64]wire.Permission{}
	for _, grant := range grants {
		id, name := grant.GetFolder().GetId(), grant.GetFolder().GetName()
		if err := wire.CheckName([]byte(name)); err != nil {
			c.cfg.Logger.Warn("ignoring a folder with an unusable name", "error", err)
			continue
		}
		permissions[id] = grant.Permission
		if c.folderWithID(id) == nil && grant.Permission != wire.Permission_NONE {
			c.addFolder(id, name)
		}
	}
	for _, f := range c.all {
		f.Member, f.Writer = permissions[f.Id] != wire.Permission_NONE, permissions[f.Id] == wire.Permission_WRITE
		c.saveFolder(f)
	}
	c.welcomed = true
	c.sendable.raise()
	c.uploadable.raise()
	c.attend.raise()
}

func (c *Core) addFolder(id uint64, name string) {
	if old := c.folderNamed(name); old != nil {
		old.Name = plan.Suffixed(name, fmt.Sprint("removed ", old.slot))
		c.markDeep(old)
		c.cfg.Kernel.InvalidateName(Root, old.Name)
	}
	f := &folder{Folder: &entry.Folder{Id: id, Name: name}, slot: uint64(len(c.all)), vacated: map[uint64]map[string]uint64{}, postponed: map[spot]bool{}}
	f.Rebuilding = c.inDoubt()
	c.all = append(c.all, f)
	root := c.add(f.root(), wire.Kind_DIRECTORY)
	root.Inode = c.newID()
	root.Saved = &entry.Stored{Attributes: &wire.Attributes{Mode: 0o755, MtimeNs: c.now()}}
	if c.save(root); !f.Rebuilding { // A rebuild marks what it finds.
		c.markDeep(f)
	}
	c.cfg.Kernel.InvalidateName(Root, name)
	c.cfg.Kernel.InvalidateNode(Root)
}

// Subscriptions lists the folders to follow, and from where.
func (c *Core) Subscriptions() []Subscription {
	c.mu.Lock()
	defer c.mu.Unlock()
	var subscriptions []Subscription
	for _, f := range c.all {
		if f.Member {
			subscriptions = append(subscriptions, Subscription{f.Id, f.Name, f.Cursor.CloneVT()})
		}
	}
	return subscriptions
}

// ignores reports whether an entry should stay on this device. As in git, the
// rules apply to names as they appear: a file that syncs already goes on syncing.
func (c *Core) ignores(e *file) bool {
	return e.Journal != entry.Journal_NO_JOURNAL || c.parent(e).Ignored ||
		e.folder.rules.Match(c.pathWithin(e.folder, e.Place, whereabouts), e.isDir())
}

func isRulesFile(place *wire.Place) bool {
	return place.GetDirectory() == wire.RootDirectory && string(place.Name) == ignore.FileName
}

// watchRules reloads the rules before the call that changed them returns, so
// that they apply to the very next file.
func (c *Core) watchRules(e *file, old *entry.Entry) {
	was, is := isRulesFile(old.Place), isRulesFile(e.Place)
	if was != is || is && !entry.SameContent(old.Saved.GetContent(), e.Saved.GetContent()) {
		f, run := e.folder, c.afterwards
		if e.Saved.GetPartial() {
			run = c.spawn // Reading it needs the network, which the caller may be serving.
		}
		run(func() { c.loadRules(f) })
	}
}

func (c *Core) loadRules(f *folder) {
	f.rulesMu.Lock()
	defer f.rulesMu.Unlock()
	text, err := c.readRules(f)
	var rules *ignore.Rules
	if err == nil {
		rules, err = ignore.Parse(text)
	}
	c.locked(func() {
		if f.rulesProblem = err; err != nil {
			return
		}
		f.rules = rules
		c.index.Put(rulesTable.in(f), text)
		c.review(func() { c.reviewIgnored(f) })
	})
}

func (c *Core) readRules(f *folder) ([]byte, error) {
	var version *content.Version
	var err error
	c.locked(func() {
		if e := c.at(f, placeIn(wire.RootDirectory, ignore.FileName)); e != nil && e.Kind == wire.Kind_FILE && e.Saved != nil {
			version, err = c.openSaved(e)
		}
	})
	if version == nil {
		return nil, err
	}
	defer version.Close()
	ctx, cancel := context.WithTimeout(c.ctx, 5*time.Second)
	defer cancel()
	return io.ReadAll(io.NewSectionReader(readerAt{ctx, version}, 0, ignore.MaxBytes+1))
}

// reviewIgnored publishes what new rules no longer ignore.
func (c *Core) reviewIgnored(f *folder) {
	c.eachBusyEntry(f, func(e *file) {
		if e.Ignored {
			c.revisit(e)
		}
	})
}

// review runs a long walk in the background, and has Wait wait for it.
func (c *Core) review(walk func()) {
	c.reviews++
	c.spawn(func() {
		walk()
		c.locked(func() {
			c.reviews--
			c.announceChange()
		})
	})
}

// readerAt is a version as an io.ReaderAt.
type readerAt struct {
	ctx     context.Context
	version *content.Version
}

func (r readerAt) ReadAt(p []byte, offset int64) (int, error) {
	n, err := r.version.ReadAt(r.ctx, p, offset)
	if err == nil && n < len(p) {
		err = io.EOF
	}
	return n, err
}
