package repair

import (
	"context"
	"slices"
	"sync"
	"time"

	"vouch/internal/clock"
	"vouch/internal/wire"
)

const (
	watchPause = 50 * time.Millisecond
	// routineEvery is the time between two looks at servers that seem well, whatever their number.
	routineEvery = 150 * time.Millisecond
)

// watch observes each server on a goroutine of its own, so that a silent one hides no other.
func (r *Repairer) watch(ctx context.Context) {
	var observers sync.WaitGroup
	defer observers.Wait()
	var busy sync.Map
	for tick := 0; ctx.Err() == nil; tick++ {
		for _, server := range r.toObserve(tick) {
			if _, taken := busy.LoadOrStore(server.Name, true); !taken {
				observers.Go(func() {
					defer busy.Delete(server.Name)
					r.Observe(ctx, server)
				})
			}
		}
		clock.Sleep(ctx, watchPause)
	}
}

// toObserve picks the servers that there is a reason to ask, and now and then one of the others in turn.
// A server that has restarted says so itself, since it asks everyone until it has caught up.
func (r *Repairer) toObserve(tick int) (servers []*wire.Server) {
	const ticksPerTurn = int(routineEvery / watchPause)
	all, starting := r.cfg.Layout().Servers, r.CaughtUp() != nil
	r.mu.Lock()
	defer r.mu.Unlock()
	for i, server := range all {
		p, inTurn := r.peer(server.Name), tick%(ticksPerTurn*len(all)) == ticksPerTurn*i
		if server.Name != r.cfg.Name && (inTurn || !p.up || starting && !p.servedUs) {
			servers = append(servers, server)
		}
	}
	return servers
}

// awaitsAnswer gives a server that has not been observed yet a moment. Work would take it for down, and have others stand in.
func (r *Repairer) awaitsAnswer() bool {
	servers := r.cfg.Layout().Servers
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.ContainsFunc(servers, func(server *wire.Server) bool {
		p := r.peer(server.Name)
		return !p.up && !p.failed && r.cfg.Clock().Sub(p.heard).Abs() < silenceToIgnore
	})
}
