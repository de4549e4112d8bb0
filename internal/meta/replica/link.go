package replica

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"vouch/internal/identity"
	"vouch/internal/meta/replica/consensus"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

const (
	dialTimeout = 3 * time.Second
	redialPause = 50 * time.Millisecond
	batchBytes  = 4 << 20
)

// link carries messages to one peer, and drops what it cannot: Raft resends.
type link struct {
	run     *run
	name    string
	conn    atomic.Pointer[rpc.Conn]
	dialing atomic.Bool

	// Under the run's lock.
	batch    wire.RaftBatch
	bytes    int
	toldConn *rpc.Conn
	toldMap  *wire.ClusterMap
	pace     consensus.Pace // The peer's.
	verdict  verdict        // The peer's, on this server's pace.
}

func (r *run) linkTo(name string) *link {
	l := r.links[name]
	if l == nil {
		l = &link{run: r, name: name, batch: wire.RaftBatch{Format: r.cfg.Format, ControlFormat: r.cfg.ControlFormat}}
		r.links[name] = l
	}
	return l
}

func (l *link) add(m *wire.RaftMessage) {
	l.batch.Messages = append(l.batch.Messages, m)
	for _, e := range m.Entries {
		l.bytes += len(e.Data)
	}
	if l.bytes >= batchBytes {
		l.flush()
	}
}

func (l *link) flush() {
	if len(l.batch.Messages) == 0 {
		return
	}
	if conn := l.conn.Load(); conn != nil {
		current := l.run.layout.Load().ClusterMap
		if conn != l.toldConn || current != l.toldMap {
			l.batch.Map = current
		}
		l.run.outgoing.Hold(conn) // Until the lock is released.
		if wire.RaftMessages.Send(conn, &l.batch) == nil {
			l.toldConn, l.toldMap = conn, current
		}
	} else if !l.dialing.Swap(true) {
		l.run.tasks.Go(l.connect)
	}
	clear(l.batch.Messages)
	l.batch.Messages, l.batch.Map, l.bytes = l.batch.Messages[:0], nil, 0
}

// connect holds one connection for as long as it lasts.
func (l *link) connect() {
	r := l.run
	defer l.dialing.Store(false)
	conn, err := r.dial(l.name, nil)
	if err != nil {
		r.cfg.Logger.Debug("cannot reach a metadata server", "name", l.name, "error", err)
		time.Sleep(redialPause)
		return
	}
	defer conn.Close()
	l.conn.Store(conn)
	defer l.conn.Store(nil)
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
