package losthistory

import (
	"slices"

	"vouch/internal/device/rules/resend"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// A restore from a newer backup than the last takes up a history that a device has abandoned. Its work
// is built on all that it had followed of that one, but for content that was lost and never sent again.

// abandon runs before a snapshot from another history drops the cursor.
func (k *Keeper) abandon(f *tree.Folder) {
	if f.Cursor != nil {
		k.cfg.Index.Put(k.cfg.Tables.Abandoned.In(f, HistoryOf(f)), tree.EncodeCount(f.Cursor.Seq))
	}
}

// followedBefore returns how far the device once followed the history that has these forks.
func (k *Keeper) followedBefore(f *tree.Folder, forks []*wire.Fork) (seq uint64) {
	var history uint64
	for _, fork := range forks {
		seq, history = max(seq, min(fork.Seq, tree.DecodeCount(k.cfg.Index.Get(k.cfg.Tables.Abandoned.In(f, history))))), fork.Id
	}
	return seq
}

func (k *Keeper) gapsKey(file tree.Key) []byte { return k.cfg.Tables.Gap.In(file.Folder, file.ID) }

func (k *Keeper) gapsIn(file tree.Key) resend.Gaps { return k.cfg.Index.Get(k.gapsKey(file)) }

// noteGap runs before a snapshot's revision from another history is planned for or taken.
func (k *Keeper) noteGap(f *tree.Folder, head *wire.Revision) {
	file := f.Key(head.File)
	if gap := resend.Gap(HistoryOf(f), k.core.Peek(file).GetRemote(), head); gap != nil {
		k.cfg.Index.Put(k.gapsKey(file), slices.Concat(k.gapsIn(file), gap))
	}
}

// FillGaps runs as a file comes to build on a revision.
func (k *Keeper) FillGaps(file tree.Key, revision *wire.Revision) {
	if len(file.Folder.Forks) > 0 || file.Folder.RolledBack {
		tree.SetRow(k.cfg.Index, k.gapsKey(file), k.gapsIn(file).After(revision))
	}
}
