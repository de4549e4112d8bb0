package replica_test

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/meta/replica"
)

// thinConn sends 10 kB a second while it is told to.
type thinConn struct {
	net.Conn
	thin *atomic.Bool
}

func (c thinConn) Write(b []byte) (sent int, err error) {
	const piece = 500
	for ; c.thin.Load() && len(b)-sent > piece; sent += piece {
		if _, err := c.Conn.Write(b[sent : sent+piece]); err != nil {
			return sent, err
		}
		time.Sleep(50 * time.Millisecond)
	}
	n, err := c.Conn.Write(b[sent:])
	return sent + n, err
}

func (c *cluster) wrapDials(i int, wrap func(to string, conn net.Conn) net.Conn) {
	c.servers[i].cfg.Dialer.Network = func(ctx context.Context, name string) (net.Conn, error) {
		conn, err := c.dial(ctx, name)
		if err != nil {
			return nil, err
		}
		return wrap(name, conn), nil
	}
}

func TestReadsAreConfirmedWhileEntriesFillTheLinks(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 2)
	var thin atomic.Bool
	defer thin.Store(false)
	for i := range c.servers {
		c.servers[i].cfg.Dialer.KeepAlive = time.Minute
		c.wrapDials(i, func(_ string, conn net.Conn) net.Conn { return thinConn{conn, &thin} })
	}
	c.start(0, 1, 2)
	c.commitMany(10, 64)
	c.verify(0, 1, 2)
	c.eventually(func() error { return c.host(1).Barrier(t.Context(), 1) }) // The map wants it there.

	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	leader, committed := c.host(1), make(chan error, 1)
	thin.Store(true)
	leader.Expect() // So that the first barrier tries to pass with the entry.
	passed := make(chan error)
	go func() { passed <- leader.Barrier(ctx, 1) }()
	_, command := c.newCommand(2 << 20)
	leader.Submit([]replica.Proposal{{Group: 1, Command: command, Done: func(_ any, err error) { committed <- err }}})
	require.NoError(t, <-passed)
	for range 3 {
		leader.Expect() // In vain.
		require.NoError(t, leader.Barrier(ctx, 1))
	}
	require.Empty(t, committed)
	thin.Store(false)
	require.NoError(t, <-committed)
}

// farConn holds back all that it sends.
type farConn struct{ net.Conn }

func (c farConn) Write(b []byte) (int, error) {
	time.Sleep(30 * time.Millisecond)
	return c.Conn.Write(b)
}

func TestADistantServerLeadsNothingAndCanStillBeReplaced(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4, 6)
	for i := range c.servers {
		c.wrapDials(i, func(to string, conn net.Conn) net.Conn {
			if i == 2 || to == "m2" {
				return farConn{conn}
			}
			return conn
		})
	}
	c.start(0, 1, 2, 3)
	c.awaitReady(0, 1, 2)
	steady := 0
	c.eventually(func() error {
		if steady++; slices.ContainsFunc(c.host(0).Status(), func(s replica.GroupStatus) bool { return s.Leader == "m2" || s.Leader == "" }) {
			steady = 0
		}
		if steady < 200 { // For longer than a hand-over takes.
			return errors.New("m2 leads")
		}
		return nil
	})
	c.move(0, "m0", "m2", "m3")
	c.awaitVoters(0, "m0", "m2", "m3")
}
