package meta

import (
	"context"
	"slices"
	"time"

	"vouch/internal/brake"
	"vouch/internal/meta/folder"
	"vouch/internal/meta/formats"
	"vouch/internal/meta/kv"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

const (
	mendedInterval = 10 * time.Minute
	// mendedLife leaves time for the rest of an episode's harm to arrive, from a device that has gone offline.
	mendedLife = 7 * 24 * time.Hour
)

func (s *Server) registerBrakeCalls(mux *rpc.Mux) {
	wire.MetaBrake.Handle(mux, s.decideBrake)
	wire.MetaStops.Handle(mux, shardRead(s, s.stops))
}

func (s *Server) decideBrake(ctx context.Context, conn *rpc.Conn, request *wire.BrakeRequest) (*wire.BrakeReply, error) {
	reply, err := folderRead(s, folder.Brake)(ctx, conn, request)
	shard, setting := wire.ShardOf(request.Folder), request.Verb == wire.BrakeRequest_SET_THRESHOLD
	decides := request.Verb != wire.BrakeRequest_ASK && reply.GetStop() != nil
	erases := (request.Forget || request.Verb == wire.BrakeRequest_CLEAR || len(request.Withdrawn) > 0 || request.VoidTicket || reply.GetDamage() != nil) && s.commandFormat(shard) >= formats.Damage
	switch {
	case err != nil, !setting && !decides && !erases:
		return reply, err
	case len(request.Withdrawn) > wire.MaxWithdrawn*wire.IDSize:
		return nil, rpc.Errorf(rpc.Invalid, "at most %d ops can be withdrawn at once", wire.MaxWithdrawn)
	case request.Threshold > brake.MaxThreshold:
		return nil, rpc.Errorf(rpc.Invalid, "a threshold of %d is over the limit of %d", request.Threshold, brake.MaxThreshold)
	case s.commandFormat(shard) < formats.Brake:
		return nil, rpc.Errorf(rpc.Invalid, "the brake needs every metadata server upgraded and running")
	}
	result, err := s.command(ctx, shard, &wire.ShardCommand{Brake: request, TimeNs: s.now().UnixNano()})
	if err != nil {
		return nil, err
	}
	if reply = result.Brake.CloneVT(); len(reply.Damage) > 0 {
		reply.Damage, err = readShard(ctx, s, shard, func(r kv.Reader) ([]*wire.Brake, error) { return s.weigh(r, shard, reply.Damage) })
		reply.Damage = slices.DeleteFunc(reply.Damage, folder.Mended)
	}
	return reply, err
}

func (s *Server) weigh(r kv.Reader, shard uint32, brakes []*wire.Brake) ([]*wire.Brake, error) {
	m := s.shard(shard)
	if m == nil {
		return nil, rpc.Errorf(rpc.Unavailable, "shard %d has left this server", shard)
	}
	return m.recent.harms.Weigh(r, brakes)
}

// stops leaves out damage that no longer stands, however it was undone.
func (s *Server) stops(r kv.Reader, request *wire.StopsRequest) (*wire.Stops, error) {
	list, err := folder.Stops(r, request)
	if err != nil || len(request.Devices) > 0 {
		return list, err
	}
	weighed, err := s.weigh(r, request.Shard, list.Stops)
	return &wire.Stops{Stops: slices.DeleteFunc(weighed, folder.Mended)}, err
}

// forgetMended erases the records of such damage, so that they are not weighed for ever. What fails is found again in the next round.
func (s *Server) forgetMended(ctx context.Context) {
	for _, m := range s.ledShards() {
		weighed, _ := readShard(ctx, s, m.id, func(r kv.Reader) ([]*wire.Brake, error) {
			list, err := folder.Stops(r, nil)
			if err != nil {
				return nil, err
			}
			m.recent.harms.KeepOnly(list.Stops)
			return m.recent.harms.Weigh(r, list.Stops)
		})
		for _, b := range weighed {
			if now := s.now().UnixNano(); folder.Mended(b) && time.Duration(now-b.LastNs) > mendedLife {
				_, _ = s.command(ctx, m.id, &wire.ShardCommand{TimeNs: now, Brake: &wire.BrakeRequest{Folder: b.Folder, Device: b.Device, Verb: wire.BrakeRequest_CLEAR, StopNs: b.LastNs}})
			}
		}
	}
}
