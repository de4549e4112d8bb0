package folder

import (
	"slices"

	"vouch/internal/meta/formats"
	"vouch/internal/meta/kv"
	"vouch/internal/wire"
)

// A restore or a recovery may give up the end of every log in a shard. Each folder records how far its log had got then,
// which tells a device what it shares with the servers, whatever has expired since and whatever the clocks say.
// A folder's head stays there until its next revision, so that revision is the one to record it.

// enterEra comes before all else in a command. Locks end as in a restore: see withoutLocks.
func (s shard) enterEra(command *wire.ShardCommand) {
	if s.format < formats.Forks || command.Era <= s.State.Era {
		return
	}
	s.State.Era, s.State.Fork = command.Era, command.Era
	kv.Save(s.tx, kv.Table(shardTag), s.State)
	if command.EraEndsLocks {
		s.endEveryLock()
	}
}

// forksOf includes the shard's last fork, though no revision of the folder has followed it yet.
func forksOf(shard *wire.ShardState, folder *wire.FolderState) []*wire.Fork {
	if n := len(folder.Forks); shard.Fork == 0 || n > 0 && folder.Forks[n-1].Id == shard.Fork {
		return folder.Forks
	}
	return append(slices.Clip(folder.Forks), &wire.Fork{Id: shard.Fork, Seq: folder.Head.Seq})
}

// crossFork returns the id of the fork that the next revision is the first to follow, or zero.
func (w *writer) crossFork() uint64 {
	before := len(w.folder.Forks)
	if w.folder.Forks = forksOf(w.result.State, w.folder); len(w.folder.Forks) == before {
		return 0
	}
	return w.result.State.Fork
}
