package control

import (
	"iter"

	"vouch/internal/meta/kv"
	"vouch/internal/meta/pages"
	"vouch/internal/wire"
)

// A backup copies the group's keys whatever they are. These are the few that it has to understand.

// MapKey holds the wire.ClusterMap.
func MapKey() kv.Key { return kv.Table(mapTag) }

// FolderNameKey holds a folder's name.
func FolderNameKey(folder uint64) kv.Key { return kv.Table(folderNameTag).Number(folder) }

// Restored returns a backup's keys as a restored control group is to have them. Run it under kv.Catch.
// The map goes, with its servers and administrators, for the new founders to bring their own.
// So do the tokens that were not spent then, since any may have been since.
// It knows of no backups, so that a rehearsal writes nothing beside the real cluster's.
func Restored(entries iter.Seq[pages.Entry], restore *wire.Restore) iter.Seq[pages.Entry] {
	return func(yield func(pages.Entry) bool) {
		for e := range entries {
			switch e.Key[0] {
			case mapTag, keepingTag:
				continue
			case stateTag:
				state := kv.Decode[wire.ControlState](e.Key, e.Value)
				state.Restored, state.Closed, state.Unrepeated = restore.Number, false, false
				e.Value, _ = state.MarshalVT() // It cannot fail.
			case deviceTag:
				device := kv.Decode[wire.Device](e.Key, e.Value)
				device.TokenKey = nil
				e.Value, _ = device.MarshalVT()
			}
			if !yield(e) {
				return
			}
		}
	}
}
