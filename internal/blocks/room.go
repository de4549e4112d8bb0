package blocks

import (
	"vouch/internal/blocks/pack"
	"vouch/internal/blocks/reserve"
	"vouch/internal/wire"
)

func diskOf(store *pack.Store) reserve.Disk {
	total, room := store.RecentRoom()
	return reserve.Disk{Total: total, Room: room}
}

// putShare is Put for devices' blocks, of which the reserve may turn some away. It takes any that mends a bad copy.
func (s *Server) putShare(store *pack.Store, blocks []pack.Block) ([]wire.CopyState, error) {
	disk, states := diskOf(store), make([]wire.CopyState, len(blocks))
	taken, bytes := make([]pack.Block, 0, len(blocks)), int64(0)
	for i, block := range blocks {
		// On a full disk Put refuses everyone, and nobody is charged.
		if disk.Room >= 0 && s.reserve.Take(disk, block.Key.Folder, int64(len(block.Data))) {
			bytes += int64(len(block.Data))
		} else if found, _ := store.Look(block.Key); disk.Room >= 0 && found.State == wire.CopyState_ABSENT {
			states[i] = wire.CopyState_NO_ROOM
			continue
		}
		taken = append(taken, block)
	}
	defer s.reserve.Done(bytes)
	stored, err := store.Put(taken)
	if err != nil {
		return nil, err
	}
	for i := range states {
		if states[i] != wire.CopyState_NO_ROOM {
			states[i], stored = stored[0], stored[1:]
		}
	}
	return states, nil
}
