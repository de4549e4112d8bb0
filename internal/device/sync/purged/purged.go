// Package purged rids a device of the files that an administrator has purged.
//
// A quarantine knows most items by their file's id. The rest are known by their folder, path and time, and
// plain files that outlive the index by their path and wire.Outline: other work may have had that name.
package purged

import (
	"bytes"
	"errors"
	"io/fs"
	"slices"
	"strings"
	"time"

	"vouch/internal/device/rules/database"
	"vouch/internal/device/rules/entry"
	"vouch/internal/device/store/index"
	"vouch/internal/device/store/quarantine"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// Core is what a Purger asks of the file system.
type Core interface {
	tree.Host
	// Drop keeps nothing of a file, not even work that builds on it. The core is locked.
	Drop(tree.Key)
	// SetAsideSince quarantines the unsent saves, draft and journals that a file has gained since a time. The core is locked.
	SetAsideSince(_ tree.Key, timeNs int64, reason string)
	// GiveUp takes one save out of the queue, once it is in quarantine. The core is locked.
	GiveUp(tree.Op, *entry.Aside)
	// FinishErrands returns once all that is on its way to quarantine is there. The core is not locked.
	FinishErrands() error
}

// Purger has no state outside the index.
type Purger struct {
	Core       Core
	Index      *index.Index
	Quarantine *quarantine.Store
	// Heard is emptied when a rebuild ends. Until then: folder, a path's sum, file → wire.Purge.
	Heard tree.Table
}

// In returns the purges among some revisions.
func In(revisions []*wire.Revision) (purges []*wire.Purge) {
	for _, r := range revisions {
		if r.Purge != nil {
			purges = append(purges, r.Purge)
		}
	}
	return purges
}

// savedBetween marks the items of a purged file that a repeated purge leaves.
const savedBetween = "replaced: " + wire.WasPurged + " again, after the servers went back, and this was saved in between"

// doomed is what a quarantine must lose. Its paths are within the folder.
type doomed struct {
	folder uint64
	files  map[uint64]bool
	paths  map[string]bool      // Of files that were still here, so that no later one can have had them, unless the servers went back.
	until  map[string]time.Time // For other paths.
}

func newDoomed(folder uint64) doomed {
	return doomed{folder, map[uint64]bool{}, map[string]bool{}, map[string]time.Time{}}
}

func (d doomed) add(p *wire.Purge, isHere bool) {
	d.files[p.File] = true
	for _, within := range p.Paths {
		if path, at := string(within), time.Unix(0, p.TimeNs); isHere && !p.Repeated {
			d.paths[path] = true
		} else if at.After(d.until[path]) {
			d.until[path] = at
		}
	}
}

func (d doomed) hasPath(path string, at time.Time) bool {
	until, named := d.until[path]
	return d.paths[path] || named && !at.After(until)
}

// drop takes a database's journals too, since they hold its pages.
func (p Purger) drop(d doomed) error {
	return p.Quarantine.DropAll(func(item quarantine.Item) bool {
		_, within, _ := strings.Cut(item.Path, "/")
		owner, hasOwner := database.Owner(within)
		if strings.HasPrefix(item.Reason, savedBetween) {
			return item.Folder == d.folder && d.hasPath(within, item.Time)
		}
		return d.files[item.Source] || item.Folder == d.folder &&
			(d.hasPath(within, item.Time) && !p.isOfLivingFile(item) || hasOwner && d.hasPath(owner, item.Time) && p.isJournal(item))
	})
}

// isOfLivingFile reports an item whose file the purge has left, whatever paths the two have both had.
func (p Purger) isOfLivingFile(item quarantine.Item) (is bool) {
	p.Core.Locked(func() {
		is = item.Source != 0 && p.Core.Get(tree.FolderWithID(p.Core, item.Folder).Key(item.Source)).Exists()
	})
	return is
}

func (p Purger) isJournal(item quarantine.Item) bool {
	kept, err := p.Quarantine.Open(item.ID)
	if err != nil {
		return false
	}
	defer kept.Close()
	alone := map[string]*database.File{item.Path: {Bytes: kept, Size: item.Size}}
	return database.Directory(func(name string) *database.File { return alone[name] }).IsCompanion(item.Path)
}

// Take runs unlocked, before the cursor passes the purges, so that a crash only has it done again.
func (p Purger) Take(folder uint64, purges []*wire.Purge) error {
	if len(purges) == 0 {
		return nil
	}
	d := newDoomed(folder)
	offshoots, unsent := p.survey(folder)
	tree.InChunks(p.Core, purges, func(purge *wire.Purge) {
		f := tree.FolderWithID(p.Core, folder)
		if f == nil || purge.File <= wire.RootDirectory {
			return
		}
		e := p.Core.Get(f.Key(purge.File))
		isHere := e.Entry != nil && e.Kind != wire.Kind_DIRECTORY
		if d.add(purge, isHere); isHere {
			_, within, _ := strings.Cut(p.Core.Path(e), "/")
			if purge.Repeated {
				p.Core.SetAsideSince(e.Key, purge.TimeNs, savedBetween)
			} else {
				d.paths[within] = true
			}
			p.takeTwins(d, purge, e, unsent)
			p.Core.Drop(e.Key)
		}
		for _, k := range offshoots[purge.File] {
			if p.stemOf(p.Core.Get(k)) != purge.File {
				continue
			} else if _, within, _ := strings.Cut(p.Core.Path(p.Core.Get(k)), "/"); purge.Repeated {
				p.Core.SetAsideSince(k, purge.TimeNs, savedBetween)
			} else {
				d.paths[within] = true
			}
			d.files[k.ID] = true
			p.Core.Drop(k)
		}
		if f.Rebuilding {
			p.remember(f, purge)
		}
	})
	return errors.Join(p.Core.FinishErrands(), p.drop(d))
}

// stemOf returns the file from which sync has set an entry apart, unless the servers have that as one of its own. Otherwise it is zero.
func (p Purger) stemOf(e tree.File) uint64 {
	if !e.Exists() || e.Remote != nil {
		return 0
	} else if ops := p.Core.OpsOf(e.Key); len(ops) > 0 && ops[0].Op.Verb == wire.Op_WRITE && e.ConflictOf != 0 {
		return e.ConflictOf
	}
	return e.Continues
}

// survey lists such entries by that file, and the files with unsent saves by those contents. The core is not locked.
func (p Purger) survey(folder uint64) (offshoots map[uint64][]tree.Key, unsent map[entry.ContentKey][]tree.Key) {
	offshoots, unsent = map[uint64][]tree.Key{}, map[entry.ContentKey][]tree.Key{}
	note := func(k tree.Key, c *wire.Content) {
		if c.GetSize() > 0 {
			unsent[entry.KeyOf(c)] = append(unsent[entry.KeyOf(c)], k)
		}
	}
	for _, f := range tree.AllFolders(p.Core) {
		if f.Id != folder {
			continue
		}
		p.Core.Skim(f, func(uint64, entry.Plain) bool { return false }, func(e tree.File) {
			if stem := p.stemOf(e); stem != 0 {
				offshoots[stem] = append(offshoots[stem], e.Key)
			}
			if e.Remote == nil {
				note(e.Key, e.Saved.GetContent())
			}
		})
		p.Core.Locked(func() { // A deleted file may have only its ops.
			for o := range p.Core.Queue(f, 0) {
				note(o.Key(), o.Op.Content)
			}
		})
	}
	return offshoots, unsent
}

func sumOf(within []byte) uint64 {
	hash := wire.Sum(within)
	return tree.LastPart(hash[:])
}

func (p Purger) remember(f *tree.Folder, purge *wire.Purge) {
	value, _ := purge.MarshalVT()
	for _, within := range purge.Paths {
		p.Index.Put(p.Heard.In(f, sumOf(within), purge.File), value)
	}
}

// Covers reports whether a plain file that a rebuild has found is a purged revision. The core is locked.
func (p Purger) Covers(f *tree.Folder, within string, info fs.FileInfo) bool {
	outline := wire.Outline(uint64(info.Size()), info.ModTime().UnixNano())
	return slices.ContainsFunc(p.heard(p.Heard.In(f, sumOf([]byte(within)))), func(purge *wire.Purge) bool { return slices.Contains(purge.Outlines, outline) })
}

// Rebuilt runs unlocked, once a rebuild has set aside the saves that were in flight.
func (p Purger) Rebuilt(f *tree.Folder) error {
	d := newDoomed(f.Id)
	p.Core.Locked(func() {
		for _, purge := range p.heard(p.Heard.In(f)) {
			d.add(purge, false)
		}
	})
	if len(d.files) == 0 {
		return nil
	}
	return p.drop(d)
}

func (p Purger) heard(prefix []byte) (purges []*wire.Purge) {
	for row, value := range p.Index.From(prefix, prefix) {
		if purge := new(wire.Purge); !bytes.Equal(row, prefix) && purge.UnmarshalVT(value) == nil {
			purges = append(purges, purge)
		}
	}
	return purges
}
