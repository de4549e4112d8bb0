package gateway

import (
	"context"
	"slices"
	"sync"
	"time"

	"vouch/internal/wire"
)

const (
	// staleAfter is several missed heartbeats, or two missed watches.
	staleAfter     = 1200 * time.Millisecond
	freshnessCheck = 200 * time.Millisecond
	starvedLag     = 50 * time.Millisecond
	peerPatience   = 250 * time.Millisecond
	// shedInterval is how often devices that have stayed are told again to move.
	shedInterval = 3 * time.Second
)

// servingShard refuses at once for a silent shard, so that requests for it
// cannot fill the slots that the other shards need.
func (s *Server) servingShard(folder uint64) (*shard, error) {
	sh := s.shardOf(folder)
	if sh == nil || sh.heard.age() > staleAfter {
		s.metrics.refused("stale_shard")
		return nil, overloaded(retryPause, "metadata shard %d has no leader that this gateway can reach", wire.ShardOf(folder))
	}
	return sh, nil
}

// freshness sorts the metadata groups, the control group among them.
func (s *Server) freshness() (fresh, stale []uint32) {
	sort := func(group uint32, heard *instant) {
		if heard.age() > staleAfter {
			stale = append(stale, group)
		} else {
			fresh = append(fresh, group)
		}
	}
	sort(wire.ControlGroup, &s.roster.confirmed)
	for _, sh := range s.allShards() {
		sort(sh.id, &sh.heard)
	}
	slices.Sort(stale)
	return fresh, stale
}

// failsDevice reports whether the device should look for another gateway.
func (s *Server) failsDevice(a *access) bool {
	return a != nil && slices.ContainsFunc(a.grants, func(grant *wire.Grant) bool {
		sh := s.shardOf(grant.Folder.Id)
		return sh != nil && sh.failed.Load()
	})
}

// watchFreshness sends devices away when this gateway is the one at fault. An
// election silences a shard on every gateway, and moving the fleet would only
// add its handshakes to the trouble, so the other gateways are asked first.
func (s *Server) watchFreshness() {
	var before []uint32
	var shed time.Time
	for slept := time.Now(); pause(s.life, freshnessCheck); slept = time.Now() {
		if time.Since(slept) > freshnessCheck+starvedLag {
			// The silence may be this process's own. Shedding all its devices would only sink the next gateway.
			continue
		}
		_, stale := s.freshness()
		now := s.freshElsewhere(stale)
		// Twice in a row, because a peer may hear of a new leader a moment sooner.
		failed := func(group uint32) bool { return slices.Contains(now, group) && slices.Contains(before, group) }
		anyFailed := false
		for _, sh := range s.allShards() {
			sh.failed.Store(failed(sh.id) || failed(wire.ControlGroup))
			anyFailed = anyFailed || sh.failed.Load()
		}
		before = now
		if anyFailed && time.Since(shed) > shedInterval {
			shed = time.Now()
			s.shed(now)
		}
	}
}

func (s *Server) shed(stale []uint32) {
	s.log.Warn("out of touch with metadata groups; sending devices to other gateways", "groups", stale)
	for _, c := range s.roster.sessions() {
		if s.failsDevice(c.device.current()) {
			c.welcome()
		}
	}
}

// freshElsewhere returns those stale groups that another gateway hears from.
// If no other answers, this one is probably cut off, and it returns them all.
func (s *Server) freshElsewhere(stale []uint32) []uint32 {
	if len(stale) == 0 || len(s.relay.peerClients()) == 0 {
		return nil
	}
	standings := s.askPeers()
	var fresh []uint32
	for _, standing := range standings {
		fresh = append(fresh, standing.FreshGroups...)
	}
	return slices.DeleteFunc(stale, func(group uint32) bool { return len(standings) > 0 && !slices.Contains(fresh, group) })
}

// askPeers returns the standing of each other gateway that answers promptly, by address.
func (s *Server) askPeers() map[string]*wire.Standing {
	ctx, cancel := context.WithTimeout(s.life, peerPatience)
	defer cancel()
	var mu sync.Mutex
	var asking sync.WaitGroup
	standings := map[string]*wire.Standing{}
	for address, peer := range s.relay.peerClients() {
		asking.Go(func() {
			if standing, err := wire.GatewayStanding.Do(ctx, peer, &wire.Empty{}); err == nil {
				mu.Lock()
				defer mu.Unlock()
				standings[address] = standing
			}
		})
	}
	asking.Wait()
	return standings
}
