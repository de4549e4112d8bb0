// Package sightings tells the control group when devices were connected to a gateway.
package sightings

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"vouch/internal/clock"
	"vouch/internal/meta/metaclient"
	"vouch/internal/wire"
)

const (
	sightingPause = 2 * time.Second
	reportTimeout = 30 * time.Second
	// sightingRenewal bounds how early "last seen" is for a device whose gateway died.
	sightingRenewal = 10 * time.Minute
)

// Log holds, for each device, the latest that the control group has yet to hear.
type Log struct {
	mu     sync.Mutex
	untold map[string]*wire.Sighting
	// These were told since the last renewal, and before it. A reader may have asked the control group just earlier.
	told, toldBefore map[string]*wire.Sighting
}

// New returns an empty one.
func New() *Log { return &Log{untold: map[string]*wire.Sighting{}, told: map[string]*wire.Sighting{}} }

// Of returns the recent ones of some devices.
func (s *Log) Of(devices []string) (found []*wire.Sighting) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, device := range devices {
		if seen := cmp.Or(s.untold[device], s.told[device], s.toldBefore[device]); seen != nil {
			found = append(found, seen)
		}
	}
	return found
}

// Note replaces the device's last.
func (s *Log) Note(seen *wire.Sighting) {
	s.mu.Lock()
	defer s.mu.Unlock()
	seen.Authority = max(seen.Authority, s.untold[seen.Device].GetAuthority())
	s.untold[seen.Device] = seen
}

// Report sends one batch at a time, so a crowd that reconnects costs the control group few commands.
// Now and then it calls renew, which is to Note all that are connected. It runs until ctx ends.
func (s *Log) Report(ctx context.Context, meta *metaclient.Client, renew func()) {
	for renewed := time.Now(); clock.Sleep(ctx, sightingPause); {
		if time.Since(renewed) > sightingRenewal {
			renewed = time.Now()
			s.mu.Lock()
			s.told, s.toldBefore = map[string]*wire.Sighting{}, s.told
			s.mu.Unlock()
			renew()
		}
		s.mu.Lock()
		untold := slices.Collect(maps.Values(s.untold))
		s.mu.Unlock()
		for batch := range slices.Chunk(untold, wire.MaxCommitOps) {
			if !s.reportBatch(ctx, meta, batch) {
				break
			}
		}
	}
}

func (s *Log) reportBatch(ctx context.Context, meta *metaclient.Client, batch []*wire.Sighting) bool {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	if meta.ReportSightings(ctx, &wire.Sightings{Sightings: batch}) != nil {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, seen := range batch {
		if s.told[seen.Device] = seen; s.untold[seen.Device] == seen {
			delete(s.untold, seen.Device)
		}
	}
	return true
}
