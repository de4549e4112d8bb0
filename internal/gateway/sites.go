package gateway

import (
	"context"

	"vouch/internal/gateway/cache"
	"vouch/internal/gateway/regrant"
	"vouch/internal/gateway/tracker"
	"vouch/internal/identity"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

func (s *Server) newTracker() *tracker.Tracker {
	return tracker.New(tracker.Config{
		Name: s.cfg.Name, Dialer: s.cfg.Dialer, Map: s.meta.Map, Access: s.meta.Access,
		Members: func(folder uint64) (listening []*wire.Source) {
			for _, c := range s.members(folder) {
				if source := c.place.Source(); source.GetAddress() != "" {
					listening = append(listening, source)
				}
			}
			return listening
		},
		Homes: func(folder uint64) (names []string) {
			for _, conn := range s.relay.listenersOf(folder) {
				names = append(names, conn.Peer().Name)
			}
			return names
		},
	})
}

func (s *Server) registerSiteCalls(mux *rpc.Mux) {
	s.tracker.Register(mux)
	wire.GatewaySources.Handle(mux, serveFolder(s, wire.Permission_READ, func(ctx context.Context, c *session, request *wire.SourcesRequest) (*wire.Sources, error) {
		return s.tracker.Sources(ctx, c.place.Source(), request)
	}))
	wire.GatewaySeek.Handle(mux, serveFolder(s, wire.Permission_READ, func(ctx context.Context, c *session, request *wire.SeekRequest) (*wire.Sources, error) {
		return s.tracker.Seek(ctx, c.place.Source(), request)
	}))
	wire.GatewayMember.Handle(mux, serveFolder(s, wire.Permission_READ, func(ctx context.Context, _ *session, request *wire.MemberRequest) (*wire.MemberReply, error) {
		return s.checkMember(ctx, request)
	}))
	wire.GatewayCacheMember.Handle(mux, func(ctx context.Context, _ *rpc.Conn, request *wire.MemberRequest) (*wire.MemberReply, error) {
		return s.checkMember(ctx, request)
	})
	wire.GatewayFillCache.Handle(mux, s.fillCache)
	wire.GatewayTellTraffic.Handle(mux, serve(s, func(_ context.Context, c *session, traffic *wire.SiteTraffic) (*wire.Empty, error) {
		for source, faults := range traffic.Faults {
			if faults.GetWrong() > 0 {
				s.log.Warn("a device says that a source sent it wrong bytes", "device", c.device.peer.Name, "source", source)
			}
		}
		s.tracker.Count(c.place.Source().GetSite(), traffic)
		return &wire.Empty{}, nil
	}))
	wire.GatewaySitesTraffic.Handle(mux, func(context.Context, *rpc.Conn, *wire.Empty) (*wire.SitesTraffic, error) {
		connected := map[string]uint32{}
		for _, c := range s.roster.sessions() {
			if !c.hello.Load().Extra {
				connected[c.place.Source().GetSite()]++
			}
		}
		return s.tracker.Traffic(connected), nil
	})
}

// inCrowd reports a device in a site, of a folder so large that many there want the same blocks.
func (c *session) inCrowd(folder uint64) bool {
	const crowd = 32
	return c.place.Source().GetAddress() != "" && c.device.access.Load().members(folder) >= crowd
}

// notFromSite leaves out the inline blocks, which are in order of size, that a crowd had better pass round.
func (c *session) notFromSite(folder uint64, inline []*wire.Block) []*wire.Block {
	for len(inline) > 0 && len(inline[len(inline)-1].Data) > wire.MaxSmallBytes && c.inCrowd(folder) {
		inline = inline[:len(inline)-1]
	}
	return inline
}

// checkMember lends a source what is left of the gateway's lease. That is read first, so the access is no older.
func (s *Server) checkMember(ctx context.Context, request *wire.MemberRequest) (*wire.MemberReply, error) {
	left := lease - s.roster.confirmed.age()
	if left <= 0 {
		return nil, errNoLease
	}
	reply, err := s.tracker.Access(ctx, request.GetDevice())
	if err != nil {
		return nil, err
	}
	a := judge(identity.Peer{Role: identity.Device, Name: request.Device, Key: request.Key}, reply, 0)
	a.regrants = new(regrant.State)
	return &wire.MemberReply{ValidNs: int64(left)}, a.check(request.Folder, wire.Permission_READ)
}

// fillCache gives an office cache a block that a member has asked it for.
func (s *Server) fillCache(ctx context.Context, conn *rpc.Conn, request *wire.CacheRequest) (*wire.Block, error) {
	if len(request.Hash) != wire.HashSize {
		return nil, errHashSize
	} else if _, err := s.checkMember(ctx, request.Member); err != nil {
		return nil, err
	}
	block, err := s.fetch(ctx, cache.Key{Folder: request.Member.Folder, Hash: wire.Hash(request.Hash)}, int(min(request.Size, wire.BlockSize)))
	block = s.cache.Parts.Cut(block, request.Part)
	s.tracker.Count(s.meta.Map().Server(conn.Peer().Name).GetSite(), &wire.SiteTraffic{FromServers: uint64(len(block.GetData()))})
	return block, err
}
