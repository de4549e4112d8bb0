package device

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"vouch/internal/brake"
	"vouch/internal/clock"
	"vouch/internal/device/files"
	"vouch/internal/device/files/intake"
	"vouch/internal/device/front/socket"
	"vouch/internal/link"
	"vouch/internal/wire"
)

// What commands ask about the brake.
const (
	CallApprove socket.Call[string, Decision] = "approve"
	CallDiscard socket.Call[string, Decision] = "discard held or braked"
	// These say whether a path that does not exist has changes to discard, or a history.
	CallHasUnsent  socket.Call[string, bool] = "has unsent"
	CallHasHistory socket.Call[string, bool] = "has history"
)

const (
	// stopPatience is how long a decision waits for a burst that is under way to be stopped.
	stopPatience  = 10 * time.Second
	withdrawAgain = time.Second
)

// Decision is what came of approving or discarding.
type Decision struct {
	Stopped         bool // The servers have said that the brake was on.
	Released        bool // And it is now off.
	Discarded, Left int  // Braked files.
	// Through is how many harmful changes reached the others, from Began on. Slower ones may go back to First.
	Through      uint32
	Began, First time.Time
	// Earlier is how many did before Began, and EarlierIsGrave that those can hardly have been meant.
	Earlier        uint32
	EarlierIsGrave bool
	Device         string
	WasHeld        bool // Some held file was discarded.
	// Elsewhere is the harm in other folders that is not undone, once a discard has ended the stop.
	Elsewhere        []Damage
	ElsewhereUnknown bool
}

// Damage is how many harmful changes have reached the others in a folder, from a time on.
type Damage struct {
	Folder  string
	Through uint32
	Since   time.Time
}

func (d *Device) serveBrake(mux socket.Mux) {
	query(d, mux, CallApprove, func(ctx context.Context, path string, _ *socket.Stream) (Decision, error) {
		return d.Approve(ctx, path)
	})
	query(d, mux, CallDiscard, func(ctx context.Context, path string, _ *socket.Stream) (Decision, error) {
		return d.Discard(ctx, path)
	})
	query(d, mux, CallHasUnsent, func(ctx context.Context, path string, _ *socket.Stream) (bool, error) {
		unsent, err := d.core.Unsent(ctx, path)
		return unsent > 0, err
	})
	query(d, mux, CallHasHistory, func(ctx context.Context, path string, _ *socket.Stream) (bool, error) { return d.hasHistory(ctx, path) })
}

func (d *Device) hasHistory(ctx context.Context, path string) (bool, error) {
	at, err := d.locate(path)
	if err != nil {
		return false, err
	}
	if unsent, err := d.core.Unsent(ctx, path); unsent > 0 || err != nil {
		return unsent > 0, err
	}
	_, err = d.syncer.History(ctx, &wire.HistoryRequest{Folder: at.folder, Path: at.rest, AfterSeq: at.learned})
	if link.IsNotFound(err) {
		return false, nil
	}
	return err == nil, err
}

// Approve has a folder's braked changes sent: all that were made before the call.
func (d *Device) Approve(ctx context.Context, path string) (Decision, error) {
	at, err := d.locate(path)
	if err != nil {
		return Decision{}, err
	} else if len(at.rest) > 0 {
		return Decision{}, fmt.Errorf("changes are approved for a whole folder, since each may depend on the last: name %s itself", at.folderName)
	}
	if _, err := d.stopIn(ctx, at.folder); err != nil {
		return Decision{}, err
	}
	approvedNs, err := d.core.SavedSoFar(ctx, at.folder)
	if err != nil {
		return Decision{}, err
	}
	d.awaitStop(ctx, at.folder)
	return d.release(ctx, &wire.BrakeRequest{Folder: at.folder, Verb: wire.BrakeRequest_APPROVE, ApprovedNs: &approvedNs})
}

// awaitStop lets a burst that is under way be stopped. If it gives up, the queue is moving.
func (d *Device) awaitStop(ctx context.Context, folder uint64) {
	ctx, cancel := context.WithTimeout(ctx, stopPatience)
	defer cancel()
	_ = d.waitIn(ctx, folder)
}

