package cluster

import (
	"context"
	"errors"
	"slices"

	"vouch/internal/brake"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// ClearAlarms says that devices' damage, mass changes and stops so far have been dealt with.
func (a *Admin) ClearAlarms(ctx context.Context, devices []string) error {
	if _, err := a.Meta.FetchMap(ctx); err != nil {
		return err
	}
	stops := slices.DeleteFunc(a.Survey.Stops(ctx).List, func(b *wire.Brake) bool { return !slices.Contains(devices, b.Device) })
	if err := a.ClearShown(ctx, nil, devices, stops); err != nil {
		return err
	}
	return a.GiveUpHeld(ctx, devices)
}

// GiveUpHeld ends the alarm about the held files of devices that have gone. It fails for one that is connected.
func (a *Admin) GiveUpHeld(ctx context.Context, devices []string) (left error) {
	connected := a.Survey.Connected(ctx, devices)
	for _, device := range devices {
		list, err := a.Meta.Held(ctx, device)
		switch {
		case rpc.CodeOf(err) == rpc.NotFound: // A server's name may stand in an alarm too.
			continue
		case list.GetCount() == 0:
		case connected[device] != nil:
			err = rpc.Errorf(rpc.Invalid, "%s is connected and still holds files, so that alarm stays: accept or quarantine them", device)
		default:
			err = a.Meta.Accept(ctx, &wire.AcceptOrder{Device: device, GiveUp: true})
		}
		left = errors.Join(left, err)
	}
	return left
}

// ClearShown is ClearAlarms for just the stops that someone has seen. Their devices stay stopped,
// so it fails for one that is connected, once the other alarms have ended.
// A change with the same id, unless that is empty, is made only once.
func (a *Admin) ClearShown(ctx context.Context, id []byte, devices []string, stops []*wire.Brake) error {
	if err := a.Change(ctx, &wire.Change{Id: id, ClearDevices: devices}); err != nil {
		return err
	}
	var left error
	connected := a.Survey.Connected(ctx, devices)
	for _, stop := range stops {
		if brake.Stopped(stop) && !stop.ShutOut && connected[stop.Device] != nil {
			left = errors.Join(left, rpc.Errorf(rpc.Invalid, "%s is connected and still stopped, so that alarm stays: approve or discard its changes", stop.Device))
		} else if _, err := a.Meta.Brake(ctx, &wire.BrakeRequest{Folder: stop.Folder, Device: stop.Device, Verb: wire.BrakeRequest_CLEAR, StopNs: stop.LastNs}); err != nil {
			return err
		}
	}
	return left
}
