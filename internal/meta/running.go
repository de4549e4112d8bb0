package meta

import (
	"time"

	"vouch/internal/clock"
	"vouch/internal/meta/formats"
)

// unsavedRunning is the most running time that a restart forgets. History is then kept that much longer.
const unsavedRunning = time.Hour

// runningClock is a shard's running clock as one replica last saw it move.
type runningClock struct {
	storedNs int64
	seen     time.Time // Its monotonic reading is what counts.
}

func (c *runningClock) follow(storedNs int64, now clock.Clock) {
	if storedNs != c.storedNs {
		c.storedNs, c.seen = storedNs, now()
	}
}

// runningNs returns what a command should move a shard's running clock to, and whether that is worth a
// command of its own. It returns zero if the shard is to have none yet.
func (s *Server) runningNs(shard uint32, clocks agreement) (_ int64, unsaved bool) {
	m := s.shard(shard)
	if m == nil || s.commandFormat(shard) < formats.RunningClock {
		return 0, false
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.running.storedNs == 0 {
		return clocks.atLeast, true
	}
	ran := max(0, s.cfg.Clock().Sub(m.running.seen))
	return m.running.storedNs + int64(ran), ran >= unsavedRunning
}
