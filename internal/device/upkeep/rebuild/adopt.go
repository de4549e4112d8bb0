package rebuild

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"path"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/ignore"
	"vouch/internal/device/store/content"
	"vouch/internal/device/store/sectors"
	"vouch/internal/device/store/verdict"
	"vouch/internal/device/tree"
	"vouch/internal/device/upkeep/mirror"
	"vouch/internal/device/upkeep/unsentlog"
	"vouch/internal/disk"
	"vouch/internal/wire"
)

// hashers is how many files are read at once to find what they hold.
const hashers = 4

// finding is a file on the disk, and what it turned out to hold.
type finding struct {
	name  string // In the state directory.
	path  string // In its folder; empty for a body with no link.
	inode uint64
	info  fs.FileInfo
	content.Manifest
	judged *mystery // Once it has turned out to be no entry's.
}

// run matches one folder's files with its remote tree.
type run struct {
	*Rebuilder
	recalled
	folder    *tree.Folder
	unclaimed []content.Recovered
	edited    map[uint64]bool // Bodies that a forgotten save may have changed in place.

	pastRules   map[string][]*ignore.Rules    // As files/ and the history have them, by directory with its slash.
	plain       []*finding                    // The files under files/ that the index cannot vouch for.
	bare        []*finding                    // The links and directories there that it does not have.
	lacking     map[entry.ContentKey][]uint64 // The entries that would have to fetch each content.
	unexplained map[entry.ContentKey][]*mystery
	judged      map[content.ID]*mystery // Of the unclaimed.
	unsent      map[unsentSave]bool
	lostSaves   []unsentlog.Op
	strangers   []*finding
	explained   map[uint64]bool // By inode, for those that may have another name.
	needRepair  map[uint64]bool
	unseenParts map[entry.ContentKey]bool // Of orphans, and in no revision that has been recalled.
	owners      map[uint64]owner          // By inode.
	stored      map[content.ID]uint64     // The inode of every body, at the survey.
	unused      map[uint64][]content.ID   // By inode.
	inodes      sync.Map                  // Those that the hashing has given a body.
}

func (b *Rebuilder) newRun(f *tree.Folder) *run {
	r := &run{
		Rebuilder: b, folder: f, unclaimed: b.unclaimedOf(f), edited: map[uint64]bool{}, needRepair: map[uint64]bool{}, explained: map[uint64]bool{},
		lacking: map[entry.ContentKey][]uint64{}, unexplained: map[entry.ContentKey][]*mystery{}, judged: map[content.ID]*mystery{},
		owners: map[uint64]owner{}, unused: map[uint64][]content.ID{}, unsent: map[unsentSave]bool{},
		recalled: recalled{
			deletedHere: map[uint64]uint64{}, movedHere: map[[2]uint64]bool{},
			directories: map[spot][]uint64{}, present: map[presence]bool{}, strange: map[entry.ContentKey]bool{},
		},
	}
	for _, found := range r.unclaimed {
		if found.Version != nil {
			r.edited[uint64(found.Version.Manifest().Body)] = true
		}
	}
	return r
}

func (r *run) mayBeEdited(body uint64) bool { return r.edited[body] || r.cfg.Orphanage.anyBody.Holds() }

func pathInFolder(fullPath string) string {
	_, within, _ := strings.Cut(fullPath, "/")
	return within
}

func (r *run) localAt(within string) tree.File {
	e, _ := r.core.Lookup(r.folder.Name + "/" + within)
	return e
}

func (r *run) top() (top string) {
	r.core.Locked(func() { top = path.Join(mirror.Dir, r.folder.Name) })
	return top
}

func (r *run) identifyPlain(all []*finding, take func(*finding)) error {
	top := r.top()
	for _, found := range all {
		found.name = path.Join(top, found.path)
	}
	return r.identifyAll(all, take)
}

func (r *run) adoptPlainFiles() error {
	var unplaced []*finding
	err := r.identifyPlain(r.plain, func(found *finding) {
		if !r.adopt(found, false) {
			unplaced = append(unplaced, found)
		}
	})
	if r.plain = nil; err != nil {
		return err
	}
	// Only now may a file go to another name: that name's own file had the first claim.
	tree.InChunks(r.core, unplaced, func(found *finding) {
		if !r.adopt(found, true) {
			r.strangers = append(r.strangers, found)
		}
	})
	return nil
}

