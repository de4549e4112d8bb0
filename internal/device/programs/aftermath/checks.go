package aftermath

import (
	"context"
	"slices"
	"time"

	"vouch/internal/clock"
	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/held"
	"vouch/internal/device/rules/timings"
	"vouch/internal/device/store/content"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// Sealing waits for neither the network nor a long read. What the format check leaves open for
// that reason is settled here. Each such check is in the index until it has ended.

const (
	maxWorkers = 4
	tick       = 500 * time.Millisecond
	// A check that fails is tried again after as long as it has taken so far, up to this.
	maxPause = 5 * time.Minute
)

// A stored check says whether its save has been kept from leaving, so that a later run may still hold it.
// Taking that back costs an fsync before the next commit, so it is said only of saves that are made offline.
const (
	mayLeave byte = 1
	staying  byte = 2
)

type check struct {
	tree.Key
	state    byte
	replaced []byte      // As in Config.Table.
	shape    *held.Shape // Of its save, once that has been read. Reading it again could outlast its turn.
	hasBegun bool
	cancel   context.CancelFunc
	turn     uint64        // Set while its save waits for it.
	waited   time.Duration // While connected.
	retryAt  time.Duration // Of waited, once it has failed.
}

func (w *Watch) letLeave(c *check) {
	if c.state == staying {
		w.store(c, mayLeave)
		w.Core.SyncBeforeSending()
	}
	w.Core.Resume(c.Folder, c.turn)
	c.turn = 0
}

func (w *Watch) store(c *check, state byte) {
	c.state = state
	w.Index.Put(w.Table.In(c.Folder, c.ID), append([]byte{state}, c.replaced...))
}

// TurnOf returns the turn that is kept for a file's check, or zero.
func (w *Watch) TurnOf(k tree.Key) uint64 {
	if c := w.checks[k]; c != nil {
		return c.turn
	}
	return 0
}

// MayHaveSpoiled reports a file whose save has yet to be compared with what it replaced.
func (w *Watch) MayHaveSpoiled(k tree.Key) bool {
	return w.checks[k] != nil && len(w.checks[k].replaced) > 0
}

// Changed hears of every change to an entry.
func (w *Watch) Changed(change tree.Change) {
	e, last := change.After, w.checks[change.After.Key]
	switch w.followMove(e); {
	case e.Kind == wire.Kind_DIRECTORY:
		w.directoryChanged(change)
	case e.Saved == nil && e.Draft == nil:
		w.end(last)
	case last == nil && !isNewSave(change) && mayBeFreed(change) && e.Saved.GetCheck() == entry.Check_PUT_OFF:
		w.begin(e.Key, nil)
	case !isNewSave(change) && (last == nil || last.hasBegun || e.Draft != nil):
	case e.Saved.Foreign || e.Saved.Check == entry.Check_WAIVED:
		w.end(last)
	case last != nil && len(last.replaced) > 0: // The save between the two may be a stump.
		w.begin(e.Key, last.replaced)
	case last != nil || isUnchecked(change):
		replaced, _ := replacedBy(change).MarshalVT() // It has no way to fail.
		w.begin(e.Key, replaced)
	}
}

func isNewSave(change tree.Change) bool {
	before, after := change.Before.Saved, change.After.Saved
	switch {
	case change.After.Kind != wire.Kind_FILE || after == nil || after.Beginning:
		return false
	case before == nil || before.Beginning:
		return true
	}
	return !entry.SameContent(before.Content, after.Content) && (before.Version != after.Version || content.Differ(before.Content, after.Content))
}

// mayBeFreed reports a file that may just have stopped being ignored, and so has had no slow check.
func mayBeFreed(change tree.Change) bool {
	e := change.After
	return !e.Ignored && e.Remote == nil && (change.Before.Ignored || !change.Before.Place.EqualVT(e.Place))
}

func isUnchecked(change tree.Change) bool {
	before, e := change.Before.Saved, change.After
	if e.Ignored || e.Remote != nil && entry.SameContent(e.Saved.Content, e.Remote.Content) {
		return false
	}
	v := entry.VersionOf(e.Saved)
	isColleagues := v.Theirs.Is(v.Content) // Its author's check may have found it cut, or have yet to end.
	return e.Saved.Check == entry.Check_PUT_OFF || replacedBy(change).GetSize() > 0 && (before.Partial || before.Beginning || e.Saved.Partial || isColleagues)
}

func replacedBy(change tree.Change) *wire.Content {
	if change.Before.Saved.GetBeginning() {
		return change.After.Remote.GetContent()
	}
	return change.Before.Saved.GetContent()
}

// Recall goes on with what the last run left in a folder.
func (w *Watch) Recall(f *tree.Folder) {
	w.recallAwaited(f)
	for key, row := range w.Index.From(w.Table.In(f), w.Table.In(f)) {
		c := &check{Key: f.Key(tree.LastPart(key)), state: row[0], replaced: slices.Clone(row[1:])}
		if w.checks[c.Key] == nil { // Recovery may have begun it.
			if w.checks[c.Key] = c; w.Core.Get(c.Key).Exists() {
				c.turn, _ = w.Core.Delay(c.Key)
			}
			w.schedule(c)
		}
	}
}

// expect has a file's next save checked.
func (w *Watch) expect(k tree.Key, replaced []byte) *check {
	w.end(w.checks[k])
	w.checks[k] = &check{Key: k, replaced: replaced}
	w.store(w.checks[k], mayLeave)
	return w.checks[k]
}

func (w *Watch) begin(k tree.Key, replaced []byte) {
	c := w.expect(k, replaced)
	turn, isUnsent := w.Core.Delay(k)
	if c.turn = turn; turn != 0 && isUnsent && !w.Core.Connected() {
		w.store(c, staying)
	}
	w.schedule(c)
}

// end takes nil, and a check that has been replaced.
func (w *Watch) end(c *check) {
	if c == nil || w.checks[c.Key] != c {
		return
	}
	if w.letLeave(c); c.cancel != nil {
		c.cancel()
	}
	delete(w.checks, c.Key)
	w.Index.Delete(w.Table.In(c.Folder, c.ID))
}

func (w *Watch) schedule(c *check) {
	if c.hasBegun, c.retryAt, w.due = true, 0, append(w.due, c); w.workers < maxWorkers {
		w.workers++
		w.Review(w.work)
	}
	if !w.isPaced {
		w.isPaced = true
		w.Spawn(w.pace)
	}
}

func (w *Watch) work() {
	for {
		ctx, cancel := context.WithCancel(w.ctx)
		var c *check
		var run func(context.Context, *check) error
		w.Core.Locked(func() {
			if c = w.next(); c == nil {
				w.workers--
			} else if c.cancel, run = cancel, w.checkSave; w.Core.Get(c.Key).GetKind() == wire.Kind_DIRECTORY {
				run = w.checkDirectory
			}
		})
		if c != nil && run(ctx, c) != nil {
			w.Core.Locked(func() { c.retryAt = c.waited + min(max(c.waited, tick), maxPause) })
		}
		if cancel(); c == nil {
			return
		}
	}
}

func (w *Watch) next() *check {
	for len(w.due) > 0 && w.ctx.Err() == nil {
		c := w.due[0]
		if w.due = w.due[1:]; w.checks[c.Key] == c {
			return c
		}
	}
	w.due = nil
	return nil
}

// pace counts only connected time, in which a save could have left and a check could have fetched.
func (w *Watch) pace() {
	for goesOn := true; goesOn && w.Core.Until(w.ctx, w.Core.Connected) == nil; {
		w.Core.Locked(func() {
			goesOn = w.advance()
			w.isPaced = goesOn
		})
		goesOn = goesOn && clock.Sleep(w.ctx, tick)
	}
}

// guards reports a check that keeps back a save which replaces content. No timer lets that leave unmarked.
func (w *Watch) guards(c *check) bool {
	e := w.Core.Get(c.Key)
	return c.turn != 0 && len(c.replaced) > 0 && e.Exists() && e.Kind == wire.Kind_FILE
}

func (w *Watch) advance() (anyHasBegun bool) {
	for _, c := range w.checks {
		if !c.hasBegun {
			continue
		}
		switch anyHasBegun = true; {
		case c.waited < timings.Fate:
		case !w.guards(c):
			w.letLeave(c)
		case c.waited >= timings.Check && w.readingHere.Load() == 0:
			w.Core.Mark(c.Key, unchecked)
			w.letLeave(c)
		}
		if c.waited += tick; c.retryAt != 0 && c.waited >= c.retryAt {
			w.schedule(c)
		}
	}
	return anyHasBegun
}
