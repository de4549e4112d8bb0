package blockclient

import (
	"slices"
	"time"

	"vouch/internal/blocks/placement"
	"vouch/internal/clock"
	"vouch/internal/rpc/distance"
	"vouch/internal/wire"
)

// roundTrip is zero until it has been measured, which it begins to do.
func (p *peer) roundTrip() time.Duration {
	if !p.measuring.Load() && !p.measuring.Swap(true) {
		go func() {
			defer p.measuring.Store(false)
			if conn, err := p.reach.link.Connect(p.life); err == nil {
				p.distance.Measure(conn.Context(), func() { _, _ = wire.ProbeBlocks.Do(conn.Context(), conn, &wire.ProbeRequest{}) })
			}
			clock.Sleep(p.life, time.Second)
		}()
	}
	return p.distance.RoundTrip()
}

// farAmong returns a test for the peers that are much further away than the nearest.
func farAmong(peers []*peer) func(*peer) bool {
	var nearest time.Duration
	for _, p := range peers {
		if trip := p.roundTrip(); trip != 0 && (nearest == 0 || trip < nearest) {
			nearest = trip
		}
	}
	return func(p *peer) bool { return distance.Far(p.distance.RoundTrip(), nearest) }
}

// nearQuorum has near servers stand in for far homes, if a save would otherwise wait for one.
// They hand the block over later, as for a home that is down. It uses ranked up.
func nearQuorum(ranked []*peer, zoned bool, far func(*peer) bool) []*peer {
	if len(ranked) <= placement.Copies || !slices.ContainsFunc(ranked[:placement.Copies], far) {
		return ranked
	}
	var quorum []*peer
	for _, p := range ranked {
		if far(p) || p.down() || zoned && len(quorum) > 0 && p.at.zone == quorum[0].at.zone {
			continue
		}
		if quorum = append(quorum, p); len(quorum) == placement.Quorum {
			return append(quorum, slices.DeleteFunc(ranked, func(p *peer) bool { return slices.Contains(quorum, p) })...)
		}
	}
	return ranked
}
