package gateway

import (
	"context"
	"slices"
	"sync"
	"time"

	"vouch/internal/blocks/placement"
	"vouch/internal/clock"
	"vouch/internal/wire"
)

const (
	// staleAfter is several missed heartbeats. The control group's silence
	// matters only when the lease is near its end.
	staleAfter        = 1200 * time.Millisecond
	controlStaleAfter = staleAfter + 2*wire.WatchWait
	// downAfter is when a shard's commits are refused. Any sooner, and a gateway
	// that merely lags would have their content sent to it again and again.
	downAfter = 5 * time.Second

	freshnessCheck = 200 * time.Millisecond
	starvedLag     = 50 * time.Millisecond
	// uselessChecks of total silence are more than starvation explains: the process ran between them.
	uselessChecks = 8
	peerPatience  = 250 * time.Millisecond

	// sharedWait is how long a gateway waits if more than one in mostAlone had its trouble too, since the cause is
	// then seldom in them. So only a few gateways at once can send their devices away in haste.
	sharedWait, mostAlone = 5 * time.Second, 8

	// Devices are sent away in waves, so that a brief silence costs few of them.
	firstWave    = 200
	waveInterval = 100 * time.Millisecond
	// shedInterval is how often devices that have stayed are told again.
	shedInterval = 2 * time.Second
)

// servingShard refuses at once for a shard that is down, so that requests for
// it cannot fill the slots that the other shards need.
func (s *Server) servingShard(folder uint64) (*shard, error) {
	return s.shardHeardWithin(folder, downAfter)
}

func (s *Server) shardHeardWithin(folder uint64, limit time.Duration) (*shard, error) {
	sh := s.shardOf(folder)
	if sh == nil || sh.heard.age() > limit {
		s.metrics.refused("stale_shard")
		return nil, leaderless("metadata shard %d has no leader that this gateway can reach", wire.ShardOf(folder))
	}
	return sh, nil
}

// freshness sorts the metadata groups, the control group among them.
func (s *Server) freshness() (fresh, stale []uint32) {
	sort := func(group uint32, isStale bool) {
		if isStale {
			stale = append(stale, group)
		} else {
			fresh = append(fresh, group)
		}
	}
	sort(wire.ControlGroup, s.roster.heard.age() > controlStaleAfter)
	for _, sh := range s.allShards() {
		sort(sh.id, sh.heard.age() > staleAfter)
	}
	slices.Sort(stale)
	return fresh, stale
}

// failsDevice reports whether the device should look for another gateway.
func (s *Server) failsDevice(a *access) bool {
	controlStale := s.roster.heard.age() > controlStaleAfter
	return s.draining.Load() || s.blockless.Load() || a != nil && slices.ContainsFunc(a.grants, func(grant *wire.Grant) bool {
		sh := s.shardOf(grant.Folder.Id)
		return sh != nil && sh.failed.Load() && (controlStale || sh.heard.age() > staleAfter)
	})
}

// watchFreshness sends devices away when this gateway is the one at fault. An
// election silences a shard on every gateway, and moving the fleet would only
// add its handshakes to the trouble, so the other gateways are asked first.
func (s *Server) watchFreshness() {
	var before []uint32
	var wasBlockless bool
	var spell trouble
	var useless int // Checks in a row at which it could have saved nothing.
	var shed time.Time
	for slept := time.Now(); clock.Sleep(s.life, freshnessCheck); slept = time.Now() {
		s.dismissIfRemoved()
		fresh, stale := s.freshness()
		_, lost := s.blocks.Unreached()
		servers := len(s.blocks.Layout().Servers)
		if useless++; len(fresh) > 0 && servers-len(lost) >= placement.Quorum {
			useless = 0
		}
		if time.Since(slept) > freshnessCheck+starvedLag && useless < uselessChecks {
			// The silence may be this process's own. Shedding all its devices would only sink the next gateway.
			continue
		}
		var now []uint32
		var blockless bool
		crawls := s.blocks.Crawls()
		if others := len(s.neighbours.clients()); (len(stale) > 0 || len(lost) >= placement.Quorum || crawls) && others > 0 {
			peers := s.askPeers()
			spared := countSpared(stale, lost, peers)
			now, blockless = ownFault(fresh, stale, peers), cutOffFromBlocks(lost, servers, peers)
			if crawls && len(lost) < placement.Quorum {
				brisk := countBrisk(peers)
				spared, blockless = min(spared, brisk), blockless || brisk > 0
			}
			spell = spell.after(time.Since(slept), len(now) > 0 || blockless, others-spared, others)
		} else {
			spell = trouble{}
		}
		if spell.mayPass() {
			now, blockless = nil, false
		}
		// Twice in a row, because a peer may hear of a new leader a moment sooner.
		failed := func(group uint32) bool { return slices.Contains(now, group) && slices.Contains(before, group) }
		s.blockless.Store(blockless && wasBlockless)
		wasBlockless = blockless
		mustShed := s.draining.Load() || s.blockless.Load()
		for _, sh := range s.allShards() {
			if failing := failed(sh.id) || failed(wire.ControlGroup); !sh.failed.Swap(failing) && failing {
				shed = time.Time{} // Shards fall silent a heartbeat apart, and this one's devices have not been told.
			}
			mustShed = mustShed || sh.failed.Load()
		}
		if before = now; mustShed && time.Since(shed) > shedInterval {
			s.shed(now, spell.shared)
			shed = time.Now()
		}
	}
}

