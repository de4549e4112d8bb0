package survey

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"vouch/internal/health"
	"vouch/internal/meta/metaclient"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// Stops asks every shard whom the brake has stopped. No stop counts as cleared while its device is connected and may write there.
func (s *Surveyor) Stops(ctx context.Context) (stops health.Stops) {
	ctx, cancel := context.WithTimeout(ctx, answerTimeout)
	defer cancel()
	shards := metaclient.Shards(s.meta.Map())
	replies := make([]*wire.Stops, len(shards))
	var asking sync.WaitGroup
	for i, shard := range shards {
		asking.Go(func() {
			replies[i], _ = s.meta.Stops(ctx, shard)
			if replies[i] != nil {
				replies[i].Stops = s.nameFolders(ctx, replies[i].Stops)
			}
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
			access, err := s.meta.Access(ctx, &wire.AccessRequest{Device: stop.Device})
			writes := func(g *wire.Grant) bool {
				return g.Folder.GetId() == stop.Folder && g.Permission == wire.Permission_WRITE
			}
			stop.Revoked = access.GetDevice().GetRevoked()
			stop.ShutOut = stop.Revoked || err == nil && !slices.ContainsFunc(access.Grants, writes)
			return err
		})
	}
	connected := s.Connected(ctx, cleared)
	_ = asking.Wait() // A device is in good standing unless it is known not to be.
	for _, stop := range stops {
		stop.Cleared = stop.Cleared && (stop.ShutOut || connected[stop.Device] == nil)
	}
}

// nameFolders leaves out the stops in deleted folders, which harm nobody, and whose names may be others' by now.
func (s *Surveyor) nameFolders(ctx context.Context, stops []*wire.Brake) []*wire.Brake {
	names, deleted := map[uint64]string{}, map[uint64]bool{}
	for _, stop := range stops {
		if names[stop.Folder] == "" {
			list, err := s.meta.Folders(ctx, &wire.ListRequest{FolderId: stop.Folder})
			if err != nil {
				break
			}
			named, err := s.meta.Folder(ctx, list.Folders[0].Name)
			names[stop.Folder], deleted[stop.Folder] = list.Folders[0].Name, rpc.CodeOf(err) == rpc.NotFound || err == nil && named.Id != stop.Folder
		}
		stop.FolderName = names[stop.Folder]
	}
	return slices.DeleteFunc(stops, func(stop *wire.Brake) bool { return deleted[stop.Folder] })
}
