package rebuild

import (
	"slices"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/store/content"
	"vouch/internal/device/store/flagfile"
	"vouch/internal/device/store/verdict"
	"vouch/internal/device/tree"
	"vouch/internal/disk"
)

// Until it is linked under files/, a save is named only by the index and the journal
// of drafts. If both are harmed or rolled back it is an orphan among the leftover bodies, so
// a rebuild then asks the servers about those before it sweeps them up.

// Orphanage has markers, since a start writes the journal anew and the rebuild may be cut short.
type Orphanage struct {
	orphans, anyBody flagfile.Marker // With the second, an edit in place may be in a body of any origin.
	inJournal        map[content.ID]bool
	heldInJournal    map[entry.ContentKey]bool
}

// LoadOrphanage reads them.
func LoadOrphanage(fsys disk.FS) *Orphanage {
	o := &Orphanage{inJournal: map[content.ID]bool{}, heldInJournal: map[entry.ContentKey]bool{}}
	o.orphans, _ = flagfile.Load(fsys, "orphans")
	o.anyBody, _ = flagfile.Load(fsys, "orphans.edited")
	return o
}

// Suspect runs as a harmed content store is opened. It returns what makes the markers,
// which the store tries until there is room, and syncs before it replaces the evidence.
func (o *Orphanage) Suspect(indexIsBehind, journalIsBehind bool) func() error {
	if !indexIsBehind {
		return nil
	}
	steps := []func() error{o.orphans.Assume()}
	if journalIsBehind {
		steps = append(steps, o.anyBody.Assume())
	}
	return func() error { return inOrder(steps...) }
}

// noteInJournal hears of what the rebuild will judge by its name.
func (o *Orphanage) noteInJournal(found content.Recovered) {
	if o.inJournal[found.Body] = true; found.Version != nil {
		o.heldInJournal[entry.KeyOf(found.Version.Manifest().Content)] = true
	}
}

// keepOrphans quarantines the leftover bodies whose bytes the servers never had.
func (b *Rebuilder) keepOrphans() error {
	if !b.cfg.Orphanage.orphans.Holds() {
		return nil
	}
	orphans, err := b.findOrphans()
	if err != nil {
		return err
	}
	unseen := map[entry.ContentKey]bool{}
	for _, orphan := range orphans {
		for _, part := range entry.PartsOf(orphan.Content) {
			unseen[part] = true
		}
	}
	for _, f := range tree.AllFolders(b.core) {
		r, member := b.newRun(f), false
		r.unseenParts = unseen
		for _, orphan := range orphans {
			if !orphan.judged.safe {
				r.suspect(orphan.Content, orphan.judged)
			}
		}
		if b.core.Locked(func() { member = f.Member }); member && len(r.unexplained) > 0 {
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
		if _, err := b.cfg.Quarantine.Move("", string(lost)+": the index and the journal were both damaged, so not even its name is known", orphan.name); err != nil {
			return err
		}
		b.core.Locked(func() { b.core.NoteIncident("", lost) })
	}
	b.cfg.Orphanage.anyBody.Set(false)
	b.cfg.Orphanage.orphans.Set(false)
	return nil
}

func (b *Rebuilder) findOrphans() (orphans []*finding, _ error) {
	unlinked, err := b.unlinkedLeftovers()
	if err != nil {
		return nil, err
	}
	for _, id := range unlinked {
		if !b.cfg.Orphanage.anyBody.Holds() && (!id.MayBeWork() || b.cfg.Orphanage.inJournal[id]) {
			continue
		}
		found := &finding{name: content.Path(id), judged: &mystery{temporary: true}}
		if found.Manifest, err = b.cfg.Store.Identify(found.name); err != nil && !content.IsSealedOff(err) {
			return nil, err
		}
		if found.Body = id; found.Content.GetSize() > 0 && !b.cfg.Orphanage.heldInJournal[entry.KeyOf(found.Content)] {
			orphans = append(orphans, found)
		}
	}
	return orphans, nil
}

// unlinkedLeftovers names once each file that has only leftovers for names. The rebuild's hashing may have given it a second.
func (b *Rebuilder) unlinkedLeftovers() (unlinked []content.ID, _ error) {
	stored, err := b.cfg.Store.List()
	if err != nil {
		return nil, err
	}
	names := map[uint64][]content.ID{}
	for _, body := range b.cfg.Bodies.Leftovers(stored) {
		info, err := b.cfg.Disk.Lstat(content.Path(content.ID(body)))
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
