package gateway

import (
	"math/rand/v2"
	"sync"
	"time"

	"vouch/internal/clock"
	"vouch/internal/gateway/admission"
	"vouch/internal/gateway/window"
	"vouch/internal/wire"
)

const (
	// A device may have a second's worth of content inline ahead of its news, within these bounds.
	leastAllowance, mostAllowance = 2 << 20, 6 << 20
	narrowAllowance               = 32 << 10

	echoBytes = 512 << 10
	// echoPatience is how long a silent device's bytes count against the others'.
	echoPatience = 4 * time.Second
	// updateBytes stands for the work of sending an update, whatever its size.
	updateBytes = 2 << 10
)

// trail is what lies between the gateway and one device's callbacks: our queue, both
// kernels', the network and the device's own. An echo sent behind it shows when it is through.
type trail struct {
	small, large admission.Receiver // Each under its window's lock.

	mu      sync.Mutex
	bytes   int // That may not be through.
	unasked int // Those of them with no echo behind.
	// untilEcho starts at random, so that a sample of deliveries stands for all of them even in one burst.
	untilEcho int
	through   clock.Recent
}

func (t *trail) init() { t.untilEcho, t.through.Span = rand.N(echoBytes), time.Second }

// allowance returns how much more content may go inline. The device fetches the rest at its own pace.
func (c *session) allowance(now time.Time) int {
	t := &c.trail
	t.mu.Lock()
	defer t.mu.Unlock()
	if c.hello.Load().GetNarrow() {
		return narrowAllowance - t.bytes
	}
	return min(leastAllowance+t.through.Sum(now), mostAllowance) - t.bytes
}

// sent follows what has just been queued. Each echoBytes hold a place in w until their echo is answered.
func (c *session) sent(w *window.Window[stream], from stream, bytes int) {
	ahead, standsFor := c.trail.add(bytes, c.hello.Load().GetNarrow())
	if ahead == 0 {
		return
	}
	to, work := &c.trail.small, window.Work{Bytes: standsFor}
	if w != c.server.load.deliveries {
		to = &c.trail.large
	} else if from.catchUp {
		work.Rank = admission.CatchingUp
	}
	answer, asked := w.Send(from, to, work, echoPatience), time.Now()
	// A connection that does not serve the call refuses it, which takes the same path.
	wire.DeviceEcho.Start(c.conn, &wire.Empty{}, func(*wire.Empty, error) {
		arrived, roundTrip := c.conn.Context().Err() == nil, c.conn.Path().RoundTrip
		if answer(arrived, admission.Unqueued(roundTrip, bytes)); arrived {
			c.trail.answered(ahead)
			if load := c.server.load; w == load.deliveries {
				load.yield.Note(time.Since(asked) - roundTrip)
			}
			c.server.metrics.echoed(standsFor, time.Since(asked))
		}
	})
}

// add returns zeros, or if an echo is due, the bytes that it will answer for and those that it stands for in the sample.
func (t *trail) add(bytes int, narrow bool) (ahead, standsFor int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.bytes, t.unasked, t.untilEcho = t.bytes+bytes, t.unasked+bytes, t.untilEcho-bytes
	if t.untilEcho <= 0 || narrow && t.unasked >= narrowAllowance/4 {
		ahead, standsFor = t.unasked, echoBytes-t.untilEcho
		t.unasked, t.untilEcho = 0, echoBytes
	}
	return ahead, standsFor
}

func (t *trail) answered(bytes int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.bytes -= bytes
	t.through.Add(time.Now(), bytes)
}