// trouble is one spell in which a gateway has lost touch with some server.
type trouble struct {
	shared bool          // At some time in it, many gateways had.
	own    time.Duration // How long on end another gateway would have done better.
}

// after takes in one check, which lasts longer while peers do not answer.
func (t trouble) after(check time.Duration, ownFault bool, sharing, others int) trouble {
	if t.own += check; !ownFault {
		t.own = 0
	}
	t.shared = t.shared || (sharing-1)*mostAlone >= others
	return t
}

func (t trouble) mayPass() bool { return t.shared && t.own < sharedWait }

// countSpared counts the gateways that have none of this one's trouble.
func countSpared(stale []uint32, lost []string, peers map[string]*wire.Standing) (spared int) {
	for _, peer := range peers {
		silent := slices.ContainsFunc(stale, func(group uint32) bool { return !slices.Contains(peer.FreshGroups, group) })
		if !silent && min(len(lost), len(peer.DoubtedBlockServers)) < placement.Quorum {
			spared++
		}
	}
	return spared
}

// countBrisk counts the gateways that would do better than one whose path to the block servers crawls.
// One that has lost those servers asks less of its peers: their crawl may be long over.
func countBrisk(peers map[string]*wire.Standing) (brisk int) {
	for _, peer := range peers {
		if peer.Welcoming && !peer.Crawls && len(peer.DoubtedBlockServers) < placement.Quorum {
			brisk++
		}
	}
	return brisk
}

// ownFault returns the stale groups that another gateway hears from. If none
// answers, this one is cut off or only congested, and a congested one still
// hears from some shard.
func ownFault(fresh, stale []uint32, peers map[string]*wire.Standing) []uint32 {
	if len(peers) == 0 && !slices.ContainsFunc(fresh, func(group uint32) bool { return group != wire.ControlGroup }) {
		return stale
	}
	return slices.DeleteFunc(stale, func(group uint32) bool {
		for _, peer := range peers {
			if slices.Contains(peer.FreshGroups, group) {
				return false
			}
		}
		return true
	})
}

// cutOffFromBlocks reports whether this gateway has lost enough block servers to
// hide a saved block, and another has not. If none answers, only being unable to
// store anything counts.
func cutOffFromBlocks(lost []string, servers int, peers map[string]*wire.Standing) bool {
	for _, peer := range peers {
		if len(lost) >= placement.Quorum && len(peer.DoubtedBlockServers) < placement.Quorum {
			return true
		}
	}
	return len(peers) == 0 && len(lost) > 0 && servers-len(lost) < placement.Quorum
}

// shed sends larger waves the longer the trouble lasts, unless it is shared, and none once it is over.
func (s *Server) shed(stale []uint32, shared bool) {
	told, wave := 0, firstWave
	for _, c := range s.roster.sessions() {
		if !s.failsDevice(c.device.current()) {
			continue
		}
		c.adviseMove("")
		if told++; told == wave {
			if wave += firstWave; !shared {
				wave += told / 4
			}
			clock.Sleep(s.life, waveInterval)
		}
	}
	if told > 0 {
		s.log.Warn("sent devices to other gateways", "devices", told, "silent_groups", stale, "cut_off_from_blocks", s.blockless.Load(), "draining", s.draining.Load())
	}
}

// askPeers returns the standing of each other gateway that answers promptly, by address.
func (s *Server) askPeers() map[string]*wire.Standing {
	ctx, cancel := context.WithTimeout(s.life, peerPatience)
	defer cancel()
	var mu sync.Mutex
	var asking sync.WaitGroup
	standings := map[string]*wire.Standing{}
	for address, peer := range s.neighbours.clients() {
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
