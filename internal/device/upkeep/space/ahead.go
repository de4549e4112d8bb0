package space

import (
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// aheadBytes of a sequence's next files are fetched before they are opened.
const aheadBytes = 128 << 20

// fetchAhead runs as a file on demand is opened.
func (s *Keeper) fetchAhead(e tree.File) {
	size := int64(e.Saved.Content.GetSize())
	if size == 0 || e.Saved.Coming || e.Place == nil || !s.core.Connected() {
		return
	}
	beside := func(name string) tree.File { return s.core.At(e.Folder, tree.PlaceIn(e.Place.Directory, name)) }
	wasRead := func(name string) bool {
		saved := beside(name).GetSaved()
		return saved != nil && 2*s.store.BytesOnDisk(saved.Body) >= int64(saved.Content.GetSize())
	}
	room := s.roomAhead()
	for _, name := range s.sequences.Opened(e.Folder.Key(e.Place.Directory), string(e.Place.Name), int(room/size), wasRead) {
		if next := beside(name); next.Lacks() && !next.IsComing() && int64(next.Saved.Content.GetSize()) <= min(4*size, room) {
			s.fetchParts(next)
		}
	}
}

func (s *Keeper) roomAhead() int64 {
	if s.budget > 0 {
		return min(aheadBytes, s.DiskRoom()/2, s.budget/4)
	}
	return min(aheadBytes, s.DiskRoom()/2)
}

// fetchParts leaves a file as reading it would.
func (s *Keeper) fetchParts(e tree.File) {
	s.noteUse(e)
	s.downloads.Fetched(e.Folder.Id, e.Remote)
	for block := range wire.BlockCount(e.Saved.Content.GetSize()) {
		version, err := s.core.Open(e.Key)
		if err != nil {
			return
		}
		s.fetching[e.Key]++
		s.core.Spawn(func() {
			defer version.Close()
			_, _ = version.Block(s.core.Context(), block) // The read that needs it will report any failure.
			s.core.Locked(func() {
				if s.fetching[e.Key]--; s.fetching[e.Key] == 0 {
					delete(s.fetching, e.Key)
				}
			})
		})
	}
}
