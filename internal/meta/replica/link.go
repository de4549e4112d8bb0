package replica

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"vouch/internal/identity"
	"vouch/internal/meta/replica/consensus"
	"vouch/internal/rpc"
	"vouch/internal/rpc/distance"
	"vouch/internal/wire"
)

const (
	dialTimeout = 3 * time.Second
	redialPause = 50 * time.Millisecond
	batchBytes  = 4 << 20
)

// link carries messages to one peer, and drops what it cannot: Raft resends.
//
// Each of two servers dials the other. Entries go out along the sender's connection, and beats, votes and
// replies go back along the receiver's. So those never wait behind entries, and TCP's acknowledgments ride on them.
type link struct {
	run      *run
	name     string
	conn     atomic.Pointer[rpc.Conn]
	dialing  atomic.Bool
	distance distance.Gauge

	// Under the run's lock.
	inbound   *rpc.Conn // The peer's, on which its present run has spoken.
	peersRun  uint64    // Zero for a peer that takes nothing back.
	out, back []*wire.RaftMessage
	bytes     int
	told      introduction
	trails    *bool          // This server's verdict on the peer's pace.
	pace      consensus.Pace // The peer's.
	verdict   verdict        // The peer's, on this server's pace.
}

// introduction is what a batch has gone out under. Once any of it changes, the peer may lack this run or its map.
type introduction struct {
	conn, inbound *rpc.Conn
	*wire.ClusterMap
}

func (r *run) linkTo(name string) *link {
	l := r.links[name]
	if l == nil {
		l = &link{run: r, name: name}
		r.links[name] = l
	}
	return l
}

func (l *link) add(m *wire.RaftMessage) {
	if consensus.Urgent(m) {
		l.back = append(l.back, m)
		return
	}
	l.out = append(l.out, m)
	for _, e := range m.Entries {
		l.bytes += len(e.Data)
	}
	if l.bytes >= batchBytes {
		l.flush()
	}
}

// flush sends nothing without a way out, since beats would keep a leader whose entries cannot leave.
func (l *link) flush() {
	if len(l.out)+len(l.back) == 0 {
		return
	}
	switch now := (introduction{l.conn.Load(), l.inbound, l.run.layout.Load().ClusterMap}); {
	case now.conn == nil:
		if !l.dialing.Swap(true) {
			l.run.tasks.Go(l.connect)
		}
	case now != l.told:
		if l.send(now.conn, append(l.back, l.out...), now.ClusterMap) {
			l.told = now
		}
	case l.peersRun == 0 || l.inbound.Context().Err() != nil:
		l.send(now.conn, append(l.back, l.out...), nil)
	default:
		l.send(l.inbound, l.back, nil)
		l.send(now.conn, l.out, nil)
	}
	clear(l.out)
	clear(l.back[:cap(l.back)])
	l.out, l.back, l.bytes = l.out[:0], l.back[:0], 0
}

func (l *link) send(conn *rpc.Conn, messages []*wire.RaftMessage, m *wire.ClusterMap) bool {
	if len(messages) == 0 {
		return false
	}
	r := l.run
	r.outgoing.Hold(conn) // Until the lock is released.
	return wire.RaftMessages.Send(conn, &wire.RaftBatch{
		Messages: messages, Map: m, Format: r.cfg.Format, ControlFormat: r.cfg.ControlFormat, Trails: l.trails, Run: r.id, ReachNs: int64(r.reach[r.cfg.Name]),
	}) == nil
}

// receive takes a batch from the peer's own connection. The gate needs a peer's earlier run to fall silent once a later one speaks.
func (l *link) receive(conn *rpc.Conn, batch *wire.RaftBatch) {
	if conn != l.inbound {
		if conn.Context().Err() != nil {
			return
		} else if l.inbound != nil {
			l.inbound.Close()
		}
		l.inbound, l.peersRun = conn, batch.Run
	}
	l.deliver(batch)
}

// receiveBack takes a batch from this server's connection, which outlasts the peer's runs and so says nothing of their order.
func (l *link) receiveBack(_ *rpc.Conn, batch *wire.RaftBatch) {
	l.run.act(func() {
		if l.inbound != nil && batch.Run == l.peersRun {
			l.deliver(batch)
		}
	})
}

func (l *link) deliver(batch *wire.RaftBatch) {
	l.verdict = verdict{batch.Trails, verdictTicks}
	if batch.ReachNs > 0 || batch.Run == 0 { // One that has restarted is where it was, until it knows better.
		l.run.reach[l.name] = time.Duration(batch.ReachNs)
	}
	for _, m := range batch.Messages {
		g := l.run.need(m.Group)
		g.replica.Receive(l.name, m)
		g.touch()
	}
}

// connect holds one connection for as long as it lasts.
func (l *link) connect() {
	r := l.run
	defer l.dialing.Store(false)
	var mux rpc.Mux
	wire.RaftMessages.Handle(&mux, l.receiveBack)
	conn, err := r.dial(l.name, &mux)
	if err != nil {
		r.cfg.Logger.Debug("cannot reach a metadata server", "name", l.name, "error", err)
		time.Sleep(redialPause)
		return
	}
	defer conn.Close()
	l.conn.Store(conn)
	defer l.conn.Store(nil)
	go l.distance.Measure(conn.Context(), func() { _, _ = wire.MetaClock.Do(conn.Context(), conn, &wire.Empty{}) })
	select {
	case <-conn.Context().Done():
		r.act(func() {
			for _, g := range *r.groups.Load() {
				g.replica.Unreachable(l.name)
				g.touch()
			}
		})
	case <-r.stopped:
	}
}

func (r *run) dial(name string, mux *rpc.Mux) (*rpc.Conn, error) {
	address, known := r.layout.Load().addresses[name]
	if !known {
		return nil, rpc.Errorf(rpc.Unavailable, "the cluster map has no server named %s", name)
	}
	dialer := r.cfg.Dialer.To(name)
	// A server that has taken the connection is there, so its handshake is not hurried.
	dialer.Network = func(ctx context.Context, address string) (net.Conn, error) {
		ctx, cancel := context.WithTimeout(ctx, dialTimeout)
		defer cancel()
		return r.cfg.Dialer.DialRaw(ctx, address)
	}
	return dialer.Dial(r.ctx, address, identity.Meta, mux)
}
