package device

import (
	"context"
	"encoding/gob"
	"time"

	"vouch/internal/device/local"
	"vouch/internal/device/quarantine"
	"vouch/internal/device/report"
	"vouch/internal/device/space"
	"vouch/internal/rewind"
	"vouch/internal/usage"
)

// RevisionRequest names one revision of a path.
type RevisionRequest struct{ Path, Revision string }

// UndoRequest names a marked save, and the revision that undoes it.
type UndoRequest struct {
	report.Named
	Revision string
}

// What commands ask of a running device. Paths start with the folder's name.
const (
	CallWait        local.Call[local.None, local.None]        = "wait"
	CallStatus      local.Call[local.None, Status]            = "status"
	CallState       local.Call[string, report.State]          = "state"
	CallPause       local.Call[bool, local.None]              = "pause"
	CallStayPaused  local.Call[local.None, local.None]        = "stay paused"
	CallUsage       local.Call[string, space.Usage]           = "usage"
	CallFolderUsage local.Call[local.None, []usage.Folder]    = "folder usage"
	CallIgnored     local.Call[string, []report.Ignored]      = "ignored"
	CallLimits      local.Call[Limits, Limits]                = "limits"
	CallLog         local.Call[LogRequest, local.None]        = "log pages" // Its output is a gob stream of []Version.
	CallCat         local.Call[RevisionRequest, local.None]   = "cat"
	CallRestore     local.Call[RevisionRequest, local.None]   = "restore"
	CallPlanRewind  local.Call[RewindRequest, Plan]           = "preview rewind"
	CallRewind      local.Call[Plan, rewind.Report]           = "apply rewind"
	CallAccept      local.Call[string, local.None]            = "accept"
	CallAcceptMarks local.Call[string, local.None]            = "accept marks"
	CallAcceptIf    local.Call[report.Named, local.None]      = "accept if"
	CallDiscardIf   local.Call[report.Named, local.None]      = "discard if"
	CallRestoreIf   local.Call[UndoRequest, local.None]       = "restore if"
	CallRemovable   local.Call[string, local.None]            = "removable"
	CallScrub       local.Call[local.None, report.Scrub]      = "scrub"
	CallPin         local.Call[string, local.None]            = "pin"
	CallUnpin       local.Call[string, local.None]            = "unpin"
	CallEvict       local.Call[string, int64]                 = "evict"
	CallConflicts   local.Call[local.None, []report.Conflict] = "conflicts"
	CallQuarantine  local.Call[local.None, []quarantine.Item] = "quarantine"
	CallComplete    local.Call[string, quarantine.Item]       = "complete"
	CallOccupant    local.Call[string, report.Occupant]       = "occupant"
	CallDrop        local.Call[string, local.None]            = "drop"
	CallProbe       local.Call[local.None, time.Duration]     = "probe"
)

const statusPatience = 2 * time.Second

