package link

import (
	"context"
	"sync"
	"time"

	"vouch/internal/brake"
	"vouch/internal/wire"
)

// Brake asks about this device's brake in a folder, or releases it.
func (c *Client) Brake(ctx context.Context, request *wire.BrakeRequest) (*wire.BrakeReply, error) {
	reply, err := callHome(ctx, c, wire.GatewayBrake, request)
	if request.Verb != wire.BrakeRequest_ASK && reply.GetStop() != nil {
		c.harm.forget()
	}
	return reply, err
}

// harm carries what the device has used of its thresholds from one folder's home to another's,
// as a gateway does between the folders that it serves. The zero value is ready.
type harm struct {
	mu   sync.Mutex
	used map[uint64]*wire.Brake // Replaced when it is forgotten, so that a late reply counts for nothing.
	turn *turn
}

// turn is the commits under way on one connection that may do much harm.
type turn struct {
	conn    *connection
	commits int
	wanted  bool // By another connection. No more join then, since a busy folder always has some commit out.
	over    chan struct{}
}

// forget is for a change of access, which each decision on a stop is.
func (h *harm) forget() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.used = nil
}

// commit sends a commit on n with what the other folders have used, and notes what this one has.
func (h *harm) commit(ctx context.Context, n *connection, request *wire.CommitRequest) (*wire.CommitReply, error) {
	defer h.takeTurn(ctx, n, request)()
	h.mu.Lock()
	if h.used == nil {
		h.used = map[uint64]*wire.Brake{}
	}
	used := h.used
	request.BrakeUsed = usedElsewhere(used, request.Folder, time.Now().UnixNano())
	h.mu.Unlock()

	reply, err := transfer(ctx, n, cargo{up: request.SizeVT()}, wire.GatewayCommit, request)
	here := reply.GetBrakeUsed()
	if wire.DeferralIn(err).GetReason() == wire.Braked {
		here = brake.Whole
	}
	if here > 0 {
		h.mu.Lock()
		defer h.mu.Unlock()
		used[request.Folder] = &wire.Brake{Used: here, LastNs: time.Now().UnixNano()}
	}
	return reply, err
}

func usedElsewhere(used map[uint64]*wire.Brake, folder uint64, nowNs int64) (others map[uint64]int64) {
	for id, other := range used {
		if left := brake.Used(other, nowNs); left == 0 {
			delete(used, id)
		} else if id != folder {
			if others == nil {
				others = map[uint64]int64{}
			}
			others[id] = left
		}
	}
	return others
}

// mayDoMuchHarm judges by what a gateway does.
func mayDoMuchHarm(request *wire.CommitRequest) bool {
	if len(request.Ops) < brake.TurnOps {
		return false
	}
	doubtful := 0
	for _, op := range request.Ops {
		if op.GetVerb() == wire.Op_DELETE || op.GetVerb() == wire.Op_WRITE {
			doubtful++
		}
	}
	for _, block := range request.Blocks {
		if doubtful < brake.TurnOps && !block.GetCompressed() && brake.LookAt(block.GetData()).Kind() == brake.Noise {
			doubtful++
		}
	}
	return doubtful >= brake.TurnOps
}

// takeTurn keeps commits to different gateways from each finding the whole threshold free.
func (h *harm) takeTurn(ctx context.Context, n *connection, request *wire.CommitRequest) (done func()) {
	if !mayDoMuchHarm(request) {
		return func() {}
	}
	ctx, cancel := context.WithTimeout(ctx, brake.TurnPatience)
	defer cancel()
	for {
		t, ours := h.join(n)
		if ours {
			return h.leave
		}
		select {
		case <-t.over:
		case <-ctx.Done():
			return func() {}
		}
	}
}

func (h *harm) join(n *connection) (_ *turn, ours bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.turn == nil {
		h.turn = &turn{conn: n, over: make(chan struct{})}
	}
	if h.turn.wanted = h.turn.wanted || h.turn.conn != n; !h.turn.wanted {
		h.turn.commits++
	}
	return h.turn, !h.turn.wanted
}

func (h *harm) leave() {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.turn.commits--; h.turn.commits == 0 {
		close(h.turn.over)
		h.turn = nil
	}
}
