package catchup

import (
	"cmp"
	"context"
	"slices"
	"time"

	"vouch/internal/clock"
	"vouch/internal/device/locks"
	"vouch/internal/device/report"
	"vouch/internal/device/restores"
	"vouch/internal/device/rounds"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// Wait returns once earlier saves are acknowledged, earlier revisions are applied,
// and repairs are done. It asks the servers for their heads itself.
func (w *Waiter) Wait(ctx context.Context) error {
	return w.wait(ctx, scope{everyFolder, w.Core.WaitsForPerson})
}

func everyFolder(*tree.Folder) bool { return true }

// WaitIn is Wait for one folder's changes, and does not wait for those that the servers refuse for now.
func (w *Waiter) WaitIn(ctx context.Context, id uint64) error {
	return w.wait(ctx, scope{
		covers: func(f *tree.Folder) bool { return f.Id == id },
		stuck: func(f *tree.Folder) bool {
			return w.Core.WaitsForPerson(f) || w.Core.Deferral(f).Resting() && !w.Core.Deferral(f).Braked()
		},
	})
}

// scope is which folders a wait covers, and whose unsent changes it gives up on.
type scope struct{ covers, stuck func(*tree.Folder) bool }

func (w *Waiter) wait(ctx context.Context, in scope) error {
	if err := w.Core.AwaitOps(ctx); err != nil {
		return err
	}
	var last uint64
	w.Core.Locked(func() { last = w.Core.LastPosition() })
	// Only now can the heads cover what those ops caused, such as conflict copies.
	if err := w.Core.Until(ctx, func() bool {
		return !slices.ContainsFunc(w.Core.Folders(), func(f *tree.Folder) bool {
			return in.covers(f) && !in.stuck(f) && w.Core.CountOps(f, last) > 0
		})
	}); err != nil {
		return err
	}
	var heads map[*tree.Folder]uint64
	for {
		granted := heads == nil
		if err := w.Core.Until(ctx, func() bool {
			granted = granted || slices.ContainsFunc(w.Core.Folders(), func(f *tree.Folder) bool { _, asked := heads[f]; return f.Member && in.covers(f) && !asked })
			return granted || w.reached(heads, in)
		}); err != nil {
			return err
		} else if granted {
			if heads, err = w.heads(ctx, in); err != nil {
				return err
			}
			continue
		}
		// So that files/ shows it all, and any damage found on the way is dealt with too.
		var repaired int
		w.Core.Locked(func() {
			w.Mirror.Retry()
			repaired = w.Health.Repaired
		})
		err := w.Rounds.Run(false)
		done := false
		w.Core.Locked(func() { done = w.reached(heads, in) && w.Health.Repaired == repaired }) // A repair that has just ended may have a link to make.
		if done && err == nil {
			return nil
		}
		if !clock.Sleep(ctx, rounds.Delay) {
			return ctx.Err()
		}
	}
}

// heads asks, until it has an answer, how far each folder's log goes.
func (w *Waiter) heads(ctx context.Context, in scope) (map[*tree.Folder]uint64, error) {
	for {
		request := new(wire.HeadsRequest)
		var asked []*tree.Folder
		var known []*wire.Cursor
		w.Core.Locked(func() {
			for _, f := range w.Core.Folders() {
				if f.Member && in.covers(f) {
					asked, known, request.Folders = append(asked, f), append(known, f.Cursor), append(request.Folders, f.Id)
				}
			}
		})
		heads := map[*tree.Folder]uint64{}
		if len(asked) == 0 {
			return heads, nil
		}
		if reply, err := w.Remote.Heads(ctx, request); err == nil && len(reply.Heads) == len(asked) {
			for i, f := range asked {
				if !restores.Contradicts(reply.Heads[i], known[i]) { // If it has, a snapshot is coming.
					heads[f] = reply.Heads[i].GetSeq()
				}
			}
			if len(heads) == len(asked) {
				return heads, nil
			}
		}
		if !clock.Sleep(ctx, rounds.Delay) {
			return nil, ctx.Err()
		}
	}
}

func hasLearned(heads map[*tree.Folder]uint64) bool {
	for f, head := range heads {
		if f.Member && (f.Cursor == nil || f.Cursor.Seq < head) {
			return false
		}
	}
	return true
}

// reached reports whether the device shows everything up to the heads.
func (w *Waiter) reached(heads map[*tree.Folder]uint64, in scope) bool {
	w.Health.HearDamage()
	resending := func(f *tree.Folder) bool {
		return in.covers(f) && w.Core.IsResending(f) && (w.Core.IsHeld(f) || !in.stuck(f))
	}
	if w.Errands.Len() > 0 || w.Rebuilder.HasWork() || w.Rounds.MayLack() || !hasLearned(heads) || slices.ContainsFunc(w.Core.Folders(), resending) {
		return false
	}
	for k, behind := range w.Backlog.All() {
		if head, ok := heads[k.Folder]; ok && k.Folder.Member && behind.Seq <= head && !w.Backlog.ExcusedIn(k, in.stuck) {
			return false
		}
	}
	return w.Transfers.AreOver()
}

// stopPatience is what a wait that cannot succeed gives to the work that can still move.
const stopPatience = 2 * time.Second

// WaitOrStop is Wait for one who relies on it. If finished saves cannot leave until a person acts, it returns those.
func (w *Waiter) WaitOrStop(ctx context.Context) ([]report.Problem, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var refused []report.Problem
	watched := make(chan struct{})
	go func() {
		defer close(watched)
		// A gateway may hear of a thaw or a new quota a moment after the command, so only the answer to a later question counts.
		if clock.Sleep(ctx, stopPatience/2) {
			w.Stopped.RetryDeferred()
		}
		for len(refused) == 0 && clock.Sleep(ctx, stopPatience/2) {
			refused = w.Stopped.Stopped(true)
		}
		cancel()
	}()
	for {
		passedOver := false // The person may act before the saves are listed.
		err := w.wait(ctx, scope{covers: everyFolder, stuck: func(f *tree.Folder) bool {
			passedOver = passedOver || w.Core.WaitsForPerson(f) && w.Core.HasOps(f)
			return w.Core.WaitsForPerson(f)
		}})
		if ctx.Err() != nil {
			if <-watched; len(refused) > 0 {
				return refused, nil
			}
		}
		if left := w.Stopped.Stopped(false); len(left) > 0 {
			return left, nil
		} else if err != nil || !passedOver {
			return nil, err
		}
	}
}

// AwaitShown returns once applications see a revision or a later one, or only
// a person keeps it from them. It tells the age of this device's own saves.
func (w *Waiter) AwaitShown(ctx context.Context, request *wire.AwaitRequest) (*wire.AwaitReply, error) {
	reply := &wire.AwaitReply{}
	var refusal error
	err := w.Core.Until(ctx, func() bool {
		f := tree.FolderWithID(w.Core, request.Folder)
		if f == nil || !f.Member {
			refusal = ErrUnknownFolder
			return true
		}
		if !w.Backlog.HasShown(f.Key(request.File), request.Seq) {
			return false
		}
		reply.SavedAgoNs = int64(w.OwnSaves.Of(f.Id, request.Seq))
		return true
	})
	return reply, cmp.Or(err, refusal)
}

// AwaitHead implements locks.Files.
func (w *Waiter) AwaitHead(ctx context.Context, head *wire.AwaitRequest, whole bool) error {
	if whole {
		var k tree.Key
		var refusal error
		if err := w.Core.Until(ctx, func() bool {
			if k = tree.FolderWithID(w.Core, head.Folder).Key(head.File); k.Folder == nil || !k.Folder.Member {
				refusal = ErrUnknownFolder
				return true
			}
			return w.Backlog.HasShown(k, head.Seq) || k.Folder.Cursor.GetSeq() >= head.Seq && w.Core.Get(k).ShowsNewestContent()
		}); err != nil || refusal != nil {
			return cmp.Or(err, refusal)
		}
		_, err := w.Space.AwaitWhole(ctx, k, func(int64) {})
		return err
	}
	var keptBack error
	err := w.Core.Until(ctx, func() bool {
		k := tree.FolderWithID(w.Core, head.Folder).Key(head.File)
		switch {
		case k.Folder.Cursor.GetSeq() < head.Seq:
			return false
		case !w.Backlog.Has(k) || w.Core.Get(k).ShowsNewestContent():
			return true
		case !w.Backlog.Excused(k):
			return false
		}
		// Work that is here already may go on, and is bound for a conflict copy. None may begin on the old revision.
		if s := w.Locks.Standing(locks.File{Folder: head.Folder, ID: head.File}); !s.Open && !s.Drafted && !s.Unsent {
			keptBack = locks.ErrNotShown
		}
		return true
	})
	return cmp.Or(err, keptBack)
}
