package files

import (
	"maps"
	"os"
	"slices"

	"vouch/internal/device/content"
	"vouch/internal/device/index"
	"vouch/internal/device/verdict"
)

// Until it is linked under files/, a save is named only by the index and the journal
// of drafts. If both are harmed or rolled back it is an orphan among the leftover bodies, so
// a rebuild then asks the servers about those before it sweeps them up.

// orphansName is an empty file that says so, since a start writes the journal anew.
const orphansName = "orphans"

// suspectOrphans runs before the content store is opened.
func (c *Core) suspectOrphans(condition index.Condition) error {
	if condition == index.Sound {
		return nil
	}
	if whole, err := content.JournalIsWhole(c.cfg.Disk, c.anchored.lastOrder()); whole || err != nil {
		return err
	}
	c.orphansLikely = true
	if file, err := c.cfg.Disk.OpenFile(orphansName, os.O_WRONLY|os.O_CREATE, 0o600); err == nil {
		_ = file.Close() // Opening the store syncs its name. A disk too full for it keeps the journal as it is.
	}
	return nil
}

// keepOrphans quarantines the leftover bodies whose bytes the servers never had.
func (c *Core) keepOrphans() error {
	if _, err := c.cfg.Disk.Lstat(orphansName); isAbsence(err) && !c.orphansLikely {
		return nil
	}
	orphans, err := c.findOrphans()
	if err != nil {
		return err
	}
	for _, f := range c.allFolders() {
		r, member := c.newRebuilder(f), false
		for _, orphan := range orphans {
			if !orphan.judged.safe {
				r.suspect(orphan.Content, orphan.judged)
			}
		}
		if c.locked(func() { member = f.Member }); member && len(r.unexplained) > 0 {
			if err := r.recall(""); err != nil {
				return err
			}
		}
	}
	lost := verdict.OfFound(verdict.Found{RecordGone: true})
	for _, orphan := range slices.DeleteFunc(orphans, func(orphan *finding) bool { return orphan.judged.safe }) {
		if _, err := c.quarantine.Move("", string(lost)+": the index and the journal were both damaged, so not even its name is known", orphan.name); err != nil {
			return err
		}
		c.locked(func() { c.noteIncident("", lost) })
	}
	c.orphansLikely = false
	if err := c.cfg.Disk.Remove(orphansName); !isAbsence(err) {
		return err
	}
	return nil
}

func (c *Core) findOrphans() (orphans []*finding, err error) {
	stored, err := c.store.List()
	if err != nil {
		return nil, err
	}
	var leftovers []uint64
	c.findLeftovers(stored, func() { leftovers = slices.Sorted(maps.Keys(c.leftovers)) })
	for _, body := range leftovers {
		if id := content.ID(body); !id.MayBeWork() || c.inJournal[id] {
			continue
		}
		found := &finding{name: content.Path(content.ID(body)), judged: &mystery{temporary: true}}
		linked, err := c.isLinked(found.name)
		if err == nil && !linked {
			found.Manifest, err = c.store.Identify(found.name)
		}
		if err != nil && !isSealedOff(err) {
			return nil, err
		}
		if found.Content.GetSize() > 0 {
			orphans = append(orphans, found)
		}
	}
	return orphans, nil
}
