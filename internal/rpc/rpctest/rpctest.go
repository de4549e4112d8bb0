// Package rpctest runs servers inside a test, under one authority, on loopback or in a simulation.
package rpctest

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/identity"
	"vouch/internal/rpc"
)

// Trust issues identities for one test's cluster.
type Trust struct {
	*identity.Authority
	t testing.TB
}

// NewTrust founds a cluster's trust.
func NewTrust(t testing.TB) Trust {
	authority, err := identity.NewAuthority(time.Now())
	require.NoError(t, err)
	return Trust{authority, t}
}

// Dialer returns a dialer with a new identity.
func (c Trust) Dialer(role identity.Role, name string) rpc.Dialer {
	credentials, err := c.Issue(role, name, time.Now())
	require.NoError(c.t, err)
	return rpc.Dialer{Credentials: credentials, Network: Dial}
}

// Listen opens a free port until the test ends.
func Listen(t testing.TB) net.Listener {
	var listener net.Listener
	var err error
	if n := simulated.Load(); n != nil {
		listener = n.listen(n.newAddress())
	} else {
		listener, err = net.Listen("tcp", "127.0.0.1:0")
	}
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	return listener
}

// Serve answers on listener until stop is called or the test ends.
func Serve(t testing.TB, listener net.Listener, credentials *identity.Credentials, mux *rpc.Mux) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan struct{})
	go func() {
		defer close(done)
		if err := rpc.Serve(ctx, listener, credentials, mux); err != nil {
			t.Errorf("serve: %v", err)
		}
	}()
	stop = func() { cancel(); <-done }
	t.Cleanup(stop)
	return stop
}