// findUnusedBodies lists the bodies that nothing names. Most are files that the index forgot.
func (r *run) findUnusedBodies() error {
	if len(r.lacking) == 0 {
		return nil
	}
	for _, owner := range r.owners {
		delete(r.stored, content.ID(owner.body))
	}
	for _, body := range r.cfg.Bodies.Leftovers(r.cfg.Store.Unneeded(slices.Collect(maps.Keys(r.stored)))) {
		inode := r.stored[content.ID(body)]
		r.unused[inode] = append(r.unused[inode], content.ID(body))
	}
	r.stored = nil
	return nil
}

// adoptLooseBodies finds what is still lacking among the bodies that nothing names or links.
func (r *run) adoptLooseBodies() error {
	sizes := map[int64]bool{}
	for k := range r.lacking {
		sizes[int64(k.Size)] = true
	}
	if len(sizes) == 0 {
		return nil
	}
	var loose []content.ID
	for inode, bodies := range r.unused {
		if _, hashed := r.inodes.Load(inode); !hashed {
			loose = append(loose, bodies...)
		}
	}
	for _, found := range r.unclaimed {
		if found.Version != nil {
			loose = append(loose, found.Version.Manifest().Body)
		} else if found.Body != found.ID { // An unfinished edit leaves its base as it was.
			loose = append(loose, found.Body)
		}
	}
	slices.Sort(loose)
	var found []*finding
	names := map[uint64]uint64{} // By inode: a rebuild that was cut short leaves several.
	for _, body := range slices.Compact(loose) {
		name := content.Path(body)
		if info, err := sectors.Lstat(r.cfg.Disk, name); err != nil {
			return err
		} else if info != nil && sizes[info.Size()] {
			inode, links := content.StatOf(info)
			if names[inode]++; names[inode] == links {
				found = append(found, &finding{name: name, inode: inode})
			}
		}
	}
	return r.identifyAll(found, func(one *finding) { r.adopt(one, true) })
}

// identifyAll hashes each file, and calls take with the core locked.
func (r *run) identifyAll(all []*finding, take func(*finding)) error {
	for found := range slices.Chunk(all, tree.Chunk) {
		var group errgroup.Group
		group.SetLimit(hashers)
		for _, one := range found {
			group.Go(func() error { return r.identify(one) })
		}
		if err := errors.Join(group.Wait(), r.core.Context().Err()); err != nil {
			return err
		}
		// A body's name is durable before the index can name it.
		if err := r.cfg.Disk.SyncDir(path.Dir(content.Path(0))); err != nil {
			return err
		}
		tree.InChunks(r.core, slices.DeleteFunc(found, func(one *finding) bool { return one.Content == nil }), take)
		r.NoteProgress()
		clear(found) // A million of them would add up.
	}
	return nil
}

// identify hashes a file and gives it a body, which is swept up later if nothing takes it.
func (r *run) identify(found *finding) (err error) {
	if found.info, err = r.cfg.Disk.Lstat(found.name); disk.IsAbsence(err) {
		return nil
	} else if err != nil {
		return err
	}
	if found.Manifest, err = r.cfg.Store.Identify(found.name); content.IsSealedOff(err) {
		found.Content = &wire.Content{Size: 1} // It is nobody's content, and goes to quarantine as it is.
	} else if err != nil {
		return err
	}
	found.Body = r.cfg.Store.NewID()
	// Two bodies on one inode would be edited as if they were apart.
	if _, taken := r.inodes.LoadOrStore(found.inode, true); taken || r.owners[found.inode].body != 0 {
		return r.copyFile(found.name, content.Path(found.Body))
	}
	if names := r.unused[found.inode]; len(names) > 0 && r.cfg.Store.Forgotten(names[0]) && r.isLinkTo(found.info, uint64(names[0])) {
		found.Body = names[0]
		return nil
	}
	return r.cfg.Disk.Link(found.name, content.Path(found.Body))
}

