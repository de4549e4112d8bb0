package supply

import (
	"sync"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/fetch"
	"vouch/internal/device/store/content"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// An update brings its small files whole. They are stored before it is applied, so that one transaction records each with its bytes.
// That decides nothing: the transaction takes a body only where a download would have been given it.

const (
	// Storing is mostly the making of files, which a disk overlaps.
	storers, filesPerStorer = 4, 8
	// plentyOfRoom is far more than an update holds. With less, each file asks for its room first.
	plentyOfRoom = 64 << 20
)

// Brought is such bodies, by file.
type Brought map[uint64]*brought

type brought struct {
	name    content.Name
	want    *wire.Content
	version *content.Version // Nil if storing it failed, which its download then reports.
}

// Bring stores a colleague's small files that this device is going to want. The core is not locked.
func (s *Supply) Bring(update *wire.Update, inline fetch.Inline, device string) (all Brought) {
	if len(inline) == 0 {
		return nil
	}
	s.keepLate(update, inline)
	if s.core.Locked(func() { all = s.worthBringing(update, inline, device) }); len(all) == 0 || s.Space.DiskRoom() < plentyOfRoom {
		return nil
	}
	s.core.AwaitRounds()
	files := make(chan *brought, len(all))
	for _, b := range all {
		files <- b
	}
	close(files)
	store := func() {
		for b := range files {
			b.version, _ = s.Store.Download(s.core.LocalContext(), b.name, b.want, nil, []*wire.Block{inline[b.want.BlockHash(0)]})
		}
	}
	var others sync.WaitGroup
	for range min(storers-1, len(all)/filesPerStorer) {
		others.Go(store)
	}
	store()
	others.Wait()
	return all
}

func (s *Supply) worthBringing(update *wire.Update, inline fetch.Inline, device string) Brought {
	f := tree.FolderWithID(s.core, update.Folder)
	if f == nil || f.Cursor == nil || f.Rebuilding || s.core.IsClosed() || !s.core.Connected() || !s.Space.WantsEverything(f) {
		return nil
	}
	all, directories := Brought{}, map[uint64]string{}
	pathAt := func(place *wire.Place) string {
		if directories[place.Directory] == "" {
			directories[place.Directory] = f.Name
			if parent := s.core.Get(f.Key(place.Directory)); parent.Exists() {
				directories[place.Directory] = s.core.Path(parent)
			}
		}
		return directories[place.Directory] + "/" + string(place.Name)
	}
	for _, r := range update.Revisions {
		switch delete(all, r.File); {
		case r.Seq <= f.Cursor.Seq || r.Deleted || r.Device == device:
		case r.Kind == wire.Kind_DIRECTORY:
			directories[r.File] = pathAt(r.Place)
		case r.Kind == wire.Kind_FILE && r.Content.GetSize() <= wire.MaxSmallBytes && inline.Overtakes(r.Content):
			if e := s.core.Get(f.Key(r.File)); e.GetDraft() == nil && !entry.SameContent(e.GetSaved().GetContent(), r.Content) {
				all[r.File] = &brought{name: content.Name{Folder: f.Id, File: r.File, Path: pathAt(r.Place)}, want: r.Content}
			}
		}
	}
	return all
}

// Has reports whether a file's body holds some content.
func (all Brought) Has(file uint64, want *wire.Content) bool {
	b := all[file]
	return b != nil && b.version != nil && entry.SameContent(b.want, want)
}

// Take hands such a body over, open.
func (all Brought) Take(name content.Name) *content.Version {
	b := all[name.File]
	if delete(all, name.File); b.name != name {
		b.version.Rename(name)
	}
	return b.version
}

// Rest hands over those that nothing took.
func (all Brought) Rest(yield func(*content.Version) bool) {
	for _, b := range all {
		if b.version != nil && !yield(b.version) {
			return
		}
	}
}
