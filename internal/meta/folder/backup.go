package folder

import (
	"bytes"
	"iter"

	"vouch/internal/meta/catalog"
	"vouch/internal/meta/formats"
	"vouch/internal/meta/kv"
	"vouch/internal/meta/pages"
	"vouch/internal/wire"
)

// A backup copies a shard's keys whatever they are. These are the few that it has to understand.

// BlockKeys bounds the keys of the retained blocks. After its first byte, each is a wire.BlockKey.
func BlockKeys() (lower, upper kv.Key) { return kv.Table(blockTag), kv.Table(blockTag).End() }

// PurgeKeys bounds the keys of the purges. After its first byte, each is the ids of a folder and a file.
func PurgeKeys() (lower, upper kv.Key) { return kv.Table(purgeTag), kv.Table(purgeTag).End() }

// LogKeys bounds the keys of a folder's retained revisions. Each value is a wire.LogEntry.
func LogKeys(folder uint64) (lower, upper kv.Key) {
	log := view{id: folder}.table(logTag)
	return log, log.End()
}

// RestoredEpoch is where a restore begins. It is past every floor and stamp of the cluster that
// was lost, so no delete that is still on its way can take a block that has been confirmed since.
func RestoredEpoch(restore *wire.Restore) uint64 { return restore.Number << 8 }

// Restored returns a backup's keys as a restored shard is to have them. Run it under kv.Catch.
func Restored(entries iter.Seq[pages.Entry], restore *wire.Restore) iter.Seq[pages.Entry] {
	return func(yield func(pages.Entry) bool) {
		key, stored, passed := kv.Table(shardTag), kv.NewMemory(), false
		pass := func() bool {
			state := shardState(stored)
			state.Format, state.Epoch, passed = max(state.Format, formats.Forks), RestoredEpoch(restore), true
			state.Era, state.Fork = 0, restore.Number // Its log is a new one.
			switch {
			case state.Vault == nil: // Also if the entries have ended early, which their source reports.
			case restore.FromVault:
				state.Vault = catalog.Restored(state.Vault)
			default: // It has moved on since, and may be a living cluster's.
				state.Vault = catalog.Detached(state.Vault)
			}
			kv.Save(stored, key, state)
			return yield(pages.Entry{Key: key, Value: kv.Get(stored, key)})
		}
		for e := range withoutLocks(entries) {
			if restore.FromVault {
				e.Value = catalog.RestoredValue(e.Key, e.Value)
			}
			if order := bytes.Compare(e.Key, key); order == 0 {
				stored.Set(e.Key, e.Value)
			} else if order > 0 && !passed && !pass() || (e.Key[0] != catalog.Tag || restore.FromVault) && !yield(e) {
				return
			}
		}
		if !passed {
			pass()
		}
	}
}

// withoutLocks ends a backup's locks. They may have been released since, and would
// then turn the next holder's saves, which its device sends again, into conflict copies.
func withoutLocks(entries iter.Seq[pages.Entry]) iter.Seq[pages.Entry] {
	return func(yield func(pages.Entry) bool) {
		for e := range entries {
			switch e.Key[0] {
			case lockTag, holderTag:
				continue
			case folderTag:
				if state := kv.Decode[wire.FolderState](e.Key, e.Value); state.Locks != nil {
					state.Locks = nil
					e.Value, _ = state.MarshalVT() // Cannot fail.
				}
			}
			if !yield(e) {
				return
			}
		}
	}
}
