package files

import (
	"io/fs"
	"path"

	"github.com/zeebo/xxh3"

	"vouch/internal/device/content"
	"vouch/internal/device/entry"
	"vouch/internal/device/mirror"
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

func (r *rebuilder) survey() error {
	// Each directory is looked for where the index has it now, so only later moves count.
	r.locked(func() { r.mirror.ForgetMoves(r.folder.shared()) })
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
		r.noteProgress()
		items, err := r.cfg.Disk.List(path.Join(top, at.path))
		if err != nil && !disk.IsAbsence(err) {
			return err
		}
		inChunks(r.Core, items, func(item disk.Entry) {
			hash := spotHash(at.id, item.Name)
			want, known := expected[hash]
			if item.Type.IsRegular() && known && want.inode == item.Inode {
				delete(expected, hash)
				return
			}
			e, within := r.at(r.folder, placeIn(at.id, item.Name)), path.Join(at.path, item.Name)
			switch {
			case item.Type == fs.ModeDir && e != nil && e.isDir():
				delete(expected, hash)
				pending = append(pending, directory{e.id, within})
				return
			case item.Type == fs.ModeDir:
				pending, r.bare = append(pending, directory{0, within}), append(r.bare, &finding{path: within})
			case item.Type == fs.ModeSymlink && e == nil:
				r.bare = append(r.bare, &finding{path: within})
			case item.Type.IsRegular() && !r.vouchedFor(item.Inode, e):
				r.plain = append(r.plain, &finding{path: within, inode: item.Inode})
			}
			if at.id != 0 { // Deeply, since a new directory may take an unknown one's name before the mirror gets there.
				r.mirror.Mark(r.folder.shared(), placeIn(at.id, item.Name), item.Type == fs.ModeDir)
			}
		})
	}
	var missing []uint64
	for _, want := range expected {
		missing = append(missing, want.entry)
	}
	inChunks(r.Core, missing, func(id uint64) {
		if e := r.get(key{r.folder, id}); e.exists() {
			r.mirror.Mark(r.folder.shared(), e.Place, e.isDir())
		}
	})
	return nil
}

// vouchedFor reports whether a plain file needs no hashing although it is not where it
// should be. here is the entry at its path, which may want a copy of it.
func (r *rebuilder) vouchedFor(inode uint64, here *file) bool {
	owner, owned := r.owners[inode]
	if !owned || r.mayBeEdited(owner.body) || lacks(here) {
		return false
	}
	e := r.get(key{r.folder, owner.entry})
	return e == nil || !e.Ignored
}

// surveyIndex finds which inode each entry has, and which entries lack their bytes.
func (r *rebuilder) surveyIndex() (map[uint64]expectation, error) {
	var err error
	if r.stored, err = r.store.Inodes(); err != nil {
		return nil, err
	}
	var failure error
	expected := make(map[uint64]expectation, len(r.stored))
	r.owners = make(map[uint64]owner, len(r.stored))
	r.skimEntries(r.folder, func(id uint64, p entry.Plain) bool {
		inode := r.stored[content.ID(p.Body)]
		if inode == 0 || r.mayBeEdited(p.Body) {
			return true
		}
		r.owners[inode], expected[spotHash(p.Directory, string(p.Name))] = owner{id, p.Body}, expectation{id, inode}
		return false
	}, func(e *file) {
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
		if (body != 0 && (!stored || r.mayBeEdited(body)) || r.anyBody.Holds() && lacks(e)) && r.canRefetch(e) {
			r.changeBody(e, r.absent(nil, nil))
		} else if inode != 0 {
			r.owners[inode] = owner{e.id, body}
		}
		if lacks(e) {
			k := entry.KeyOf(e.Saved.Content)
			r.lacking[k] = append(r.lacking[k], e.id)
		} else if e.Place != nil {
			if r.mayBeEdited(body) || e.Ignored && !r.looksAsSaved(e) {
				inode = 0
			}
			expected[spotHash(e.Place.Directory, string(e.Place.Name))] = expectation{e.id, inode}
		}
	})
	r.locked(r.disownOpenBodies)
	return expected, failure
}

// looksAsSaved is for ignored files, since no revision tells of an edit to them in
// place. The time proves nothing: it only says whether the bytes are worth hashing.
func (r *rebuilder) looksAsSaved(e *file) bool {
	stored := e.Applied()
	info, err := r.cfg.Disk.Lstat(content.Path(content.ID(stored.GetBody())))
	return err == nil && info.ModTime().UnixNano() == stored.GetAttributes().GetMtimeNs()
}

// disownOpenBodies deals with the bodies that a stale index named and applications
// still have open. One may hold a later revision, which no read must "repair".
func (r *rebuilder) disownOpenBodies() {
	for _, n := range r.byNumber {
		if n.folder != r.folder || n.orphan == nil || n.version == nil {
			continue
		}
		if body := n.version.Manifest().Body; r.index.Get(garbageTable.key(uint64(body))) != nil {
			if version, err := r.store.Adopt(content.Name{}, content.Manifest{Body: body}); err == nil {
				version.Close()
			}
		}
	}
}
