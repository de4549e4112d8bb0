package gateway

import (
	"context"

	"vouch/internal/gateway/holdings"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// inBackground passes a read to the folder's shard, behind live saves.
func inBackground[Request, Reply any, P interface {
	*Request
	GetFolder() uint64
}](s *Server, read func(context.Context, *Request) (*Reply, error)) handler[Request, Reply] {
	return func(ctx context.Context, _ *session, request *Request) (*Reply, error) {
		if _, err := s.shardHeardWithin(P(request).GetFolder(), staleAfter); err != nil {
			return nil, err
		}
		done, err := s.yield(ctx)
		if err != nil {
			return nil, err
		}
		defer done()
		return read(ctx, request)
	}
}

// snapshot takes turns with the connection's other pages.
func (s *Server) snapshot(ctx context.Context, c *session, request *wire.SnapshotRequest) (*wire.SnapshotReply, error) {
	patience, cancel := context.WithTimeout(ctx, longestWait)
	defer cancel()
	done, err := c.awaitPageRoom(patience)
	if err != nil {
		return nil, overloaded(busyRetry, "the device is still receiving the pages of its other folders")
	}
	defer done()
	return inBackground(s, s.meta.Snapshot)(ctx, c, request)
}

// heads goes to the leaders, since `vouch wait` must not trust a cache.
func (s *Server) heads(ctx context.Context, c *session, request *wire.HeadsRequest) (*wire.HeadsReply, error) {
	// A device whose commit is late asks about no folder, to see whether it should move.
	if len(request.Folders) == 0 && s.load.commitDelay() > shortRetry {
		return nil, overloaded(busyRetry, "the gateway is working through a line of commits")
	}
	for _, folder := range request.Folders {
		if err := s.permits(c.device, folder, wire.Permission_READ); err != nil {
			return nil, err
		}
	}
	if len(request.Blocks) == 0 {
		return s.meta.Heads(ctx, request)
	} else if len(request.Folders) != 1 || len(request.Blocks)%wire.HashSize != 0 {
		return nil, rpc.Errorf(rpc.Invalid, "want whole hashes of one folder's blocks")
	}
	lacking, err := holdings.Lacking(ctx, s.blocks, s.load.rereads, request)
	if err != nil {
		return nil, err
	}
	reply, err := s.meta.Heads(ctx, &wire.HeadsRequest{Folders: request.Folders})
	if err == nil {
		reply.Lacking = wire.JoinHashes(lacking)
	}
	return reply, err
}

func (s *Server) report(ctx context.Context, c *session, report *wire.IncidentReport) (*wire.Empty, error) {
	if len(report.Incidents) > wire.MaxCommitOps {
		return nil, rpc.Errorf(rpc.Invalid, "%d incidents are over the limit of %d in a report", len(report.Incidents), wire.MaxCommitOps)
	}
	for _, incident := range report.Incidents {
		incident.Device = c.device.peer.Name
	}
	done, err := s.yield(ctx)
	if err != nil {
		return nil, err
	}
	defer done()
	return &wire.Empty{}, s.meta.ReportIncidents(ctx, report)
}

// certificate enrols or renews. The control group decides, from the key that the handshake proved.
