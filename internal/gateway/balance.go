package gateway

import (
	"math/rand/v2"
	"time"

	"vouch/internal/clock"
	"vouch/internal/wire"
)

const (
	balanceInterval = 2 * time.Second
	// A gateway sheds only when it is this far above the mean, since each move is a handshake.
	balanceSlack   = 20
	balancePercent = 10
	mostMoves      = 100 // In one interval.
)

// balance fills a new or restarted gateway, which devices would never try by themselves.
func (s *Server) balance() {
	for clock.Sleep(s.life, balanceInterval) {
		if s.load.devices.Load() <= balanceSlack {
			continue
		}
		loads := map[string]int{}
		for address, standing := range s.askPeers() {
			if standing.Welcoming {
				loads[address] = int(standing.Devices)
			}
		}
		sessions := s.roster.sessions()
		rand.Shuffle(len(sessions), func(i, j int) { sessions[i], sessions[j] = sessions[j], sessions[i] })
		for i, address := range planMoves(len(sessions), loads) {
			sessions[i].adviseMove(address)
		}
	}
}

// planMoves returns where to send devices from a gateway that has own of them.
// Each gateway fills only its share of a gap, because all are deciding at once.
func planMoves(own int, others map[string]int) (moves []string) {
	total := own
	for _, devices := range others {
		total += devices
	}
	mean := total / (len(others) + 1)
	for address, devices := range others {
		if gap := mean - devices; gap > balanceSlack+mean*balancePercent/100 {
			for range min(gap/len(others), mostMoves-len(moves), own-mean-len(moves)) {
				moves = append(moves, address)
			}
		}
	}
	return moves
}

func (s *Server) standing() *wire.Standing {
	fresh, stale := s.freshness()
	doubted, _ := s.blocks.Unreached()
	return &wire.Standing{
		FreshGroups: fresh, DoubtedBlockServers: doubted, Devices: uint32(s.load.devices.Load()),
		Welcoming: len(stale) == 0 && !s.draining.Load() && !s.blockless.Load(),
	}
}