func (r *run) copyFile(from, to string) error {
	target, err := r.cfg.Disk.OpenFile(to, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(sectors.Copy(target, r.cfg.Disk, from), target.Sync(), target.Close())
}

// adopt gives a file to an entry that lacks its content.
func (r *run) adopt(found *finding, anywhere bool) bool {
	k := entry.KeyOf(found.Content)
	ids := r.lacking[k]
	if len(ids) == 0 || anywhere && r.unsent[unsentAt(k, found.path)] {
		return false
	}
	i := slices.IndexFunc(ids[:min(len(ids), tree.Chunk)], func(id uint64) bool {
		e := r.core.Get(r.folder.Key(id))
		return e.Exists() && r.core.PathWithin(r.folder, e.Place) == found.path
	})
	if i < 0 && !anywhere {
		return false
	}
	i = max(0, i)
	e := r.core.Get(r.folder.Key(ids[i]))
	if ids[i] = ids[0]; len(ids) == 1 {
		delete(r.lacking, k)
	} else {
		r.lacking[k] = ids[1:]
	}
	if !e.Lacks() || !entry.SameContent(e.Saved.Content, found.Content) {
		return false
	}
	if _, links := content.StatOf(found.info); links > 2 {
		r.explained[found.inode] = true
	}
	r.core.SetBody(e.Key, storedAs(found.Manifest))
	return true
}

// settleStrangers decides about each plain file that holds no current revision.
func (r *run) settleStrangers() error {
	// A file has two names in the middle of a save. What explains one explains the other.
	for _, found := range r.strangers {
		r.explained[found.inode] = r.explained[found.inode] || found.judged.safe || found.judged.kept
	}
	for _, found := range r.strangers {
		safe, settled := r.explained[found.inode], false
		r.core.Locked(func() {
			safe = safe || r.cfg.Purger.Covers(r.folder, found.path, found.info)
			settled = r.adoptInPlace(found, r.core.Get(r.folder.Key(r.owners[found.inode].entry)), safe) || r.adoptInPlace(found, r.localAt(found.path), safe)
		})
		if settled {
			continue
		}
		if safe {
			r.salvage(found)
		} else if err := r.setAside(found); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) setAside(found *finding) error {
	var shown string
	r.core.Locked(func() { shown = r.folder.Name + "/" + found.path })
	for _, body := range append(r.unused[found.inode], found.Body) {
		if r.cfg.Store.Forgotten(body) {
			_ = r.cfg.Disk.Remove(content.Path(body)) // That spares quarantine a copy.
		}
	}
	lost := verdict.OfFound(verdict.Found{RecordGone: true})
	if _, err := r.cfg.Quarantine.In(r.folder.Id).Move(shown, string(lost)+": it matches no revision, and the index that could have explained it was lost", found.name); err != nil {
		return err
	}
	r.core.Locked(func() { r.core.NoteIncident(shown, lost) })
	return nil
}

// salvage copies what an earlier revision shares with its file's current one, so that only the rest is fetched.
func (r *run) salvage(found *finding) {
	var version *content.Version
	r.core.Locked(func() {
		for _, e := range []tree.File{r.localAt(found.path), r.core.Get(r.folder.Key(found.judged.file))} {
			if version == nil && e.Lacks() && r.cfg.Space.KeepOf(e) != entry.Keep_ON_DEMAND && entry.SharesBlocks(found.Content, e.Saved.Content) {
				version, _ = r.core.Open(e.Key)
			}
		}
	})
	if version == nil {
		return
	}
	defer version.Close()
	donor, err := r.cfg.Store.Open(content.Name{}, found.Manifest)
	if err != nil {
		return
	}
	defer donor.Close()
	ctx, want := r.core.Donating(donor), version.Manifest().Content
	for block := range min(wire.BlockCount(want.Size), wire.BlockCount(found.Content.Size)) {
		if want.BlockHash(block) == found.Content.BlockHash(block) {
			_, _ = version.Block(ctx, block) // What fails is fetched with the rest.
		}
	}
}

// adoptInPlace takes a file as the content of the entry at its path. If they differ it is
// taken as rotten, provided that spares a download or the entry's own body is what
// changed. Repair then keeps the evidence.
func (r *run) adoptInPlace(found *finding, e tree.File, safe bool) bool {
	switch {
	case e.Entry == nil || e.Kind != wire.Kind_FILE || e.Saved == nil || e.Saved.Fresh || e.Draft != nil || e.Link != 0:
		return false
	case entry.SameContent(e.Saved.Content, found.Content):
	case e.Lacks() && !safe && entry.SharesBlocks(found.Content, e.Saved.Content):
	case e.Saved.Partial || e.Ignored || !r.isLinkTo(found.info, e.Saved.Body):
		return false
	}
	r.needRepair[e.ID] = !entry.SameContent(e.Saved.Content, found.Content)
	r.core.SetBody(e.Key, storedAs(found.Manifest))
	return true
}

func storedAs(manifest content.Manifest) *entry.Stored {
	return &entry.Stored{Content: manifest.Content, Body: uint64(manifest.Body), Record: manifest.Record}
}

func (b *Rebuilder) isLinkTo(info fs.FileInfo, body uint64) bool {
	stored, err := b.cfg.Disk.Lstat(content.Path(content.ID(body)))
	if err != nil {
		return false
	}
	ofBody, _ := content.StatOf(stored)
	inode, _ := content.StatOf(info)
	return inode == ofBody
}
