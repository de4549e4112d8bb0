package gateway

import (
	"sync"
	"sync/atomic"
	"time"

	"vouch/internal/clock"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

const (
	// behindAfter is the promise: a device that is quicker is not behind.
	behindAfter = 10 * time.Second
	lagRound    = 2 * time.Second
	// lagPause bounds the questions to 250 a second, so a full gateway's round takes longer instead.
	lagPause = 4 * time.Millisecond
)

// progress is what a device last said that it lacks. Being sent an update is not
// having the file, so only the device can tell; and one that cannot answer is behind too.
type progress struct {
	settled atomic.Bool // It lacked nothing, and has been sent nothing since.

	mu     sync.Mutex
	asked  time.Time // Zero unless a question is out.
	lag    *wire.Lag
	unable bool // Its build does not know the question.
}

// askLags goes round the devices that may lack something. An idle one is not asked.
func (s *Server) askLags() {
	for clock.Sleep(s.life, lagRound) {
		for _, c := range s.roster.sessions() {
			if c.askLag() && !clock.Sleep(s.life, lagPause) {
				return
			}
		}
	}
}

func (c *session) askLag() bool {
	p := &c.progress
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.unable || !p.asked.IsZero() || p.settled.Swap(true) {
		return false
	}
	p.asked = time.Now()
	go func() {
		lag, err := wire.DeviceLag.Do(c.conn.Context(), c.conn, &wire.Empty{})
		p.mu.Lock()
		defer p.mu.Unlock()
		p.asked, p.lag, p.unable = time.Time{}, lag, err != nil && rpc.CodeOf(err) == rpc.Invalid
		if err != nil || lag.Files > 0 {
			p.settled.Store(false)
		}
	}()
	return true
}

// condition is one device's row in the stats.
type condition struct {
	behind  time.Duration // Zero within the promise.
	lacking uint32
	known   bool
}

// condition joins what the device said with how long it has been catching up on a log.
func (c *session) condition(catchingUp time.Duration) condition {
	p := &c.progress
	p.mu.Lock()
	defer p.mu.Unlock()
	behind := max(catchingUp, time.Duration(p.lag.GetLongestMs())*time.Millisecond)
	if !p.asked.IsZero() {
		behind = max(behind, time.Since(p.asked))
	}
	if behind <= behindAfter {
		behind = 0
	}
	return condition{behind, p.lag.GetFiles(), !p.unable}
}

// conditions covers every main and extra connection.
func (s *Server) conditions() map[*session]condition {
	catchingUp := map[*session]time.Duration{}
	for _, sh := range s.allShards() {
		sh.mu.Lock()
		for _, f := range sh.feeds {
			for _, sub := range f.subscribers {
				if !sub.live {
					catchingUp[sub.session] = max(catchingUp[sub.session], time.Since(sub.behind))
				}
			}
		}
		sh.mu.Unlock()
	}
	sessions := s.roster.sessions()
	all := make(map[*session]condition, len(sessions))
	for _, c := range sessions {
		all[c] = c.condition(catchingUp[c])
	}
	return all
}

func (s *Server) countBehind() (count int) {
	for _, condition := range s.conditions() {
		if condition.behind > 0 {
			count++
		}
	}
	return count
}
