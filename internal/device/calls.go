package device

import (
	"context"
	"encoding/gob"
	"time"

	"vouch/internal/device/front/socket"
	"vouch/internal/device/rules/report"
	"vouch/internal/device/store/quarantine"
	"vouch/internal/device/upkeep/space"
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
	CallWait        socket.Call[socket.None, socket.None]       = "wait"
	CallStatus      socket.Call[socket.None, Status]            = "status"
	CallState       socket.Call[string, report.State]           = "state"
	CallPause       socket.Call[bool, socket.None]              = "pause"
	CallStayPaused  socket.Call[socket.None, socket.None]       = "stay paused"
	CallUsage       socket.Call[string, space.Usage]            = "usage"
	CallFolderUsage socket.Call[socket.None, []usage.Folder]    = "folder usage"
	CallIgnored     socket.Call[string, []report.Ignored]       = "ignored"
	CallLimits      socket.Call[Limits, Limits]                 = "limits"
	CallLog         socket.Call[LogRequest, socket.None]        = "log pages" // Its output is a gob stream of []Version.
	CallCat         socket.Call[RevisionRequest, socket.None]   = "cat"
	CallRestore     socket.Call[RevisionRequest, socket.None]   = "restore"
	CallPlanRewind  socket.Call[RewindRequest, socket.None]     = "rewind pages" // Its output is a gob stream of Plan.
	CallRewind      socket.Call[Plan, rewind.Report]            = "apply rewind"
	CallAccept      socket.Call[string, socket.None]            = "accept"
	CallAcceptMarks socket.Call[string, socket.None]            = "accept marks"
	CallAcceptIf    socket.Call[report.Named, socket.None]      = "accept if"
	CallDiscardIf   socket.Call[report.Named, socket.None]      = "discard if"
	CallRestoreIf   socket.Call[UndoRequest, socket.None]       = "restore if"
	CallRemovable   socket.Call[string, socket.None]            = "removable"
	CallScrub       socket.Call[socket.None, report.Scrub]      = "scrub"
	CallPin         socket.Call[string, socket.None]            = "pin"
	CallUnpin       socket.Call[string, socket.None]            = "unpin"
	CallEvict       socket.Call[string, int64]                  = "evict"
	CallForget      socket.Call[Forgetting, socket.None]        = "forget"
	CallConflicts   socket.Call[socket.None, []report.Conflict] = "conflicts"
	CallQuarantine  socket.Call[socket.None, []quarantine.Item] = "quarantine"
	CallComplete    socket.Call[string, quarantine.Item]        = "complete"
	CallOccupant    socket.Call[string, report.Occupant]        = "occupant"
	CallDrop        socket.Call[string, socket.None]            = "drop"
	CallProbe       socket.Call[socket.None, time.Duration]     = "probe"
)

// Forgetting names a lost folder that is to be removed.
type Forgetting struct {
	Folder string `json:"folder"`
	Force  bool   `json:"force"` // With what never reached the servers.
}

const statusPatience = 2 * time.Second

