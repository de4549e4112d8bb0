package rebuild

import (
	"io/fs"
	"path"

	"github.com/zeebo/xxh3"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/store/content"
	"vouch/internal/device/sync/listing"
	"vouch/internal/device/tree"
	"vouch/internal/device/upkeep/mirror"
	"vouch/internal/device/upkeep/unsentlog"
	"vouch/internal/disk"
	"vouch/internal/wire"
)

// The survey compares a folder's index with the disk by listings alone. A name under
// files/ that has the inode of its entry's body is what the index says, so only the
// rest costs any I/O: it is hashed, and its spot is marked for the mirror.

// expectation is what the index says that files/ has at a spot.
type expectation struct {
	entry uint64
	inode uint64 // Of its body. Zero if there is none to link, or it needs a closer look.
}

// owner is an entry, and the body that it had at the survey.
type owner struct{ entry, body uint64 }

// spotHash is a smaller key than a spot. A clash costs a needless mark, since inodes are compared too.
func spotHash(directory uint64, name string) uint64 { return xxh3.HashStringSeed(name, directory) }

// learnNames has a sparse folder know the servers' side of every path that the rebuild will judge.
func (r *run) learnNames() error {
	var isSparse bool
	if r.core.Locked(func() { isSparse = r.cfg.Listing.IsSparse(r.folder) }); !isSparse {
		return nil
	}
	unsent, err := unsentlog.Read(r.cfg.Disk, r.folder.Id)
	if err != nil {
		return err
	}
	var paths listing.Paths
	for _, op := range unsent {
		paths.Add(string(op.Path))
		paths.Add(string(op.From))
	}
	for _, found := range r.unclaimed {
		paths.Add(pathInFolder(found.Name.Path))
	}
	for top, pending := r.top(), []string{""}; len(pending) > 0; pending = pending[1:] {
		r.NoteProgress()
		items, err := r.cfg.Disk.List(path.Join(top, pending[0]))
		if err != nil && !disk.IsAbsence(err) {
			return err
		}
		for _, item := range items {
			within := path.Join(pending[0], item.Name)
			if paths.Add(within); item.Type == fs.ModeDir {
				pending = append(pending, within)
			}
		}
	}
	return r.cfg.Listing.Cover(r.folder, paths)
}

func (r *run) survey() error {
	// Each directory is looked for where the index has it now, so only later moves count.
	r.core.Locked(func() { r.cfg.Mirror.ForgetMoves(r.folder) })
	expected, err := r.surveyIndex()
	if err != nil {
		return err
	}
	type directory struct {
		id   uint64 // Zero if the index has none at that path.
		path string
	}
	top := r.top()
	for pending := []directory{{id: wire.RootDirectory}}; len(pending) > 0; pending = pending[1:] {
		at := pending[0]
		r.NoteProgress()
		items, err := r.cfg.Disk.List(path.Join(top, at.path))
		if err != nil && !disk.IsAbsence(err) {
			return err
		}
		tree.InChunks(r.core, items, func(item disk.Entry) {
			hash := spotHash(at.id, item.Name)
			want, known := expected[hash]
			if item.Type.IsRegular() && known && want.inode == item.Inode {
				delete(expected, hash)
				return
			}
			e, within := r.core.At(r.folder, tree.PlaceIn(at.id, item.Name)), path.Join(at.path, item.Name)
			switch {
			case item.Type == fs.ModeDir && e.Entry != nil && e.IsDir():
				delete(expected, hash)
				pending = append(pending, directory{e.ID, within})
				return
			case item.Type == fs.ModeDir:
				pending, r.bare = append(pending, directory{0, within}), append(r.bare, &finding{path: within})
			case item.Type == fs.ModeSymlink && e.Entry == nil:
				r.bare = append(r.bare, &finding{path: within})
			case item.Type.IsRegular() && !r.vouchedFor(item.Inode, e):
				r.plain = append(r.plain, &finding{path: within, inode: item.Inode})
			}
			if at.id != 0 { // Deeply, since a new directory may take an unknown one's name before the mirror gets there.
				r.cfg.Mirror.Mark(r.folder, tree.PlaceIn(at.id, item.Name), item.Type == fs.ModeDir)
			}
		})
	}
	var missing []uint64
	for _, want := range expected {
		missing = append(missing, want.entry)
	}
	tree.InChunks(r.core, missing, func(id uint64) {
		if e := r.core.Get(r.folder.Key(id)); e.Exists() {
			r.cfg.Mirror.Mark(r.folder, e.Place, e.IsDir())
		}
	})
	return nil
}

// vouchedFor reports whether a plain file needs no hashing although it is not where it
// should be. here is the entry at its path, which may want a copy of it.
func (r *run) vouchedFor(inode uint64, here tree.File) bool {
	owner, owned := r.owners[inode]
	if !owned || r.mayBeEdited(owner.body) || here.Lacks() {
		return false
	}
	return !r.core.Get(r.folder.Key(owner.entry)).GetIgnored()
}

// surveyIndex finds which inode each entry has, and which entries lack their bytes.
func (r *run) surveyIndex() (map[uint64]expectation, error) {
	var err error
	if r.stored, err = r.cfg.Store.Inodes(); err != nil {
		return nil, err
	}
	var failure error
	expected := make(map[uint64]expectation, len(r.stored))
	r.owners = make(map[uint64]owner, len(r.stored))
	r.core.Skim(r.folder, func(id uint64, p entry.Plain) bool {
		inode := r.stored[content.ID(p.Body)]
		if inode == 0 || r.mayBeEdited(p.Body) {
			return true
		}
		r.owners[inode], expected[spotHash(p.Directory, string(p.Name))] = owner{id, p.Body}, expectation{id, inode}
		return false
	}, func(e tree.File) {
		body := mirror.BodyOf(e.Entry)
		inode, stored := r.stored[content.ID(body)]
		if body != 0 && !stored { // It may be newer than the listing.
			info, err := r.cfg.Disk.Lstat(content.Path(content.ID(body)))
			if stored = !disk.IsAbsence(err); err == nil {
				inode, _ = content.StatOf(info)
			} else if stored {
				failure = err
			}
		}
		isSuspect := body != 0 && (!stored || r.mayBeEdited(body)) || r.cfg.Orphanage.anyBody.Holds() && e.Lacks()
		if isDropped := isSuspect && r.core.DropBody(e.Key); !isDropped && inode != 0 {
			r.owners[inode] = owner{e.ID, body}
		}
		if e.Lacks() {
			k := entry.KeyOf(e.Saved.Content)
			r.lacking[k] = append(r.lacking[k], e.ID)
		} else if e.Place != nil {
			if r.mayBeEdited(body) || e.Ignored && !r.looksAsSaved(e) {
				inode = 0
			}
			expected[spotHash(e.Place.Directory, string(e.Place.Name))] = expectation{e.ID, inode}
		}
	})
	r.core.Locked(func() { r.core.DisownOpenBodies(r.folder) })
	return expected, failure
}

// looksAsSaved is for ignored files, since no revision tells of an edit to them in
// place. The time proves nothing: it only says whether the bytes are worth hashing.
func (r *run) looksAsSaved(e tree.File) bool {
	stored := e.Applied()
	info, err := r.cfg.Disk.Lstat(content.Path(content.ID(stored.GetBody())))
	return err == nil && info.ModTime().UnixNano() == stored.GetAttributes().GetMtimeNs()
}
