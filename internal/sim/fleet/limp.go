package fleet

import (
	"context"
	"slices"
	"syscall"
	"time"

	"vouch/internal/identity"
	"vouch/internal/sim/fleet/child"
	"vouch/internal/sim/workload"
)

const (
	// A slow process runs for one part in slowdown of all time.
	slowdown = 5
	// A load process's turns are longer than a server's, since each wakes all its full devices.
	serverTurn, loadTurn = 2 * time.Millisecond, 20 * time.Millisecond
)

// limp gives a slow process its turns until a moment of the run. Each rest is measured
// from the turn before it, so that late timers do not give the process more than its share.
func (m *machine) limp(ctx context.Context, turn, until time.Duration, rest func(resting bool)) {
	left := func() time.Duration { return m.start.Add(until).Sub(m.recorder.Now()) }
	for began := time.Now(); left() > 0 && ctx.Err() == nil; {
		time.Sleep(turn)
		rest(true)
		time.Sleep(min((slowdown-1)*time.Since(began), left()))
		began = time.Now()
		rest(false)
	}
}

// slowings lists the events that slow a load process.
func (k *Kit) slowings(index int) []workload.Hit {
	return slices.DeleteFunc(slices.Clone(k.Plan.Hits), func(h workload.Hit) bool {
		return h.Role != identity.Device || !slices.Contains(h.Victims, index)
	})
}

// slowLoad plays those events, on the process and its full devices.
func (m *machine) slowLoad(ctx context.Context, index int, process *child.Process) {
	select {
	case <-m.playing:
	case <-ctx.Done():
		return
	}
	for _, hit := range m.slowings(index) {
		if m.sleepUntil(ctx, hit.From) {
			m.injected()
			m.limp(ctx, loadTurn, hit.To, func(resting bool) {
				process.SignalGroup(map[bool]syscall.Signal{true: syscall.SIGSTOP, false: syscall.SIGCONT}[resting])
			})
		}
	}
}
