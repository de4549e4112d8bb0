package cluster

import (
	"context"
	"slices"

	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// ClearAlarms says that devices' damage, mass changes and stops so far have been dealt with.
func (a *Admin) ClearAlarms(ctx context.Context, devices []string) error {
	if _, err := a.Meta.FetchMap(ctx); err != nil {
		return err
	}
	stops := slices.DeleteFunc(a.Survey.Stops(ctx).List, func(b *wire.Brake) bool { return !slices.Contains(devices, b.Device) })
	return a.ClearShown(ctx, nil, devices, stops)
}

// ClearShown is ClearAlarms for just the stops that someone has seen. Their devices stay stopped.
// A change with the same id, unless that is empty, is made only once.
func (a *Admin) ClearShown(ctx context.Context, id []byte, devices []string, stops []*wire.Brake) error {
	if err := a.needsUpgrade(ctx, "alarms cannot be cleared"); err != nil {
		return err
	}
	if err := a.Change(ctx, &wire.Change{Id: id, ClearDevices: devices}); err != nil {
		return err
	}
	for _, stop := range stops {
		if _, err := a.Meta.Brake(ctx, &wire.BrakeRequest{Folder: stop.Folder, Device: stop.Device, Verb: wire.BrakeRequest_CLEAR, StopNs: stop.LastNs}); err != nil {
			return err
		}
	}
	return nil
}

// needsUpgrade refuses a change that an older leader would accept, and do nothing about.
func (a *Admin) needsUpgrade(ctx context.Context, refusal string) error {
	fleet, err := a.Meta.Overview(ctx)
	if err == nil && !fleet.Alarms.GetStored() {
		return rpc.Errorf(rpc.Invalid, "%s until every metadata server is upgraded and running", refusal)
	}
	return err
}
