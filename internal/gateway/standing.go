package gateway

import (
	"vouch/internal/gateway/standing"
	"vouch/internal/wire"
)

type neighbours struct{ standing.Neighbours }

func (n *neighbours) allReadJoins() bool { return n.All((*wire.Standing).GetReadsJoins) }

func (s *Server) standing() *wire.Standing {
	fresh, stale := s.freshness()
	doubted, _ := s.blocks.Unreached()
	return &wire.Standing{
		FreshGroups: fresh, DoubtedBlockServers: doubted, Devices: uint32(s.load.devices.Load()), LagNs: s.load.lag.Load(),
		Welcoming: len(stale) == 0 && !s.draining.Load() && !s.blockless.Load(), PlansHomes: true, ReadsJoins: true, Crawls: s.blocks.Crawls(),
	}
}
