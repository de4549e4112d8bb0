package gateway

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"vouch/internal/clock"
	"vouch/internal/wire"
)

const (
	sightingPause = 2 * time.Second
	// sightingRenewal bounds how early "last seen" is for a device whose gateway died.
	sightingRenewal = 10 * time.Minute
)

// sightings holds, for each device, the latest that the control group has yet to hear.
type sightings struct {
	mu     sync.Mutex
	untold map[string]*wire.Sighting
	// These were told since the last renewal, and before it. A reader may have asked the control group just earlier.
	told, toldBefore map[string]*wire.Sighting
}

func (s *sightings) of(devices []string) (found []*wire.Sighting) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, device := range devices {
		if seen := cmp.Or(s.untold[device], s.told[device], s.toldBefore[device]); seen != nil {
			found = append(found, seen)
		}
	}
	return found
}

func (s *Server) sight(c *session) {
	hello := c.hello.Load()
	seen := &wire.Sighting{Device: c.device.peer.Name, Build: hello.GetBuild(), TellsHeld: hello.GetTellsHeld(), TimeNs: s.cfg.Clock().UnixNano(), Authority: c.authority.Load(), Address: c.place.Address()}
	s.sightings.mu.Lock()
	defer s.sightings.mu.Unlock()
	seen.Authority = max(seen.Authority, s.sightings.untold[seen.Device].GetAuthority())
	s.sightings.untold[seen.Device] = seen
}

// reportSightings sends one batch at a time, so a crowd that reconnects costs the control group few commands.
func (s *Server) reportSightings() {
	for renewed := time.Now(); clock.Sleep(s.life, sightingPause); {
		if time.Since(renewed) > sightingRenewal {
			renewed = time.Now()
			s.sightings.mu.Lock()
			s.sightings.told, s.sightings.toldBefore = map[string]*wire.Sighting{}, s.sightings.told
			s.sightings.mu.Unlock()
			for _, c := range s.roster.sessions() {
				s.sight(c)
			}
		}
		s.sightings.mu.Lock()
		untold := slices.Collect(maps.Values(s.sightings.untold))
		s.sightings.mu.Unlock()
		for batch := range slices.Chunk(untold, wire.MaxCommitOps) {
			if !s.reportBatch(batch) {
				break
			}
		}
	}
}

func (s *Server) reportBatch(batch []*wire.Sighting) bool {
	ctx, cancel := context.WithTimeout(s.life, workTimeout)
	defer cancel()
	if s.meta.ReportSightings(ctx, &wire.Sightings{Sightings: batch}) != nil {
		return false
	}
	s.sightings.mu.Lock()
	defer s.sightings.mu.Unlock()
	for _, seen := range batch {
		if s.sightings.told[seen.Device] = seen; s.sightings.untold[seen.Device] == seen {
			delete(s.sightings.untold, seen.Device)
		}
	}
	return true
}
