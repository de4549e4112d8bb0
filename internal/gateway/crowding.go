package gateway

import (
	"slices"
	"sync"
	"time"
)

// A folder whose commit has taken heavyWait is one of those that a crowded gateway has too much of.
const heavyWait, longestRest = 500 * time.Millisecond, 5 * time.Second

// pending is when each commit in flight arrived, by folder and oldest first.
type pending struct {
	mu      sync.Mutex
	arrived map[uint64][]time.Time
}

// enterCommit has heavy folders' commits wait on their devices, before they fill the gateway's limits for all.
func (s *Server) enterCommit(folder uint64) (leave func(), err error) {
	p, limits := &s.load.pending, s.cfg.Limits
	crowded := s.load.commits.Load() > int64(limits.Commits/2) || s.load.bytes.Load() > int64(limits.Bytes/4)
	p.mu.Lock()
	defer p.mu.Unlock()
	now, earlier := time.Now(), p.arrived[folder]
	if crowded && len(earlier) > 0 && now.Sub(earlier[0]) > heavyWait {
		s.metrics.refused("folder")
		return nil, overloaded(min(now.Sub(earlier[0]), longestRest), "the folder has more commits waiting than the gateway has room for")
	}
	p.arrived[folder] = append(earlier, now)
	return func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		i := slices.Index(p.arrived[folder], now)
		if p.arrived[folder] = slices.Delete(p.arrived[folder], i, i+1); len(p.arrived[folder]) == 0 {
			delete(p.arrived, folder)
		}
	}, nil
}