// Discard takes back what is held or braked at or under a path. The brake is off once nothing is left.
func (d *Device) Discard(ctx context.Context, path string) (decision Decision, _ error) {
	held := d.core.CountHeld(path)
	heldErr := d.core.Discard(path)
	wasHeld := d.core.CountHeld(path) < held
	if wasHeld && d.core.IsUnbrakedFile(path) { // It has gone back to its last save. If that waits, a second call takes it back.
		return Decision{WasHeld: true}, heldErr
	}
	braked, err := d.core.DiscardBraked(ctx, path)
	if err == nil && braked == (files.Discarded{}) && !wasHeld && (heldErr == nil || files.IsNotHeld(heldErr)) {
		braked, err = d.discardOnceStopped(ctx, path)
	}
	if (braked.Files > 0 || err != nil) && files.IsNotHeld(heldErr) {
		heldErr = nil
	}
	if err == nil && braked.Folder != 0 && braked.Left == 0 {
		if decision, err = d.release(ctx, &wire.BrakeRequest{Folder: braked.Folder, Verb: wire.BrakeRequest_DISCARDED}); err != nil {
			err = fmt.Errorf("the changes are discarded, but the brake is still on. Run this again when connected: %w", err)
		}
	} else if at, unknown := d.locate(path); err == nil && unknown == nil && braked != (files.Discarded{}) {
		stop, _ := d.stopIn(ctx, at.folder) // Some can be discarded offline.
		decision = d.decisionOn(stop)
	}
	decision.Discarded, decision.Left, decision.WasHeld = braked.Files, braked.Left, wasHeld
	return decision, errors.Join(heldErr, err)
}

// discardOnceStopped is for changes that the servers have yet to judge. A discard that leaves those must not pass for done.
func (d *Device) discardOnceStopped(ctx context.Context, path string) (files.Discarded, error) {
	at, unknown := d.locate(path)
	if _, absent := d.core.Inspect(path); errors.Is(absent, syscall.ENOENT) {
		if done, err := d.core.DiscardDeleted(ctx, path); done.Files > 0 || err != nil {
			return done, err
		}
	}
	if unsent, err := d.core.Unsent(ctx, path); unsent == 0 || unknown != nil {
		return files.Discarded{}, err
	}
	if _, err := d.stopIn(ctx, at.folder); err == nil {
		d.awaitStop(ctx, at.folder)
	}
	braked, err := d.core.DiscardBraked(ctx, path)
	if err != nil || braked != (files.Discarded{}) {
		return braked, err
	}
	unsent, err := d.core.Unsent(ctx, path)
	if unsent > 0 {
		err = fmt.Errorf("nothing was discarded: the changes to %d files in %s are not held, and the brake has not stopped them yet. They will be sent", unsent, path)
	}
	return braked, err
}

// stopIn returns the device's stop in a folder, or nil. By then the servers know of all that it has discarded there.
func (d *Device) stopIn(ctx context.Context, folder uint64) (*wire.Brake, error) {
	for {
		ids := d.core.Withdrawn(folder)
		reply, err := d.syncer.Brake(ctx, &wire.BrakeRequest{Folder: folder, Withdrawn: ids})
		if err != nil {
			return nil, err
		}
		if d.core.HeardWithdrawn(folder, ids); len(ids) < wire.MaxWithdrawn*wire.IDSize {
			return reply.Stop, nil
		}
	}
}

// withdrawDiscarded tells the servers of what was discarded offline, and looks for an order whose work is gone.
func (d *Device) withdrawDiscarded(ctx context.Context) {
	for {
		folders, err := d.core.AwaitWithdrawn(ctx)
		for _, folder := range folders {
			stop, err := d.stopIn(ctx, folder)
			if err != nil { // What it could not tell is still there next time.
				continue
			}
			if d.core.NoteStopAsked(folder); stop != nil {
				offer(d.discardOrders, folder)
			}
		}
		if err != nil || !clock.Sleep(ctx, withdrawAgain) {
			return
		}
	}
}