func (d *Device) calls() local.Mux {
	mux := local.Mux{}
	CallStatus.Handle(mux, func(ctx context.Context, _ local.None, _ *local.Stream) (Status, error) {
		// The kernel hears of no change in a directory while a lookup there waits, and the status must say why it does.
		ctx, cancel := context.WithTimeout(ctx, statusPatience)
		defer cancel()
		_ = d.settleMount(ctx)
		status := d.Status()
		_ = d.settleMount(ctx)
		return status, nil
	})
	CallMatters.Handle(mux, func(context.Context, local.None, *local.Stream) ([]report.Problem, error) { return d.matters(), nil })
	query(d, mux, CallState, func(_ context.Context, path string, _ *local.Stream) (report.State, error) {
		return d.core.StateOf(path)
	})
	query(d, mux, CallConflicts, func(context.Context, local.None, *local.Stream) ([]report.Conflict, error) {
		return d.core.Conflicts(), nil
	})
	query(d, mux, CallQuarantine, func(context.Context, local.None, *local.Stream) ([]quarantine.Item, error) {
		return d.Quarantine().List()
	})
	query(d, mux, CallComplete, func(ctx context.Context, id string, _ *local.Stream) (quarantine.Item, error) {
		return d.core.Store().Complete(ctx, id)
	})
	query(d, mux, CallOccupant, func(ctx context.Context, path string, _ *local.Stream) (report.Occupant, error) {
		return d.occupant(ctx, path), nil
	})
	CallLimits.Handle(mux, func(_ context.Context, limits Limits, _ *local.Stream) (Limits, error) {
		return d.SetLimits(limits)
	})
	order(d, mux, CallLog, func(ctx context.Context, request LogRequest, s *local.Stream) error {
		pages := gob.NewEncoder(s)
		return d.Log(ctx, request, func(page []Version) { _ = pages.Encode(page) }, s.Progress) // A hang-up cancels the call.
	})
	query(d, mux, CallPlanRewind, func(ctx context.Context, request RewindRequest, _ *local.Stream) (Plan, error) {
		return d.PlanRewind(ctx, request)
	})
	query(d, mux, CallRewind, func(ctx context.Context, plan Plan, s *local.Stream) (rewind.Report, error) {
		return d.Rewind(ctx, plan, s.Progress)
	})
	query(d, mux, CallScrub, func(ctx context.Context, _ local.None, s *local.Stream) (report.Scrub, error) {
		return d.core.Scrub(ctx, s.Progress)
	})
	query(d, mux, CallEvict, func(_ context.Context, path string, s *local.Stream) (int64, error) {
		return d.core.Evict(path, s.Progress)
	})
	query(d, mux, CallUsage, func(_ context.Context, path string, _ *local.Stream) (space.Usage, error) { return d.core.Usage(path) })
	CallFolderUsage.Handle(mux, func(ctx context.Context, _ local.None, _ *local.Stream) ([]usage.Folder, error) {
		return d.syncer.Usage(ctx)
	})
	query(d, mux, CallIgnored, func(_ context.Context, path string, _ *local.Stream) ([]report.Ignored, error) {
		return d.core.Ignored(path)
	})
	query(d, mux, CallProbe, func(ctx context.Context, _ local.None, _ *local.Stream) (time.Duration, error) {
		return d.syncer.Probe(ctx)
	})

	order(d, mux, CallWait, func(ctx context.Context, _ local.None, s *local.Stream) error { return d.waitOrStop(ctx, s) })
	order(d, mux, CallPause, func(_ context.Context, paused bool, _ *local.Stream) error {
		if paused {
			d.Pause()
			return nil
		}
		d.Resume() //nolint:contextcheck // Syncing outlives the command.
		return d.keepPaused(false)
	})
	order(d, mux, CallStayPaused, func(context.Context, local.None, *local.Stream) error {
		d.Pause()
		return d.keepPaused(true)
	})
	order(d, mux, CallCat, func(ctx context.Context, r RevisionRequest, s *local.Stream) error {
		return d.Cat(ctx, r.Path, r.Revision, s, s.Progress)
	})
	order(d, mux, CallRestore, func(ctx context.Context, r RevisionRequest, _ *local.Stream) error {
		return d.Restore(ctx, r.Path, r.Revision)
	})
	order(d, mux, CallAccept, func(ctx context.Context, path string, _ *local.Stream) error {
		d.core.AskForStores(path)
		return d.settled(ctx, func() error { return d.core.Accept(path) })
	})
	order(d, mux, CallAcceptMarks, func(_ context.Context, path string, _ *local.Stream) error { return d.core.AcceptMarks(path) })
	order(d, mux, CallAcceptIf, func(_ context.Context, named report.Named, _ *local.Stream) error { return d.core.AcceptIf(named) })
	order(d, mux, CallDiscardIf, func(_ context.Context, named report.Named, _ *local.Stream) error { return d.core.DiscardIf(named) })
	order(d, mux, CallRestoreIf, func(ctx context.Context, r UndoRequest, _ *local.Stream) error {
		return d.restore(ctx, r.Named, r.Revision)
	})
	order(d, mux, CallRemovable, func(_ context.Context, path string, _ *local.Stream) error { return d.core.Removable(path) })
	order(d, mux, CallPin, func(ctx context.Context, path string, s *local.Stream) error {
		// Blocks count only once they are whole, and on a slow link many travel at once.
		before := d.syncer.Received()
		defer d.recordPin(path)
		return d.core.Pin(ctx, path, func(done, total int64) { s.Progress(min(total, max(done, d.syncer.Received()-before)), total) })
	})
	order(d, mux, CallUnpin, func(_ context.Context, path string, _ *local.Stream) error {
		defer d.recordPin(path)
		return d.core.Unpin(path)
	})
	order(d, mux, CallDrop, func(_ context.Context, id string, _ *local.Stream) error { return d.Quarantine().Drop(id) })
	d.serveBrake(mux)
	d.serveLocks(mux)
	CallWatch.Handle(mux, d.serveWatch)
	return mux
}

// query serves a call in step with the mount.
func query[Request, Reply any](d *Device, mux local.Mux, call local.Call[Request, Reply], serve func(context.Context, Request, *local.Stream) (Reply, error)) {
	call.Handle(mux, func(ctx context.Context, request Request, stream *local.Stream) (reply Reply, err error) {
		err = d.settled(ctx, func() error {
			reply, err = serve(ctx, request, stream)
			return err
		})
		return reply, err
	})
}

// order is query for a call that has no reply.
func order[Request any](d *Device, mux local.Mux, call local.Call[Request, local.None], serve func(context.Context, Request, *local.Stream) error) {
	query(d, mux, call, func(ctx context.Context, request Request, stream *local.Stream) (local.None, error) {
		return false, serve(ctx, request, stream)
	})
}

// recordPin fails no command: the choice stands in the index, and an unpin must work on a full disk.
func (d *Device) recordPin(path string) {
	if err := d.core.RecordPin(path); err != nil {
		d.log.Warn("cannot record a pin outside the index", "error", err)
	}
}
