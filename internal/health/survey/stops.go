package survey

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"vouch/internal/health"
	"vouch/internal/meta/metaclient"
	"vouch/internal/wire"
)

// Stops asks every shard whom the brake has stopped. No stop counts as cleared while its device is connected.
func (s *Surveyor) Stops(ctx context.Context) (stops health.Stops) {
	ctx, cancel := context.WithTimeout(ctx, answerTimeout)
	defer cancel()
	shards := metaclient.Shards(s.meta.Map())
	replies := make([]*wire.Stops, len(shards))
	var asking sync.WaitGroup
	for i, shard := range shards {
		asking.Go(func() {
			replies[i], _ = s.meta.Stops(ctx, shard)
			s.nameFolders(ctx, replies[i].GetStops())
		})
	}
	asking.Wait()
	for _, reply := range replies {
		if stops.List = append(stops.List, reply.GetStops()...); reply == nil {
			stops.Missing++
		}
	}
	slices.SortStableFunc(stops.List, func(a, b *wire.Brake) int { return cmp.Compare(a.BeganNs, b.BeganNs) })
	s.describeDevices(ctx, stops.List)
	return stops
}

func (s *Surveyor) describeDevices(ctx context.Context, stops []*wire.Brake) {
	const parallel = 16
	var asking errgroup.Group
	asking.SetLimit(parallel)
	var cleared []string
	for _, stop := range stops {
		if stop.Cleared {
			cleared = append(cleared, stop.Device)
		}
		asking.Go(func() error {
			list, err := s.meta.Devices(ctx, &wire.ListRequest{Prefix: stop.Device, Limit: 1})
			stop.Revoked = slices.ContainsFunc(list.GetDevices(), func(d *wire.Device) bool { return d.Name == stop.Device && d.Revoked })
			return err
		})
	}
	connected := s.Connected(ctx, cleared)
	_ = asking.Wait() // A device is in good standing unless it is known not to be.
	for _, stop := range stops {
		stop.Cleared = stop.Cleared && connected[stop.Device] == nil
	}
}

// nameFolders takes stops in order of folder.
func (s *Surveyor) nameFolders(ctx context.Context, stops []*wire.Brake) {
	var folder *wire.Folder
	for _, stop := range stops {
		if folder.GetId() != stop.Folder {
			list, err := s.meta.Folders(ctx, &wire.ListRequest{FolderId: stop.Folder})
			if err != nil {
				return
			}
			folder = list.Folders[0]
		}
		stop.FolderName = folder.Name
	}
}
