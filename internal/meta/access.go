package meta

import (
	"context"

	"vouch/internal/identity"
	"vouch/internal/meta/control"
	"vouch/internal/meta/kv"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// accessesBytes ends a reply early, since one device's part may be megabytes.
const accessesBytes = 1 << 20

func (s *Server) access(ctx context.Context, conn *rpc.Conn, request *wire.AccessRequest) (*wire.AccessReply, error) {
	all, err := s.accesses(ctx, conn, &wire.AccessesRequest{Devices: []string{request.Device}})
	if err != nil {
		return nil, err
	} else if all.Replies[0].Device == nil {
		return nil, rpc.Errorf(rpc.NotFound, "there is no device %q", request.Device)
	}
	return all.Replies[0], nil
}

func (s *Server) accesses(ctx context.Context, conn *rpc.Conn, request *wire.AccessesRequest) (*wire.AccessesReply, error) {
	all, err := controlRead(s, func(r kv.Reader, request *wire.AccessesRequest) (*wire.AccessesReply, error) {
		if err := control.CheckOpen(r); err != nil && conn.Peer().Role == identity.Gateway {
			return nil, err
		}
		all, now := &wire.AccessesReply{}, s.now().UnixNano()
		for bytes := 0; len(all.Replies) < len(request.Devices) && bytes < accessesBytes; {
			reply, err := s.control.census.Access(r, &wire.AccessRequest{Device: request.Devices[len(all.Replies)], NowNs: now})
			if rpc.CodeOf(err) == rpc.NotFound {
				reply = &wire.AccessReply{}
			} else if err != nil {
				return nil, err
			}
			all.Replies, bytes = append(all.Replies, reply), bytes+reply.SizeVT()
		}
		return all, nil
	})(ctx, conn, request)
	for _, reply := range all.GetReplies() {
		reply.Restrictions = s.signRestrictions(reply.Restrictions)
	}
	return all, err
}
