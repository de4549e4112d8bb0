package neighbours

import (
	"bytes"
	"context"
	"errors"
	"time"

	"vouch/internal/identity"
	"vouch/internal/rpc"
	"vouch/internal/swarm"
	"vouch/internal/wire"
)

const (
	dialTime = 5 * time.Second
	// No block waits longer than redialTime for a source that had gone to answer again.
	redialTime = 250 * time.Millisecond
	// queueTime is what streams may add to the queues of a member's own link.
	queueTime = 18 * time.Millisecond
	// keepAlive gives up on a source after three or four silent seconds.
	keepAlive = time.Second
)

var errAnotherKey = errors.New("another device has that name")

// peer is a source that a gateway has named.
type peer struct {
	*wire.Source
	gone bool // Its last line failed.
}

func (m *Member) meet(sources []*wire.Source) []*wire.Source {
	m.mu.Lock()
	defer m.mu.Unlock()
	sources = m.usable(sources)
	for _, source := range sources {
		m.peers[swarm.IDOf(source)] = peer{source, m.peers[swarm.IDOf(source)].gone}
	}
	return sources
}

func (m *Member) lost(id swarm.ID) {
	m.blame(id.Name, &wire.SourceFaults{Unreachable: 1})
	m.mu.Lock()
	defer m.mu.Unlock()
	m.peers[id] = peer{m.peers[id].Source, true}
}

// call opens a line to one that it has met. It needs the exchange locked.
func (m *Member) call(id swarm.ID) *line {
	m.mu.Lock()
	defer m.mu.Unlock()
	x, p := m.exchange, m.peers[id]
	l := x.open(m.life, id)
	if m.peers[id] = (peer{Source: p.Source}); p.gone {
		time.AfterFunc(redialTime, func() {
			x.decide(func(now time.Time) {
				if l.conn == nil { // The dial goes on.
					x.member.Shun(now, id, dialTime)
				}
			})
		})
	}
	go func() {
		began := time.Now()
		conn, err := m.dial(l, p.Source)
		silent := err != nil && time.Since(began) >= dialTime
		m.noteDial(p.Source, err == nil, silent)
		x.decide(func(time.Time) {
			switch {
			case err == nil:
				x.attach(l, conn)
			case l.conn != nil: // It has called meanwhile.
			case silent:
				l.end(errSilent)
			default:
				l.end(errGone)
			}
		})
	}()
	return l
}

func (m *Member) dial(l *line, source *wire.Source) (*rpc.Conn, error) {
	ctx, cancel := context.WithTimeout(l.life, dialTime)
	defer cancel()
	var mux rpc.Mux
	m.exchange.serve(&mux, func(*rpc.Conn) *line { return l })
	role, name := identity.Device, source.Name
	if source.Cache {
		role, name = identity.Cache, wire.CacheOf(source)
	}
	dialer := rpc.Dialer{Credentials: m.cfg.Credentials, Network: m.cfg.Dial, Server: name, KeepAlive: keepAlive, Queue: queueTime}
	conn, err := dialer.Dial(ctx, source.Address, role, &mux)
	if err == nil && !source.Cache && !bytes.Equal(conn.Peer().Key, source.Key) {
		conn.Close()
		return nil, errAnotherKey
	}
	return conn, err
}
