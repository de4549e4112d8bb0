package deferred

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"vouch/internal/device/rules/deferral"
	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/outbox"
	"vouch/internal/device/store/content"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

const (
	// discardRounds is how often a discard takes in what was changed while it ran.
	discardRounds = 3
	// parallelAsides lets copies to quarantine share their fsyncs.
	parallelAsides = 32

	brakedReason = "discarded: the brake stopped it"
	noRoomReason = "discarded: the servers had no room for it"
)

// Discarded is what became of a discard.
type Discarded struct {
	Folder      uint64 // Zero unless the brake is on.
	Files, Left int
}

// DiscardBraked takes back the changes that are braked, or wait for room or for write access, at or under a path, which need not exist any
// more. What they saved goes to quarantine first, and their files then follow the servers.
func (c Commands) DiscardBraked(ctx context.Context, path string) (Discarded, error) {
	d := discard{Work: c.w, path: path, kept: map[*outbox.Pending]bool{}}
	if d.core.Locked(d.begin); d.reason == "" {
		return d.done, nil
	}
	for range discardRounds {
		if err := d.core.AwaitQueued(ctx); err != nil {
			return d.done, err
		}
		var unkept []tree.Op
		var refusal error
		err := d.core.Until(ctx, func() bool {
			if d.core.IsCommitting(d.folder) {
				return false
			}
			unkept, refusal = d.try()
			return true
		})
		if err = cmp.Or(err, refusal); err != nil {
			return d.done, err
		} else if len(unkept) == 0 {
			defer d.withdrawals.Raise()
			return d.done, d.cfg.Index.Sync() // Or a power cut could bring them back once the brake is off.
		}
		if err := d.keep(ctx, unkept); err != nil {
			return d.done, fmt.Errorf("nothing was discarded, since it cannot be kept in quarantine: %w", err)
		}
	}
	return d.done, errors.New("a program is still changing files there: stop it first")
}

type discard struct {
	*Work
	path, reason string
	folder       *tree.Folder
	kept         map[*outbox.Pending]bool // In quarantine.
	done         Discarded
}

func (d *discard) begin() {
	switch d.folder = tree.FolderOf(d.core, d.path); {
	case d.folder == nil:
	case d.core.Deferral(d.folder).Braked():
		d.done.Folder, d.reason = d.folder.Id, brakedReason
	case d.core.Deferral(d.folder).ShortOfRoom():
		d.reason = noRoomReason
	case !d.folder.Writer && len(slices.Collect(d.core.Queue(d.folder, 0))) > 0:
		d.reason = "discarded: " + noAccess
	}
}

// try takes the ops back, unless some are not in quarantine yet. Then it returns those.
func (d *discard) try() (unkept []tree.Op, _ error) {
	if d.folder.Rebuilding { // Its ops' bytes cannot be opened yet.
		return nil, errors.New("the index is being rebuilt: try again after `vouch wait`")
	}
	ops, files := d.choose(), map[uint64]bool{}
	for _, o := range ops {
		if files[o.Entry] = true; !d.kept[o.Pending] && o.Op.Content.SizeVT() > 0 {
			unkept = append(unkept, o)
		}
	}
	if len(unkept) > 0 {
		return unkept, nil
	}
	for _, id := range d.core.TakeBack(d.folder, ops) {
		d.cfg.Index.Put(d.withdrawnKey(d.folder, id), tree.Present)
	}
	if d.done.Files, d.done.Left = len(files), len(d.braked(d.folder)); d.reason == noRoomReason {
		d.core.AskAgain() // What was behind it may fit.
	}
	return nil, nil
}

func (d *discard) choose() []tree.Op {
	f := d.folder
	if state := d.core.Deferral(f); f.Writer && !state.Braked() && !state.ShortOfRoom() { // It has been approved meanwhile.
		return nil
	}
	d.core.QueueNow(f)
	ops := slices.DeleteFunc(d.unsent(f), func(o tree.Op) bool { return o.State == outbox.Failing })
	queue := make([]*entry.Queued, len(ops))
	for i, o := range ops {
		queue[i] = o.Queued
	}
	chosen := deferral.Discarded(queue, func(q *entry.Queued) bool { return d.concerns(f, q, d.path) },
		func(id uint64) *wire.Content { return d.core.Peek(f.Key(id)).GetRemote().GetContent() })
	return slices.DeleteFunc(ops, func(o tree.Op) bool { return !chosen[o.Entry] })
}

func (d *discard) keep(ctx context.Context, ops []tree.Op) error {
	copies, ctx := errgroup.WithContext(ctx)
	copies.SetLimit(parallelAsides)
	for _, o := range ops {
		d.kept[o.Pending] = true
		copies.Go(func() error { return d.keepSave(ctx, o) })
	}
	return copies.Wait()
}

func (d *discard) keepSave(ctx context.Context, o tree.Op) (err error) {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	var version *content.Version
	var path, target string
	d.core.Locked(func() {
		version, path, target = d.core.BytesOf(o), tree.PathOfOp(d.core, o), string(o.Op.Content.LinkTarget)
	})
	if version != nil {
		defer version.Close()
		_, err = version.SetAside(d.reason)
	} else if target != "" {
		_, err = d.cfg.Quarantine.In(o.Key().Folder.Id).KeepLink(path, d.reason, target)
	}
	return err
}
