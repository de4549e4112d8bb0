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
	dialTime, takeTime, idleTime = 5 * time.Second, 30 * time.Second, 20 * time.Second
	// No block waits longer than redialTime for a source that had gone to answer again.
	redialTime = 250 * time.Millisecond
	// keepAlive gives up on a source after three or four silent seconds.
	keepAlive = time.Second
	// How long a source is left alone after it has gone, kept a caller waiting, or sent wrong bytes.
	shunGone, shunSilent, shunWrong = 2 * time.Second, 30 * time.Second, 10 * time.Minute
)

var errAnotherKey = errors.New("another device has that name")

// peer is a source that a gateway has named.
type peer struct {
	*wire.Source
	line *line // Nil unless it is in use.
	gone bool  // Its last line failed.
}

// line is a connection to a source, which may still be being dialled.
type line struct {
	wants   chan *wire.SiteWant
	dialled chan struct{}
	conn    *rpc.Conn // Once dialled, unless that failed.
	end     context.CancelFunc
}

// meet needs mu.
func (m *Member) meet(sources []*wire.Source) {
	for _, source := range sources {
		if m.peers[source.Name] == nil {
			m.peers[source.Name] = &peer{}
		}
		m.peers[source.Name].Source = source
	}
}

// reach needs mu.
func (m *Member) reach(name string) *line {
	p := m.peers[name]
	if p.line == nil {
		ctx, end := context.WithCancel(m.life)
		l, source := &line{wants: make(chan *wire.SiteWant, mostWants), dialled: make(chan struct{}), end: end}, p.Source
		if p.line = l; p.gone {
			go m.doubt(name, l)
		}
		go func() {
			defer end()
			shun := m.converse(ctx, source, l)
			m.decide(func(now time.Time) {
				if p.line, p.gone = nil, shun > 0 && ctx.Err() == nil; p.gone {
					m.blame(name, &wire.SourceFaults{Unreachable: 1})
					now = now.Add(shun)
				}
				m.taker.Shun(name, now)
			})
		}()
	}
	return p.line
}

// doubt does without a source that is slow to answer. The dial goes on.
func (m *Member) doubt(name string, l *line) {
	select {
	case <-l.dialled:
	case <-time.After(redialTime):
		m.decide(func(now time.Time) { m.taker.Shun(name, now.Add(dialTime)) })
	}
}

func (l *line) send(want *wire.SiteWant) {
	select {
	case l.wants <- want:
	default:
		l.end()
	}
}

// converse keeps a line until it fails or is idle, and returns how long to leave its source alone.
func (m *Member) converse(ctx context.Context, source *wire.Source, l *line) (shun time.Duration) {
	began := time.Now()
	conn, err := m.dial(ctx, source)
	l.conn = conn
	close(l.dialled)
	silent := err != nil && time.Since(began) >= dialTime
	if m.noteDial(source, err == nil, silent); silent {
		return shunSilent
	} else if err != nil {
		return shunGone
	}
	defer conn.Close()
	for {
		select {
		case want := <-l.wants:
			wire.SourceWant.Insist(conn, want)
		case <-conn.Context().Done():
			return shunGone
		case <-ctx.Done():
			return 0
		case <-time.After(idleTime):
			m.mu.Lock()
			idle := !m.taker.Uses(source.Name)
			if m.mu.Unlock(); idle {
				return 0
			}
		}
	}
}

func (m *Member) dial(ctx context.Context, source *wire.Source) (*rpc.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTime)
	defer cancel()
	var mux rpc.Mux
	wire.SourceNews.Handle(&mux, func(_ *rpc.Conn, news *wire.SiteNews) {
		if len(news.Hash) == wire.HashSize {
			m.decide(func(now time.Time) {
				m.taker.Heard(now, source.Name, wire.BlockKey{Folder: news.Folder, Hash: wire.Hash(news.Hash)}, news.State, swarm.Pieces(news.Pieces))
			})
		}
	})
	role, name := identity.Device, source.Name
	if source.Cache {
		role, name = identity.Cache, wire.CacheOf(source)
	}
	dialer := rpc.Dialer{Credentials: m.cfg.Credentials, Network: m.cfg.Dial, Server: name, KeepAlive: keepAlive}
	conn, err := dialer.Dial(ctx, source.Address, role, &mux)
	if err == nil && !source.Cache && !bytes.Equal(conn.Peer().Key, source.Key) {
		conn.Close()
		return nil, errAnotherKey
	}
	return conn, err
}

// take fetches pieces from a source, checks them, and offers them in turn.
func (m *Member) take(step swarm.Step, l *line, want *wire.SiteWant) {
	var given *wire.SitePieces
	var err error = errNotHeld
	if <-l.dialled; l.conn != nil {
		ctx, cancel := context.WithTimeout(l.conn.Context(), takeTime)
		defer cancel()
		if given, err = wire.SourceGet.Do(ctx, l.conn, want); err == nil || rpc.CodeOf(err) != rpc.Overloaded {
			wire.SourceWant.Insist(l.conn, want)
		}
	}
	name, key, came := step.Source, step.Key, err == nil && sound(want, given)
	var has swarm.Pieces
	m.decide(func(now time.Time) {
		outcome := swarm.Failed
		switch {
		case came:
			outcome, has = swarm.Came, m.flights[key].add(step, given.All)
		case err == nil:
			m.cfg.Logger.Warn("a source sent wrong bytes, which were not used", "source", name, "block", key.String())
			m.blame(name, &wire.SourceFaults{Wrong: 1})
			m.taker.Shun(name, now.Add(shunWrong))
		case errors.Is(err, context.DeadlineExceeded):
			m.blame(name, &wire.SourceFaults{Slow: 1})
			m.taker.Shun(name, now.Add(shunSilent))
		case rpc.CodeOf(err) == rpc.Overloaded:
			outcome = swarm.Busy
		}
		m.taker.Took(now, step, outcome)
	})
	if has != 0 && !m.givesWay() {
		m.server.Tell(key, wire.SiteNews_LACKS, has)
	}
}
