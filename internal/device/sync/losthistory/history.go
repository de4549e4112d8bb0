package losthistory

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/safe"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// The log reaches a device only if it continues the device's cursor, so what it replaces is on
// the servers. A snapshot and an eviction have no such proof, and ask for one.

// ErrUnconfirmed means that there is none.
var ErrUnconfirmed = errors.New("whole files stay until the servers confirm that they have them: try again once connected")

func positionOf(cursor *wire.Cursor) safe.Position {
	return safe.Position{Seq: cursor.GetSeq(), ID: string(cursor.GetRevision()), TimeNs: cursor.GetTimeNs()}
}

func positionOfRevision(revision *wire.Revision) safe.Position {
	return safe.Position{Seq: revision.Seq, ID: string(revision.Id), TimeNs: revision.TimeNs}
}

func forksOf(forks []*wire.Fork) (all []safe.Fork) {
	for _, fork := range forks {
		all = append(all, safe.Fork{ID: fork.Id, Seq: fork.Seq})
	}
	return all
}

// SameRevision tells a revision from what its op became when it was sent again in another history.
func SameRevision(a, b *wire.Revision) bool {
	return bytes.Equal(a.Id, b.Id) && a.Place.EqualVT(b.Place) && entry.SameContent(a.Content, b.Content) && entry.SameAttributes(a.Attributes, b.Attributes)
}

// Contradicts reports whether a head shows that a cursor, from before it was asked for, is of another history.
func Contradicts(head, known *wire.Cursor) bool {
	return safe.Compare(positionOf(known), positionOf(head), safe.Position{}) == safe.Diverged
}

// compare costs one question at most. Of an Unknown history it reports whether the servers remember the position's id there.
// That is not the Same, since an op that is sent again may land on its old position.
func (k *Keeper) compare(f *tree.Folder, known, head *wire.Cursor) (_ safe.History, remembered bool, _ error) {
	if history := safe.Compare(positionOf(known), positionOf(head), safe.Position{}); history != safe.Unknown {
		return history, false, nil
	}
	reply, err := k.cfg.Remote.History(k.core.Context(), &wire.HistoryRequest{Folder: f.Id, AfterSeq: known.Seq - 1, WithPurged: true, Claim: &wire.Claim{Folder: f.Id, Position: known}})
	standing := reply.GetProof().GetStanding()
	if standing == wire.Proof_LOST {
		return safe.Diverged, false, nil
	} else if remembered = standing == wire.Proof_SHARED; err != nil || len(reply.Revisions) == 0 {
		return safe.Unknown, remembered, err
	}
	return safe.Compare(positionOf(known), positionOf(head), positionOfRevision(reply.Revisions[0])), remembered, nil
}

// Confirm fails unless the servers still have the log that a folder has followed. The core is not locked.
func (k *Keeper) Confirm(f *tree.Folder) error {
	var known *wire.Cursor
	var atFork bool
	k.core.Locked(func() { known, atFork = f.Cursor, IsAtFork(f) })
	reply, err := k.cfg.Remote.Heads(k.core.Context(), &wire.HeadsRequest{Folders: []uint64{f.Id}})
	if err != nil || known == nil || len(reply.Heads) != 1 || atFork && reply.Heads[0].GetSeq() > known.Seq {
		return ErrUnconfirmed
	}
	if history, _, _ := k.compare(f, known, reply.Heads[0]); history != safe.Same {
		return ErrUnconfirmed
	}
	return nil
}

// HistoryOf names the one that a folder has followed, by its last fork.
func HistoryOf(f *tree.Folder) uint64 {
	if len(f.Forks) == 0 {
		return 0
	}
	return f.Forks[len(f.Forks)-1].Id
}

// IsAtFork reports a position that the history which was given up there has too, so that it proves nothing of what follows.
func IsAtFork(f *tree.Folder) bool {
	return len(f.Forks) > 0 && f.Forks[len(f.Forks)-1].Seq == f.Cursor.GetSeq()
}

// SkipsFork reports revisions that go on from such a position in a history which lacks the fork.
func SkipsFork(f *tree.Folder, revisions []*wire.Revision) bool {
	return IsAtFork(f) && slices.ContainsFunc(revisions, func(r *wire.Revision) bool { return r.Seq == f.Cursor.Seq+1 && r.Fork == 0 })
}

// NoteFork hears of a fork that a folder's log has led through. A snapshot may have told of it already.
func NoteFork(f *tree.Folder, revision *wire.Revision) {
	if n := len(f.Forks); revision.Fork != 0 && (n == 0 || f.Forks[n-1].Id != revision.Fork) {
		f.Forks = append(f.Forks, &wire.Fork{Id: revision.Fork, Seq: revision.Seq - 1})
	}
}

// Lacking returns those of some blocks that the servers cannot read. The core is not locked.
func (k *Keeper) Lacking(folder uint64, blocks []wire.Hash) ([]wire.Hash, error) {
	return k.lacking(k.core.Context(), folder, blocks, true)
}

// lacking takes the servers' word for a block, unless they are to read it again.
func (k *Keeper) lacking(ctx context.Context, folder uint64, blocks []wire.Hash, reread bool) ([]wire.Hash, error) {
	reply, err := k.cfg.Remote.Heads(ctx, &wire.HeadsRequest{Folders: []uint64{folder}, Blocks: wire.JoinHashes(blocks), Reread: reread})
	if err != nil {
		return nil, ErrUnconfirmed
	}
	return wire.SplitHashes(reply.Lacking), nil
}
