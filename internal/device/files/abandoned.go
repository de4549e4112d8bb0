package files

import (
	"errors"
	"slices"

	"vouch/internal/device/resend"
	"vouch/internal/wire"
)

// A restore from a newer backup than the last takes up a history that a device has abandoned. Its work
// is built on all that it had followed of that one, but for content that was lost and never sent again.

// history names the one that a folder has followed, by its last fork.
func (f *folder) history() uint64 {
	if len(f.Forks) == 0 {
		return 0
	}
	return f.Forks[len(f.Forks)-1].Id
}

var errOtherHistory = errors.New("the servers have taken up another history than the one that this device followed")

// isAtFork reports a position that the history which was given up there has too, so that it proves nothing of what follows.
func (f *folder) isAtFork() bool {
	return len(f.Forks) > 0 && f.Forks[len(f.Forks)-1].Seq == f.Cursor.GetSeq()
}

// skipsFork reports a revision that goes on from such a position in a history which lacks the fork.
func (f *folder) skipsFork(r *wire.Revision) bool {
	return f.isAtFork() && r.Seq == f.Cursor.Seq+1 && r.Fork == 0
}

// abandonHistory runs before a snapshot from another history drops the cursor.
func (c *Core) abandonHistory(f *folder) {
	if f.Cursor != nil {
		c.index.Put(abandonedTable.in(f, f.history()), encodeCount(f.Cursor.Seq))
	}
}

// followedBefore returns how far the device once followed the history that has these forks.
func (c *Core) followedBefore(f *folder, forks []*wire.Fork) (seq uint64) {
	var history uint64
	for _, fork := range forks {
		seq, history = max(seq, min(fork.Seq, decodeCount(c.index.Get(abandonedTable.in(f, history))))), fork.Id
	}
	return seq
}

func (c *Core) gapsIn(k key) resend.Gaps { return c.index.Get(gapTable.in(k.folder, k.id)) }

// noteGaps runs before a snapshot's revisions from another history are planned for or taken.
func (c *Core) noteGaps(f *folder, heads []*wire.Revision) {
	inChunks(c, heads, func(head *wire.Revision) {
		k := key{f, head.File}
		if gap := resend.Gap(f.history(), c.peek(k).GetRemote(), head); gap != nil {
			c.index.Put(gapTable.in(f, k.id), slices.Concat(c.gapsIn(k), gap))
		}
	})
}

// fillGaps runs as an entry takes a revision.
func (c *Core) fillGaps(k key, revision *wire.Revision) {
	if len(k.folder.Forks) == 0 && !k.folder.RolledBack {
		return
	}
	gaps := c.gapsIn(k)
	switch left := gaps.After(revision); len(left) {
	case len(gaps):
	case 0:
		c.index.Delete(gapTable.in(k.folder, k.id))
	default:
		c.index.Put(gapTable.in(k.folder, k.id), left)
	}
}
