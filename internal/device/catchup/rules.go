package catchup

import (
	"context"
	"time"

	"vouch/internal/device/content"
	"vouch/internal/device/ignore"
	"vouch/internal/device/rulebook"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// A colleague may add a rule while this device is away. So after a start, a pause or an
// outage, a new file leaves only once its folder's log has been read, and the rules in it.

// No device is kept from sending for good: it gives up a catch-up that stands still, or is very long.
const (
	Patience       = 30 * time.Second
	longestCatchUp = 10 * time.Minute
)

// FallBehind runs as the device goes offline. The syncer asks for no commit until it is back.
func (w *Waiter) FallBehind() {
	for _, f := range w.Core.Folders() {
		if delete(w.heard, f); w.stops[f] != nil {
			w.stops[f]()
			delete(w.stops, f)
			w.Core.SetBehind(f, false)
		}
	}
}

// HoldsBack reports whether a file's bytes must stay here for now.
func (w *Waiter) HoldsBack(k tree.Key) bool {
	if w.heard[k.Folder] {
		return false
	}
	w.beginCatchUp(k.Folder)
	if ops := w.Core.OpsOf(k); len(ops) > 0 {
		return ops[0].Op.Verb == wire.Op_CREATE
	}
	return w.Core.Get(k).Agreed == nil
}

// BeforeSending leaves the folders that have nothing to send, so that a returning crowd asks the servers little.
func (w *Waiter) BeforeSending() {
	for _, f := range w.Core.Folders() {
		if !w.heard[f] && w.Core.HasOps(f) {
			w.beginCatchUp(f)
		}
	}
}

func (w *Waiter) beginCatchUp(f *tree.Folder) {
	if w.stops[f] != nil || !w.Core.Connected() {
		return
	}
	ctx, stop := context.WithCancel(w.Core.Context())
	w.stops[f] = stop
	w.Core.SetBehind(f, true)
	w.Core.Spawn(func() {
		defer stop()
		w.hearRules(ctx, f)
		w.Core.Locked(func() {
			if ctx.Err() == nil {
				w.heard[f] = true
				delete(w.stops, f)
				w.Core.SetBehind(f, false)
				w.Core.WantSending()
			}
		})
	})
}

// hearRules returns once the rules that the servers have now are in force, or it has given up.
func (w *Waiter) hearRules(ctx context.Context, f *tree.Folder) {
	ctx, cancel := context.WithTimeout(ctx, longestCatchUp)
	defer cancel()
	patiently := func(step func(context.Context) error) error {
		ctx, cancel := context.WithTimeout(ctx, Patience)
		defer cancel()
		return step(ctx)
	}
	var heads map[*tree.Folder]uint64
	err := patiently(func(ctx context.Context) (err error) {
		heads, err = w.heads(ctx, scope{covers: func(other *tree.Folder) bool { return f == other }})
		return err
	})
	var seq uint64
	var paged time.Time
	for done := false; err == nil && !done; {
		err = patiently(func(ctx context.Context) error {
			return w.Core.Until(ctx, func() bool {
				// A rebuild waits for the queue, and takes nothing back from it.
				done = f.Rebuilding || hasLearned(heads) && !w.Rules.AreOnTheirWay(f)
				learned := min(f.Cursor.GetSeq(), heads[f])
				moved := learned != seq || !w.Rebuilder.LastProgress().Equal(paged)
				seq, paged = learned, w.Rebuilder.LastProgress()
				return done || moved
			})
		})
	}
	if err == nil {
		w.heedUnshownRules(ctx, f)
	}
}

// heedUnshownRules applies to the queue those rules that can arrive only after it, since it changes their file or their directory.
func (w *Waiter) heedUnshownRules(ctx context.Context, f *tree.Folder) {
	ctx, cancel := context.WithTimeout(ctx, Patience)
	defer cancel()
	var unshown []*wire.Revision
	w.Core.Locked(func() {
		for k := range w.Backlog.All() {
			if k.Folder != f {
				continue
			}
			if r := w.Core.Peek(k).GetRemote(); rulebook.IsFileAt(r.GetPlace()) && r.Content.GetSize() > 0 && r.Content.Size <= ignore.MaxBytes && r.Device != w.Device {
				unshown = append(unshown, r)
			}
		}
	})
	for _, r := range unshown {
		text, err := w.Supply.Fetch(ctx, content.Name{Folder: f.Id, File: r.File}, r.Content.BlockHash(0), int(r.Content.Size))
		if err == nil {
			w.Core.Locked(func() { w.Rules.Heed(f.Key(r.Place.Directory), text) })
		}
	}
}

// HasHeard reports whether a folder's rules are known to be current.
func (w *Waiter) HasHeard(f *tree.Folder) bool { return w.heard[f] }