func (d *Device) calls() socket.Mux {
	mux := socket.Mux{}
	CallStatus.Handle(mux, func(ctx context.Context, _ socket.None, _ *socket.Stream) (Status, error) {
		// The kernel hears of no change in a directory while a lookup there waits, and the status must say why it does.
		ctx, cancel := context.WithTimeout(ctx, statusPatience)
		defer cancel()
		_ = d.settleMount(ctx)
		status := d.Status()
		_ = d.settleMount(ctx)
		return status, nil
	})
	CallMatters.Handle(mux, func(context.Context, socket.None, *socket.Stream) ([]report.Problem, error) { return d.matters(), nil })
	query(d, mux, CallState, func(_ context.Context, path string, _ *socket.Stream) (report.State, error) {
		return d.core.StateOf(path)
	})
	query(d, mux, CallConflicts, func(context.Context, socket.None, *socket.Stream) ([]report.Conflict, error) {
		return d.core.Conflicts(), nil
	})
	query(d, mux, CallQuarantine, func(context.Context, socket.None, *socket.Stream) ([]quarantine.Item, error) {
		return d.Quarantine().List()
	})
	query(d, mux, CallComplete, func(ctx context.Context, id string, _ *socket.Stream) (quarantine.Item, error) {
		return d.core.Store().Complete(ctx, id)
	})
	query(d, mux, CallOccupant, func(ctx context.Context, path string, _ *socket.Stream) (report.Occupant, error) {
		return d.occupant(ctx, path), nil
	})
	CallLimits.Handle(mux, func(_ context.Context, limits Limits, _ *socket.Stream) (Limits, error) {
		return d.SetLimits(limits)
	})
	order(d, mux, CallLog, func(ctx context.Context, request LogRequest, s *socket.Stream) error {
		pages := gob.NewEncoder(s)
		return d.Log(ctx, request, func(page []Version) { _ = pages.Encode(page) }, s.Progress) // A hang-up cancels the call.
	})
	order(d, mux, CallPlanRewind, func(ctx context.Context, request RewindRequest, s *socket.Stream) error {
		pages := gob.NewEncoder(s)
		return d.PlanRewind(ctx, request, func(page Plan) error { return pages.Encode(page) }, s.Progress)
	})
	query(d, mux, CallRewind, func(ctx context.Context, plan Plan, _ *socket.Stream) (rewind.Report, error) {
		return d.Rewind(ctx, plan)
	})
	query(d, mux, CallScrub, func(ctx context.Context, _ socket.None, s *socket.Stream) (report.Scrub, error) {
		return d.core.Scrub(ctx, s.Progress)
	})
	query(d, mux, CallEvict, func(_ context.Context, path string, s *socket.Stream) (int64, error) {
		return d.core.Evict(path, s.Progress)
	})
	order(d, mux, CallForget, func(_ context.Context, f Forgetting, _ *socket.Stream) error {
		return d.core.ForgetFolder(f.Folder, f.Force)
	})
	query(d, mux, CallUsage, func(_ context.Context, path string, _ *socket.Stream) (space.Usage, error) { return d.core.Usage(path) })
	CallFolderUsage.Handle(mux, func(ctx context.Context, _ socket.None, _ *socket.Stream) ([]usage.Folder, error) {
		return d.syncer.Usage(ctx)
	})
	query(d, mux, CallIgnored, func(_ context.Context, path string, _ *socket.Stream) ([]report.Ignored, error) {
		return d.core.Ignored(path)
	})
	query(d, mux, CallProbe, func(ctx context.Context, _ socket.None, _ *socket.Stream) (time.Duration, error) {
		return d.syncer.Probe(ctx)
	})

	order(d, mux, CallWait, func(ctx context.Context, _ socket.None, s *socket.Stream) error { return d.waitOrStop(ctx, s) })
	order(d, mux, CallPause, func(_ context.Context, paused bool, _ *socket.Stream) error {
		if d.notePause(paused); paused {
			d.Pause()
			return nil
		}
		d.Resume() //nolint:contextcheck // Syncing outlives the command.
		return d.keepPaused(false)
	})
	order(d, mux, CallStayPaused, func(context.Context, socket.None, *socket.Stream) error {
		d.Pause()
		return d.keepPaused(true)
	})
	order(d, mux, CallCat, func(ctx context.Context, r RevisionRequest, s *socket.Stream) error {
		return d.Cat(ctx, r.Path, r.Revision, s, s.Progress)
	})
	order(d, mux, CallRestore, func(ctx context.Context, r RevisionRequest, _ *socket.Stream) error {
		return d.Restore(ctx, r.Path, r.Revision)
	})
	order(d, mux, CallAccept, func(ctx context.Context, path string, _ *socket.Stream) error {
		d.core.AskForStores(path)
		return d.settled(ctx, func() error { return d.core.Accept(path) })
	})
	order(d, mux, CallAcceptMarks, func(_ context.Context, path string, _ *socket.Stream) error { return d.core.AcceptMarks(path) })
	order(d, mux, CallAcceptIf, func(_ context.Context, named report.Named, _ *socket.Stream) error { return d.core.AcceptIf(named) })
	order(d, mux, CallDiscardIf, func(_ context.Context, named report.Named, _ *socket.Stream) error { return d.core.DiscardIf(named) })
	order(d, mux, CallRestoreIf, func(ctx context.Context, r UndoRequest, _ *socket.Stream) error {
		return d.restore(ctx, r.Named, r.Revision)
	})
	order(d, mux, CallRemovable, func(_ context.Context, path string, _ *socket.Stream) error { return d.core.Removable(path) })
	order(d, mux, CallPin, func(ctx context.Context, path string, s *socket.Stream) error {
		// Blocks count only once they are whole, and on a slow link many travel at once.
		before := d.syncer.Received()
		defer d.recordPin(path)
		return d.core.Pin(ctx, path, func(done, total int64) { s.Progress(min(total, max(done, d.syncer.Received()-before)), total) })
	})
	order(d, mux, CallUnpin, func(_ context.Context, path string, _ *socket.Stream) error {
		defer d.recordPin(path)
		return d.core.Unpin(path)
	})
	order(d, mux, CallDrop, func(_ context.Context, id string, _ *socket.Stream) error { return d.Quarantine().Drop(id) })
	d.serveBrake(mux)
	d.serveLocks(mux)
	d.serveLinks(mux)
	d.serveLabels(mux)
	CallWatch.Handle(mux, d.serveWatch)
	return mux
}

// query serves a call in step with the mount.
func query[Request, Reply any](d *Device, mux socket.Mux, call socket.Call[Request, Reply], serve func(context.Context, Request, *socket.Stream) (Reply, error)) {
	call.Handle(mux, func(ctx context.Context, request Request, stream *socket.Stream) (reply Reply, err error) {
		err = d.settled(ctx, func() error {
			reply, err = serve(ctx, request, stream)
			return err
		})
		return reply, err
	})
}

// order is query for a call that has no reply.
func order[Request any](d *Device, mux socket.Mux, call socket.Call[Request, socket.None], serve func(context.Context, Request, *socket.Stream) error) {
	query(d, mux, call, func(ctx context.Context, request Request, stream *socket.Stream) (socket.None, error) {
		return false, serve(ctx, request, stream)
	})
}

// recordPin fails no command: the choice stands in the index, and an unpin must work on a full disk.
func (d *Device) recordPin(path string) {
	if err := d.core.RecordPin(path); err != nil {
		d.log.Warn("cannot record a pin outside the index", "error", err)
	}
}
