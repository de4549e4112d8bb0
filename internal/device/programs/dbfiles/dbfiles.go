// Package dbfiles finds the files that databases keep beside them, and the databases that are held for those.
//
// It is a part of the core, as package tree describes, and needs that locked. Package database has the rules that it applies.
package dbfiles

import (
	"context"
	"io/fs"
	"maps"
	"slices"

	"vouch/internal/device/rules/database"
	"vouch/internal/device/rules/entry"
	"vouch/internal/device/store/content"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// Core is what a Finder needs of the device.
type Core interface {
	tree.Host
	UseOf(tree.Key) Use
}

// Use is how programs have a file just now.
type Use struct {
	Open, Writable bool
	Updated        bool           // One open may both read and write.
	Draft          *content.Draft // Nil if it has none.
	Header         []byte         // Its first bytes, if an open has fetched them. They may not have been kept on the disk.
}

// Header fetches what Use has of a file.
func Header(ctx context.Context, version *content.Version) ([]byte, error) {
	header := make([]byte, 128)
	n, err := version.ReadAt(ctx, header, 0)
	return header[:n], err
}

// Finder knows which of a device's files may be journals.
type Finder struct {
	core     Core
	suspects map[tree.Key]struct{} // The journals that may be hot, and the saves that await one.
}

// New returns a Finder that has heard of no change.
func New(core Core) *Finder { return &Finder{core, map[tree.Key]struct{}{}} }

// neighbours shows package database a directory, with only the bytes that are on this disk.
type neighbours struct {
	core      Core
	directory tree.Key
	versions  map[uint64]*content.Version
}

// Ask puts a question about a place to package database. A file without one gets the zero answer.
func Ask[T any](j *Finder, f *tree.Folder, place *wire.Place, question func(database.Directory, string) T) (answer T) {
	if place == nil {
		return answer
	}
	d := &neighbours{core: j.core, directory: f.Key(place.Directory)}
	answer = question(d.file, string(place.Name))
	for _, version := range d.versions {
		version.Close()
	}
	return answer
}

func (d *neighbours) file(name string) *database.File {
	e := d.core.Child(d.directory, name)
	if e.Entry == nil || e.Kind != wire.Kind_FILE {
		return nil
	}
	use := d.core.UseOf(e.Key)
	f := &database.File{
		Bytes: database.ReaderFunc(func(p []byte, offset int64) (int, error) {
			n, err := d.read(e.Key, use.Draft, p, offset)
			if err != nil && offset == 0 && len(p) <= len(use.Header) {
				return copy(p, use.Header), nil
			}
			return n, err
		}),
		Size: int64(e.Saved.GetContent().GetSize()), Inode: e.Ino(), Foreign: e.Saved.GetForeign(), JournalOf: e.JournalOf,
		Sent: e.Agreed != nil && !e.Vacated() && e.Unsent == nil && e.Draft == nil, Open: use.Open, Writable: use.Writable, WriteOnly: !use.Updated,
	}
	if use.Draft != nil {
		f.Size, f.Foreign = use.Draft.Size(), false
	}
	return f
}

func (d *neighbours) read(k tree.Key, draft *content.Draft, p []byte, offset int64) (int, error) {
	if draft != nil {
		return draft.ReadAt(d.core.LocalContext(), p, offset)
	}
	if d.versions[k.ID] == nil {
		version, err := d.core.Open(k)
		if err != nil {
			return 0, err
		}
		if d.versions == nil {
			d.versions = map[uint64]*content.Version{}
		}
		d.versions[k.ID] = version
	}
	return d.versions[k.ID].ReadAt(d.core.LocalContext(), p, offset)
}

// OwnerAt returns the database that a companion at a place would belong to, or none.
func (j *Finder) OwnerAt(f *tree.Folder, place *wire.Place) tree.File {
	if name, ok := database.Owner(string(place.GetName())); ok {
		return j.core.Child(f.Key(place.Directory), name)
	}
	return tree.File{}
}

// InUse reports whether replacing or moving a file would break a database.
func (j *Finder) InUse(e tree.File) bool {
	return e.AwaitsJournal() || Ask(j, e.Folder, e.Place, database.Directory.InUse)
}

// MayBeOne goes by an entry's name, and by its not having synced.
func MayBeOne(e *entry.Entry) bool {
	if e.Agreed != nil {
		return false
	}
	_, named := database.Owner(string(e.Place.GetName()))
	return named
}

// CompanionMode is what a companion has of its database's rights to write. SQLite copies
// the mode that it is shown, which has none while a colleague has the lock, and the companion outlasts that.
func (j *Finder) CompanionMode(e tree.File) fs.FileMode {
	if e.Entry == nil || !MayBeOne(e.Entry) || !Ask(j, e.Folder, e.Place, database.Directory.IsCompanion) {
		return 0
	}
	return fs.FileMode(j.OwnerAt(e.Folder, e.Place).GetSaved().GetAttributes().GetMode()) & 0o222
}

// Changed keeps track of what Held must look at.
func (j *Finder) Changed(change tree.Change) {
	if e := change.After; MayBeOne(e.Entry) || e.AwaitsJournal() {
		j.suspects[e.Key] = struct{}{}
	} else {
		delete(j.suspects, e.Key)
	}
}

// IsHeld reports a file that is held without a draft: what it lacks is in a journal.
func (j *Finder) IsHeld(e tree.File) bool {
	if e.Kind != wire.Kind_FILE || e.Draft != nil || j.core.UseOf(e.Key).Writable {
		return false
	}
	return e.AwaitsJournal() || Ask(j, e.Folder, e.Place, database.Directory.Journal).Hot()
}

// IsOpen reports a database that is being written without a draft: its commits are in its log, which never syncs.
func (j *Finder) IsOpen(e tree.File) bool {
	return e.Draft == nil && j.core.UseOf(e.Key).Writable && Ask(j, e.Folder, e.Place, database.Directory.LiveJournal).Hot()
}

// Open lists those. It reads only headers.
func (j *Finder) Open() []tree.File {
	found := map[tree.Key]tree.File{}
	for k := range j.suspects {
		if e := j.databaseOf(k); e.Entry != nil && j.IsOpen(e) {
			found[e.Key] = e
		}
	}
	return slices.Collect(maps.Values(found))
}

func (j *Finder) databaseOf(suspect tree.Key) tree.File {
	e := j.core.Get(suspect)
	if e.AwaitsJournal() {
		return e
	}
	return j.OwnerAt(suspect.Folder, e.Place)
}

// Held lists the files of which IsHeld is true.
func (j *Finder) Held() []tree.File {
	found := map[tree.Key]tree.File{}
	for k := range j.suspects {
		switch e := j.databaseOf(k); {
		case e.Entry == nil:
		case j.IsHeld(e):
			found[e.Key] = e
		case e.Draft == nil && !j.InUse(e):
			delete(j.suspects, k) // It is not read again until it changes.
		}
	}
	return slices.Collect(maps.Values(found))
}

// LeftWithout returns the database that has been sent, if a file is a hot journal that was copied beside it afterwards.
func (j *Finder) LeftWithout(journal tree.File) tree.File {
	owner := j.OwnerAt(journal.Folder, journal.Place)
	if owner.GetAgreed() == nil || owner.Unsent != nil || owner.Draft != nil || journal.Unsent == nil ||
		Ask(j, owner.Folder, owner.Place, database.Directory.Journal) != database.Copied {
		return tree.File{}
	}
	return owner
}
