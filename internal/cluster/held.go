package cluster

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"vouch/internal/clock"
	"vouch/internal/health"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

const obeyPause = 200 * time.Millisecond

// DecideHeld gives an order about held files, and succeeds only once it has been carried out.
func (a *Admin) DecideHeld(ctx context.Context, order *wire.AcceptOrder) (failures error) {
	before, err := a.historiesFromNow(ctx, order.Files)
	if err != nil {
		return err
	} else if err := a.Meta.Accept(ctx, order); err != nil {
		return err
	}
	left, err := a.awaitObeyed(ctx, order)
	if err != nil {
		return fmt.Errorf("the order stands, but %s is not known to have carried it out: %w", order.Device, err)
	}
	for i, file := range order.Files {
		if at := slices.IndexFunc(left, samePath(file)); at >= 0 {
			failures = errors.Join(failures, fmt.Errorf("%q is still held: %q", file.Path, health.DescribeHeld(left[at]).Summary()))
		} else if !file.Quarantine {
			failures = errors.Join(failures, a.checkArrived(ctx, order.Device, file, before[i]))
		}
	}
	return failures
}

func samePath(as *wire.HeldFile) func(*wire.HeldFile) bool {
	return func(f *wire.HeldFile) bool { return bytes.Equal(f.Path, as.Path) }
}

// historiesFromNow returns, for each file that is to be accepted, a request that will find its revision.
func (a *Admin) historiesFromNow(ctx context.Context, files []*wire.HeldFile) ([]*wire.HistoryRequest, error) {
	requests, heads := make([]*wire.HistoryRequest, len(files)), map[string]*wire.HistoryRequest{}
	for i, file := range files {
		name, within, _ := bytes.Cut(file.Path, []byte("/"))
		if file.Quarantine {
			continue
		} else if heads[string(name)] == nil {
			folder, err := a.Meta.Folder(ctx, string(name))
			if err != nil {
				return nil, err
			}
			head, err := a.Head(ctx, folder)
			if err != nil {
				return nil, err
			}
			heads[string(name)] = &wire.HistoryRequest{Folder: folder.Id, AfterSeq: head, WithConflictCopies: true}
		}
		requests[i] = heads[string(name)].CloneVT()
		if requests[i].Path = within; file.Order != 0 { // It may have arrived already.
			requests[i].AfterSeq = 0
		}
	}
	return requests, nil
}

// awaitObeyed returns what the device then holds. Only one that is away from the start is not waited for, since another may be changing gateways.
func (a *Admin) awaitObeyed(ctx context.Context, order *wire.AcceptOrder) ([]*wire.HeldFile, error) {
	away := a.Survey.Connected(ctx, []string{order.Device})[order.Device] == nil
	for clock.Sleep(ctx, obeyPause) {
		list, err := a.Meta.Held(ctx, order.Device)
		if !slices.ContainsFunc(list.GetFiles(), func(f *wire.HeldFile) bool { return f.Order != 0 && slices.ContainsFunc(order.Files, samePath(f)) }) {
			return list.GetFiles(), err
		} else if away {
			return nil, errors.New("it is not connected, and obeys when it returns")
		}
	}
	return nil, ctx.Err()
}

// checkArrived asks the folder, since a file also leaves the list when it is written to, discarded or deleted.
func (a *Admin) checkArrived(ctx context.Context, device string, file *wire.HeldFile, since *wire.HistoryRequest) error {
	arrived := false
	err := a.eachRevision(ctx, since, func(r *wire.Revision, _ []byte) {
		arrived = arrived || r.Device == device && !r.Deleted && r.Content.GetSize() == file.Size
	})
	if arrived || err != nil && rpc.CodeOf(err) != rpc.NotFound {
		return err
	}
	return fmt.Errorf("%q is no longer held, but the servers have no new revision of it: it was changed or discarded on %s first", file.Path, device)
}
