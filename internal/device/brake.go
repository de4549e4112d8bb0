package device

import (
	"context"
	"errors"
	"fmt"
	"time"

	"vouch/internal/brake"
	"vouch/internal/device/files"
	"vouch/internal/device/local"
	"vouch/internal/wire"
)

// What commands ask about the brake.
const (
	CallApprove local.Call[string, Decision] = "approve"
	CallDiscard local.Call[string, Decision] = "discard held or braked"
)

// stopPatience is how long an approval waits for a burst that is under way to be stopped.
const stopPatience = 10 * time.Second

// Decision is what came of approving or discarding.
type Decision struct {
	Stopped         bool // The servers have said that the brake was on.
	Released        bool // And it is now off.
	Discarded, Left int  // Braked files.
	// Through is how many harmful changes reached the others, from Began on. Slower ones may go back to First.
	Through      uint32
	Began, First time.Time
	Device       string
}

func (d *Device) serveBrake(mux local.Mux) {
	query(d, mux, CallApprove, func(ctx context.Context, path string, _ *local.Stream) (Decision, error) { return d.Approve(ctx, path) })
	query(d, mux, CallDiscard, func(ctx context.Context, path string, _ *local.Stream) (Decision, error) { return d.Discard(ctx, path) })
}

// Approve has a folder's braked changes sent: all that were made before the call.
func (d *Device) Approve(ctx context.Context, path string) (Decision, error) {
	at, err := d.locate(path)
	if err != nil {
		return Decision{}, err
	} else if len(at.rest) > 0 {
		return Decision{}, fmt.Errorf("changes are approved for a whole folder, since each may depend on the last: name %s itself", at.folderName)
	}
	if _, err := d.syncer.Brake(ctx, at.folder, wire.BrakeRequest_ASK); err != nil {
		return Decision{}, err
	}
	brief, cancel := context.WithTimeout(ctx, stopPatience)
	defer cancel()
	_ = d.Wait(brief) // If it gives up, the queue is moving.
	if err := d.core.QueueSettling(ctx); err != nil {
		return Decision{}, err
	}
	return d.release(ctx, at.folder, wire.BrakeRequest_APPROVE)
}

// Discard takes back what is held or braked at or under a path. The brake is off once nothing is left.
func (d *Device) Discard(ctx context.Context, path string) (decision Decision, _ error) {
	heldErr := d.core.Discard(path)
	braked, err := d.core.DiscardBraked(ctx, path)
	if braked.Files > 0 && files.IsNotHeld(heldErr) {
		heldErr = nil
	}
	if err == nil && braked.Folder != 0 && braked.Left == 0 {
		if decision, err = d.release(ctx, braked.Folder, wire.BrakeRequest_DISCARDED); err != nil {
			err = fmt.Errorf("the changes are discarded, but the brake is still on. Run this again when connected: %w", err)
		}
	}
	if err == nil && braked.Folder != 0 && braked.Left > 0 {
		reply, _ := d.syncer.Brake(ctx, braked.Folder, wire.BrakeRequest_ASK) // Some can be discarded offline.
		decision = d.decisionOn(reply.GetStop())
	}
	decision.Discarded, decision.Left = braked.Files, braked.Left
	return decision, errors.Join(heldErr, err)
}

func (d *Device) release(ctx context.Context, folder uint64, verb wire.BrakeRequest_Verb) (Decision, error) {
	reply, err := d.syncer.Brake(ctx, folder, verb)
	if err != nil {
		return Decision{}, err
	}
	d.core.Released(folder)
	decision := d.decisionOn(reply.Stop)
	decision.Released = decision.Stopped
	return decision, nil
}

func (d *Device) decisionOn(stop *wire.Brake) Decision {
	return Decision{
		Stopped: stop != nil, Through: brake.Through(stop), Device: d.Name(),
		Began: time.Unix(0, stop.GetBeganNs()), First: time.Unix(0, stop.GetFirstNs()),
	}
}

// listening is the core, as a source of work that passes on administrators' orders to discard.
type listening struct {
	*files.Core
	orders chan<- uint64
}

func (l listening) Defer(folder uint64, deferral *wire.Deferral) {
	if l.Core.Defer(folder, deferral); deferral.Reason == wire.Discard {
		select {
		case l.orders <- folder:
		default: // It comes again with the folder's next try, as one that fails does.
		}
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
func (d *Device) obeyDiscard(ctx context.Context, folder files.Subscription) {
	if reply, _ := d.syncer.Brake(ctx, folder.Folder, wire.BrakeRequest_ASK); reply.GetStop().GetState() != wire.Brake_DISCARDING {
		return
	}
	braked, err := d.core.DiscardBraked(ctx, folder.Name)
	if err == nil && braked.Folder != 0 {
		_, err = d.release(ctx, folder.Folder, wire.BrakeRequest_DISCARDED)
	}
	d.log.Warn("an administrator has had braked changes discarded", "folder", folder.Name, "files", braked.Files, "error", err)
}
