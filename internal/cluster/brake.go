package cluster

import (
	"context"
	"fmt"
	"slices"
	"time"

	"vouch/internal/brake"
	"vouch/internal/meta/metaclient"
	"vouch/internal/rewind"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// StopsOf returns a device's stops, in the named folders or else in all. It fails if there is none.
func (a *Admin) StopsOf(ctx context.Context, device string, folders []string) ([]*wire.Brake, error) {
	access, err := a.Meta.Access(ctx, &wire.AccessRequest{Device: device})
	if err != nil {
		return nil, err
	}
	var stops []*wire.Brake
	for _, name := range slices.Compact(slices.Sorted(slices.Values(folders))) {
		folder, err := a.Meta.Folder(ctx, name)
		if err != nil {
			return nil, err
		}
		reply, err := a.Meta.Brake(ctx, &wire.BrakeRequest{Folder: folder.Id, Device: device})
		if err != nil {
			return nil, err
		} else if reply.Stop == nil {
			return nil, rpc.Errorf(rpc.NotFound, "the brake has not stopped %s in %q", device, name)
		}
		reply.Stop.FolderName, reply.Stop.Revoked, stops = name, access.Device.Revoked, append(stops, reply.Stop)
	}
	if len(folders) > 0 {
		return stops, nil
	}
	if _, err := a.Meta.FetchMap(ctx); err != nil {
		return nil, err
	}
	all := a.Survey.Stops(ctx)
	if stops = slices.DeleteFunc(all.Of(device), func(b *wire.Brake) bool { return !brake.Stopped(b) }); all.Missing > 0 {
		return nil, fmt.Errorf("%d shards did not answer: name the folders", all.Missing)
	} else if len(stops) == 0 {
		return nil, rpc.Errorf(rpc.NotFound, "the brake has not stopped %s", device)
	}
	return stops, nil
}

// Approve has a stopped device send its work.
func (a *Admin) Approve(ctx context.Context, stop *wire.Brake) error {
	if stop.Revoked {
		return rpc.Errorf(rpc.Invalid, "%s is revoked, so it can send nothing. Rewind what got through, or clear the alarm", stop.Device)
	}
	return a.decide(ctx, stop, wire.BrakeRequest_APPROVE, "approve")
}

// Discard has a stopped device put its work in quarantine, now or when it next connects.
// It returns the harm in its other folders that is not undone.
func (a *Admin) Discard(ctx context.Context, stop *wire.Brake) (elsewhere []*wire.Brake, _ error) {
	if err := a.decide(ctx, stop, wire.BrakeRequest_DISCARD, "discard"); err != nil {
		return nil, err
	}
	folders, err := a.harmedBy(ctx, stop.Device)
	if err == nil {
		elsewhere, err = a.Meta.Implicate(ctx, stop, folders)
	}
	if err != nil {
		err = fmt.Errorf("the order stands, but what got through in other folders is not known: %w", err)
	}
	return elsewhere, err
}

// harmedBy returns the folders in which a device has a count, whether or not it is still a member.
func (a *Admin) harmedBy(ctx context.Context, device string) (folders []*wire.Folder, _ error) {
	for _, shard := range metaclient.Shards(a.Meta.Map()) {
		list, err := a.Meta.Stops(ctx, shard, device)
		if err != nil {
			return nil, err
		}
		for _, b := range list.Stops {
			named, err := a.Meta.Folders(ctx, &wire.ListRequest{FolderId: b.Folder})
			if err != nil && rpc.CodeOf(err) != rpc.NotFound {
				return nil, err
			}
			folders = append(folders, named.GetFolders()...)
		}
	}
	return folders, nil
}

func (a *Admin) decide(ctx context.Context, stop *wire.Brake, verb wire.BrakeRequest_Verb, word string) error {
	return a.auditedAbout(ctx, stop.Device, fmt.Sprintf("%s the braked changes of %s in %q", word, stop.Device, stop.FolderName), func() (string, error) {
		_, err := a.Meta.Brake(ctx, &wire.BrakeRequest{Folder: stop.Folder, Device: stop.Device, Verb: verb, StopNs: stop.LastNs})
		return "", err
	})
}

// Undo rewinds what a stopped device has done in the folder since its harm began.
func (a *Admin) Undo(ctx context.Context, stop *wire.Brake) (report rewind.Report, left rewind.Plan, _ error) {
	request := &wire.RewindRequest{Folder: stop.Folder, ToTimeNs: stop.BeganNs - 1, Device: stop.Device}
	plan, err := a.PlanRewind(ctx, request)
	if err != nil {
		return report, nil, err
	}
	about := fmt.Sprintf("to %s UTC, undoing only %s", time.Unix(0, stop.BeganNs-1).UTC().Format(time.DateTime+".999"), stop.Device)
	report, err = a.Rewind(ctx, &wire.Folder{Id: stop.Folder, Name: stop.FolderName}, request, plan, about)
	return report, plan.Left, err
}

// SetThreshold says how many files a device may destroy in a folder. Zero is the default.
func (a *Admin) SetThreshold(ctx context.Context, folder *wire.Folder, threshold uint32) error {
	return a.audited(ctx, fmt.Sprintf("set the brake's threshold in %q to %d", folder.Name, brake.Threshold(threshold)), func() (string, error) {
		_, err := a.Meta.Brake(ctx, &wire.BrakeRequest{Folder: folder.Id, Verb: wire.BrakeRequest_SET_THRESHOLD, Threshold: threshold})
		return "", err
	})
}

// forgetBrakes ends the stops and the counts of some revoked devices.
func (a *Admin) forgetBrakes(ctx context.Context, revoked []string) error {
	for _, shard := range metaclient.Shards(a.Meta.Map()) {
		list, err := a.Meta.Stops(ctx, shard, revoked...)
		if err != nil {
			return err
		}
		for _, b := range list.Stops {
			if _, err := a.Meta.Brake(ctx, &wire.BrakeRequest{Folder: b.Folder, Device: b.Device, Verb: wire.BrakeRequest_DISCARDED, Forget: true}); err != nil {
				return err
			}
		}
	}
	return nil
}

// revokedAmong reads each page from the next name that it needs, so a few names cost a few devices.
func (a *Admin) revokedAmong(ctx context.Context, names []string) (revoked []string, _ error) {
	for names = slices.Sorted(slices.Values(names)); len(names) > 0; {
		list, err := a.Meta.Devices(ctx, &wire.ListRequest{Page: []byte(names[0]), Limit: uint32(len(names))})
		if err != nil {
			return nil, err
		}
		for _, device := range list.Devices {
			if _, named := slices.BinarySearch(names, device.Name); named && device.Revoked {
				revoked = append(revoked, device.Name)
			}
		}
		if len(list.NextPage) == 0 {
			break
		}
		read, _ := slices.BinarySearch(names, string(list.NextPage))
		names = names[read:]
	}
	return revoked, nil
}

// Freeze stops devices' commits in every folder, or lets them go on.
func (a *Admin) Freeze(ctx context.Context, devices []string, frozen bool) error {
	if frozen {
		return a.Change(ctx, &wire.Change{FreezeDevices: devices})
	}
	return a.Change(ctx, &wire.Change{ThawDevices: devices})
}
