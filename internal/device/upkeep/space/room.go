package space

import (
	"context"
	"math"
	"sync/atomic"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/store/content"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

func (s *Keeper) budgetRoom() int64 {
	if s.budget <= 0 {
		return math.MaxInt64
	}
	return s.budget - s.storedBytes - s.cached + s.formerBytes()
}

// DiskRoom is what the disk can spare. It needs no lock.
func (s *Keeper) DiskRoom() int64 { return s.roomBeside(0) }

// roomBeside allows for some files that are yet to be made. With no inode to spare, no byte is of use.
func (s *Keeper) roomBeside(files int) int64 {
	room := content.RoomOn(s.disk)
	if room.SpareFiles() <= int64(files) {
		return min(room.Spare(), 0)
	}
	return room.Spare()
}

// room is what a refill may take. What was freed for saves stays free while they go on.
func (s *Keeper) room() int64 {
	if s.isPressed() {
		return 0
	}
	return min(s.budgetRoom(), s.DiskRoom())
}

// worthAWalk is how much more room there must be before every file is looked at again.
func (s *Keeper) worthAWalk() int64 { return max(minGain, s.budget/100) }

// weigh returns the room that content is given. A budget counts holes, and a disk does not.
func (s *Keeper) weigh(wanted *wire.Content) int64 {
	if s.budget > 0 {
		return int64(wanted.GetSize())
	}
	return content.BytesOf(wanted)
}

// reserve takes room for a download, if there is any.
func (s *Keeper) reserve(k tree.Key, size int64, askDisk bool) bool {
	if size <= 0 {
		return true
	}
	if needed := s.reservedBytes + size; needed > s.budgetRoom() || askDisk && needed > s.roomBeside(len(s.reserved)) {
		s.NoteStarved()
		s.tooLittle = min(s.tooLittle, size-1)
		return false
	}
	s.reservedBytes += size - s.reserved[k]
	s.reserved[k] = size
	return true
}

func (s *Keeper) release(k tree.Key, size int64) {
	delete(s.reserved, k)
	s.reservedBytes -= size
}

// OnDemand reports whether a remote revision is kept on demand. If not, the room for it is taken.
func (s *Keeper) OnDemand(e tree.File) bool {
	if _, coming := s.reserved[e.Key]; e.Remote.Content.GetSize() == 0 {
		return false
	} else if keep := s.KeepOf(e); keep == entry.Keep_ON_DEMAND || keep == entry.Keep_PINNED || coming {
		return keep == entry.Keep_ON_DEMAND
	}
	// A full disk never takes away a file that is here: it is kept while its download waits.
	here := entry.StoredBytes(e.Entry)
	return !s.reserve(e.Key, s.weigh(e.Remote.Content)-here, here == 0)
}

// Transfer is a download that is about to begin.
type Transfer struct {
	Name       content.Name
	Want, Have *wire.Content
	Base       *content.Version
	InPlace    bool          // It fills or repairs Base.
	IsInline   bool          // Its bytes came with an update, which waits for it.
	Fetched    *atomic.Int64 // Counts its bytes as they come.
}

// Admit refuses a large download that does not fit beside those that are under way.
// Other files make way for a pinned one. The core is not locked.
func (s *Keeper) Admit(ctx context.Context, t Transfer) error {
	if t.Want.GetSize() <= wire.MaxSmallBytes && !t.IsInline {
		s.admitSmall(ctx, t.Name, int64(t.Want.GetSize()))
	}
	if t.Want.GetSize() <= wire.MaxSmallBytes || t.InPlace && !t.Base.Manifest().Partial {
		return nil
	}
	need := content.NeedToDownload(t.Have, t.Want)
	if t.InPlace {
		cached := s.store.BytesOnDisk(uint64(t.Base.Manifest().Body))
		need = content.Need{Peak: need.Peak - cached, Growth: need.Growth - cached}
	}
	return s.AdmitNeed(ctx, t.Name, need, t.Fetched)
}

// AdmitNeed is Admit for a large download that knows what it still needs.
func (s *Keeper) AdmitNeed(ctx context.Context, name content.Name, need content.Need, fetched *atomic.Int64) (err error) {
	for mayFit := true; mayFit; mayFit = mayFit && s.makeRoom(ctx, s.shortOf(need)) {
		s.core.Locked(func() {
			if err = s.lessAdmitted(content.RoomOn(s.disk)).Admit(need); err == nil {
				s.admitted[fetched] = need.Peak + fetched.Load()
			}
			mayFit = err != nil && s.isPinned(name) && need.Peak <= s.DiskRoom()+s.StoredBytes()
		})
	}
	return err
}

// admitSmall refuses nothing, and makes room for a pinned file as for a save.
func (s *Keeper) admitSmall(ctx context.Context, name content.Name, bytes int64) {
	if s.isTimeToLook(bytes) {
		isPinned := false
		if s.core.Locked(func() { isPinned = s.isPinned(name) }); isPinned {
			s.makeRoom(ctx, shortOfFloor(bytes))
		}
		s.noteLook()
	}
}

func (s *Keeper) isPinned(name content.Name) bool {
	f := tree.FolderWithID(s.core, name.Folder)
	return f != nil && s.KeepOf(s.core.Get(f.Key(name.File))) == entry.Keep_PINNED
}

func (s *Keeper) shortOf(need content.Need) func(content.Room) excess {
	return func(room content.Room) excess {
		s.core.Locked(func() { room = s.lessAdmitted(room) })
		return excess{bytes: need.Peak - room.Spare()}
	}
}

func (s *Keeper) lessAdmitted(room content.Room) content.Room {
	for other, peak := range s.admitted {
		room.Free -= max(0, peak-other.Load())
	}
	return room
}

// Dismiss ends what Admit began.
func (s *Keeper) Dismiss(fetched *atomic.Int64) { delete(s.admitted, fetched) }