// release names the stop that it ends, so that a late copy of the request cannot end a later one.
func (d *Device) release(ctx context.Context, request *wire.BrakeRequest) (Decision, error) {
	stop, err := d.stopIn(ctx, request.Folder)
	var reply *wire.BrakeReply
	if stop != nil {
		request.StopNs, request.BeganNs = stop.LastNs, stop.BeganNs
		reply, err = d.syncer.Brake(ctx, request)
	}
	if err != nil {
		return Decision{}, err
	}
	if stop != nil && request.Verb == wire.BrakeRequest_DISCARDED {
		d.core.NoteStopEnded(request.Folder, stop.LastNs)
	}
	d.core.Released(request.Folder)
	decision := d.decisionOn(stop)
	decision.Released, decision.ElsewhereUnknown = decision.Stopped, reply.GetDamageUnknown()
	for _, damage := range reply.GetDamage() {
		through, since := brake.Damage(damage)
		decision.Elsewhere = append(decision.Elsewhere, Damage{damage.FolderName, through, time.Unix(0, since)})
	}
	return decision, nil
}

func (d *Device) decisionOn(stop *wire.Brake) Decision {
	decision := Decision{
		Stopped: stop != nil, Through: brake.Through(stop), Device: d.Name(),
		Began: time.Unix(0, stop.GetBeganNs()), First: time.Unix(0, stop.GetFirstNs()),
	}
	decision.Earlier, decision.EarlierIsGrave = brake.Earlier(stop)
	return decision
}

// listening is the core, as a source of work that passes on administrators' orders to discard, and stops that may have been settled.
type listening struct {
	*files.Core
	intake *intake.Intake
	orders chan<- uint64
}

// SetFolders lets no file be answered for under a right that is about to end.
func (l listening) SetFolders(grants []*wire.Grant) {
	if l.intake != nil {
		defer l.intake.Exclude()()
	}
	l.Core.SetFolders(grants)
}

func (l listening) Defer(folder uint64, deferral *wire.Deferral) {
	if l.Core.Defer(folder, deferral); deferral.Reason == wire.Discard || deferral.Reason == wire.Braked {
		offer(l.orders, folder)
	}
}

func offer(orders chan<- uint64, folder uint64) {
	select {
	case orders <- folder:
	default: // It comes again with the folder's next try, as one that fails does.
	}
}

const waitingOrders = 64

func (d *Device) obeyDiscards(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case id := <-d.discardOrders:
			for _, folder := range d.core.Subscriptions() {
				if folder.Folder == id {
					d.obeyDiscard(ctx, folder)
				}
			}
		}
	}
}

// obeyDiscard asks whether the order stands, since it may have been waiting while it was carried out.
// A stop that a restore has brought back, or an order whose work is gone, is only ended, and the brake judges what is queued afresh.
func (d *Device) obeyDiscard(ctx context.Context, folder files.Subscription) {
	stop, _ := d.stopIn(ctx, folder.Folder)
	ordered := stop.GetState() == wire.Brake_DISCARDING
	if stop != nil && d.core.IsPastStop(folder.Folder, stop.LastNs) || ordered && d.core.HasOnlyLaterWork(folder.Folder) {
		if _, err := d.syncer.Brake(ctx, &wire.BrakeRequest{Folder: folder.Folder, Verb: wire.BrakeRequest_DISCARDED, StopNs: stop.LastNs}); err == nil {
			d.core.NoteStopEnded(folder.Folder, stop.LastNs)
			d.core.Released(folder.Folder)
		}
		return
	} else if !ordered {
		return
	}
	braked, err := d.core.DiscardBraked(ctx, folder.Name)
	if err == nil && braked.Folder != 0 {
		_, err = d.release(ctx, &wire.BrakeRequest{Folder: folder.Folder, Verb: wire.BrakeRequest_DISCARDED})
	}
	d.log.Warn("an administrator has had braked changes discarded", "folder", folder.Name, "files", braked.Files, "error", err)
}
