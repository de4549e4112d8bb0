package files

import (
	"maps"
	"slices"

	"vouch/internal/device/content"
	"vouch/internal/device/entry"
	"vouch/internal/device/marker"
	"vouch/internal/device/verdict"
	"vouch/internal/disk"
)

// Until it is linked under files/, a save is named only by the index and the journal
// of drafts. If both are harmed or rolled back it is an orphan among the leftover bodies, so
// a rebuild then asks the servers about those before it sweeps them up.

// orphanage has markers, since a start writes the journal anew and the rebuild may be cut short.
type orphanage struct {
	orphans, anyBody marker.Marker // With the second, an edit in place may be in a body of any origin.
	journalIsBehind  bool          // As this start found it.
	inJournal        map[content.ID]bool
	heldInJournal    map[entry.ContentKey]bool
}

func (c *Core) loadOrphanage() {
	c.orphans, _ = marker.Load(c.cfg.Disk, "orphans")
	c.anyBody, _ = marker.Load(c.cfg.Disk, "orphans.edited")
	c.inJournal, c.heldInJournal = map[content.ID]bool{}, map[entry.ContentKey]bool{}
}

// suspectOrphans runs as the content store is opened. It returns what makes the markers,
// which the store tries until there is room, and syncs before it replaces the evidence.
func (c *Core) suspectOrphans(indexIsBehind, journalIsBehind bool) func() error {
	if c.journalIsBehind = journalIsBehind; !indexIsBehind {
		return nil
	}
	steps := []func() error{c.orphans.Assume()}
	if journalIsBehind {
		steps = append(steps, c.anyBody.Assume())
	}
	return func() error { return inOrder(steps...) }
}

// noteInJournal hears of what the rebuild will judge by its name.
func (c *Core) noteInJournal(found content.Recovered) {
	if c.inJournal[found.Body] = true; found.Version != nil {
		c.heldInJournal[entry.KeyOf(found.Version.Manifest().Content)] = true
	}
}

// keepOrphans quarantines the leftover bodies whose bytes the servers never had.
func (c *Core) keepOrphans() error {
	if !c.orphans.Holds() {
		return nil
	}
	orphans, err := c.findOrphans()
	if err != nil {
		return err
	}
	unseen := map[entry.ContentKey]bool{}
	for _, orphan := range orphans {
		for _, part := range entry.PartsOf(orphan.Content) {
			unseen[part] = true
		}
	}
	for _, f := range c.allFolders() {
		r, member := c.newRebuilder(f), false
		r.unseenParts = unseen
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
	for _, orphan := range orphans {
		if orphan.judged.safe || !orphan.Body.MayBeWork() && !slices.ContainsFunc(entry.PartsOf(orphan.Content), func(part entry.ContentKey) bool { return unseen[part] }) {
			continue
		}
		if _, err := c.quarantine.Move("", string(lost)+": the index and the journal were both damaged, so not even its name is known", orphan.name); err != nil {
			return err
		}
		c.locked(func() { c.noteIncident("", lost) })
	}
	c.anyBody.Set(false)
	c.orphans.Set(false)
	return nil
}

func (c *Core) findOrphans() (orphans []*finding, _ error) {
	unlinked, err := c.unlinkedLeftovers()
	if err != nil {
		return nil, err
	}
	for _, id := range unlinked {
		if !c.anyBody.Holds() && (!id.MayBeWork() || c.inJournal[id]) {
			continue
		}
		found := &finding{name: content.Path(id), judged: &mystery{temporary: true}}
		if found.Manifest, err = c.store.Identify(found.name); err != nil && !content.IsSealedOff(err) {
			return nil, err
		}
		if found.Body = id; found.Content.GetSize() > 0 && !c.heldInJournal[entry.KeyOf(found.Content)] {
			orphans = append(orphans, found)
		}
	}
	return orphans, nil
}

// unlinkedLeftovers names once each file that has only leftovers for names. The rebuild's hashing may have given it a second.
func (c *Core) unlinkedLeftovers() (unlinked []content.ID, _ error) {
	stored, err := c.store.List()
	if err != nil {
		return nil, err
	}
	var leftovers []uint64
	c.findLeftovers(stored, func() { leftovers = slices.Sorted(maps.Keys(c.leftovers)) })
	names := map[uint64][]content.ID{}
	for _, body := range leftovers {
		info, err := c.cfg.Disk.Lstat(content.Path(content.ID(body)))
		if disk.IsAbsence(err) {
			continue
		} else if err != nil {
			return nil, err
		}
		inode, links := content.StatOf(info)
		if names[inode] = append(names[inode], content.ID(body)); len(names[inode]) == int(links) {
			unlinked = append(unlinked, names[inode][max(0, slices.IndexFunc(names[inode], content.ID.MayBeWork))])
		}
	}
	return unlinked, nil
}
