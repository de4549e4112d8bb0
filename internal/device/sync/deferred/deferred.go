// Package deferred looks after the queued work that the servers refuse for now: by the brake, for lack of room, or for lack of access.
//
// It is a part of the core, as package tree describes. Package deferral has the rules that it applies.
package deferred

import (
	"context"
	"log/slog"
	"slices"

	"vouch/internal/clock"
	"vouch/internal/device/rules/deferral"
	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/outbox"
	"vouch/internal/device/store/content"
	"vouch/internal/device/store/index"
	"vouch/internal/device/store/quarantine"
	"vouch/internal/device/sync/ignorefiles"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// Core is what Work needs of the device.
type Core interface {
	tree.Host
	Connected() bool
	// Deferral returns the state in a folder's queue.
	Deferral(*tree.Folder) *deferral.State
	// IsCommitting reports whether a commit of the folder's is out.
	IsCommitting(*tree.Folder) bool
	// BytesOf opens an op's content, or returns nil if the device no longer has it.
	BytesOf(tree.Op) *content.Version

	// AskAgain has every resting folder try once more.
	AskAgain()
	// AwaitQueued returns once the changes made so far are ops. The core is not locked.
	AwaitQueued(context.Context) error
	// QueueNow makes ops of a folder's changes that are still settling.
	QueueNow(*tree.Folder)
	// TakeBack drops ops, whose files then follow the servers. It returns the ids of those that may have been sent.
	TakeBack(*tree.Folder, []tree.Op) (offered [][]byte)
	// GiveUp takes an op out of its file's chain, once its bytes are in quarantine.
	GiveUp(tree.Op, *entry.Aside)
}

// Tables are Work's in the index.
type Tables struct{ Deferral, Withdrawn, Unbraked tree.Table }

// Config is what Work is made of.
type Config struct {
	Core       Core
	Index      *index.Index
	Tables     Tables
	Quarantine *quarantine.Store
	Rules      *ignorefiles.Book
	Clock      clock.Clock
	Logger     *slog.Logger
}

// Work is that of all of a device's folders. Its methods need the core locked, and those of Commands need it unlocked.
type Work struct {
	cfg         Config
	core        Core
	folders     map[*tree.Folder]*folder
	withdrawals outbox.Signal // Raised when AwaitWithdrawn may have something new.
}

// Commands is what the rest of the client asks about that work.
type Commands struct{ w *Work }

type folder struct {
	stored    *wire.Deferral // As in the index.
	cameClear bool           // Nothing that it had to send at the last welcome can have been stopped, and it has not been braked since.
	restored  uint64         // As in its grant.
}

// New returns Work with no folders.
func New(cfg Config) (*Work, Commands) {
	w := &Work{cfg: cfg, core: cfg.Core, folders: map[*tree.Folder]*folder{}, withdrawals: outbox.NewSignal()}
	return w, Commands{w}
}

// Recall runs at the start, and for a new folder, once it has a queue.
func (w *Work) Recall(f *tree.Folder) {
	own := new(folder)
	if value := w.cfg.Index.Get(w.cfg.Tables.Deferral.In(f)); value != nil {
		own.stored = new(wire.Deferral)
		_ = own.stored.UnmarshalVT(value) // It passed the index's checksum.
		*w.core.Deferral(f) = deferral.Restarted(own.stored)
	}
	w.folders[f] = own
}

// Store follows each change of a folder's deferral.
func (w *Work) Store(f *tree.Folder) {
	if last, own := w.core.Deferral(f).Lasting(), w.folders[f]; !last.EqualVT(own.stored) {
		value, _ := last.MarshalVT()
		own.stored = last
		tree.SetRow(w.cfg.Index, w.cfg.Tables.Deferral.In(f), value)
	}
}

// in runs one transaction on the folder with an id.
func (c Commands) in(id uint64, do func(*Work, *tree.Folder)) {
	c.w.core.Locked(func() { do(c.w, tree.FolderWithID(c.w.core, id)) })
}

// Defer rests a folder whose commit or upload the servers refuse for now. Its
// work stays queued. Call it before the commit or the upload is finished.
func (c Commands) Defer(folder uint64, why *wire.Deferral) {
	c.in(folder, func(w *Work, f *tree.Folder) {
		if w.core.Deferral(f).Last().GetReason() != why.Reason {
			w.cfg.Logger.Warn("the servers refuse changes for now", "folder", f.Name, "why", why.Message)
		}
		w.core.Deferral(f).Deferred(why)
		w.folders[f].cameClear = w.folders[f].cameClear && why.Reason != wire.Braked
		w.Store(f)
		w.core.WantUpkeep()
		w.core.Announce()
	})
}

// RetryDeferred has every resting folder ask again.
func (c Commands) RetryDeferred() {
	c.w.core.Locked(func() {
		for _, f := range c.w.core.Folders() {
			c.w.giveUpUnwanted(f)
		}
		c.w.core.AskAgain()
	})
}

// Released takes the servers' word that a folder's brake is off.
func (c Commands) Released(folder uint64) {
	c.in(folder, func(w *Work, f *tree.Folder) {
		w.core.AskAgain() // First, so that it notes what has waited.
		w.core.Deferral(f).Released()
		w.Store(f)
		w.core.Deferral(f).Retry()
	})
}

func (w *Work) unsent(f *tree.Folder) []tree.Op {
	return slices.DeleteFunc(slices.Collect(w.core.Queue(f, 0)), func(o tree.Op) bool { return !isUnsent(o) })
}

func isUnsent(o tree.Op) bool { return o.State != outbox.Answered && o.State != outbox.Gone }

// braked returns each braked file's last op.
func (w *Work) braked(f *tree.Folder) []tree.Op {
	if !w.core.Deferral(f).Braked() {
		return nil
	}
	ops, last := w.unsent(f), map[uint64]*outbox.Pending{}
	for _, o := range ops {
		last[o.Entry] = o.Pending
	}
	return slices.DeleteFunc(ops, func(o tree.Op) bool { return last[o.Entry] != o.Pending })
}
