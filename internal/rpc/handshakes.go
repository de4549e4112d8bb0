package rpc

import (
	"context"
	"crypto/tls"
	"errors"
	"runtime"
	"slices"
)

// optional is offered beside the protocol by a peer that can do without the connection.
const optional = "vouch-optional"

// turns bounds the key exchanges under way, so that a crowd's arrival does not fill the run queue that open connections wait in.
// Those that are needed may use every processor, since their peers are owed news. Only a few optional ones are ever in their line.
type turns struct{ all, optional chan struct{} }

func newTurns(processors int) turns {
	return turns{make(chan struct{}, processors), make(chan struct{}, max(1, processors/2))}
}

func (t turns) take(ctx context.Context, isOptional bool) (end func(), _ error) {
	lines, taken := []chan struct{}{t.optional, t.all}, 0
	if !isOptional {
		lines = lines[1:]
	}
	end = func() {
		for _, line := range lines[:taken] {
			<-line
		}
	}
	for ; taken < len(lines); taken++ {
		select {
		case lines[taken] <- struct{}{}:
		case <-ctx.Done():
			end()
			return nil, ctx.Err()
		}
	}
	return end, nil
}

// takingTurns is for a listener. A turn begins once the peer's hello is whole and ends before the answer is written, so no peer can prolong it.
func takingTurns(config *tls.Config) *tls.Config {
	turns := newTurns(runtime.GOMAXPROCS(0))
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (_ *tls.Config, err error) {
		s := hello.Conn.(*socket)
		if s.turn, err = turns.take(hello.Context(), slices.Contains(hello.SupportedProtos, optional)); err == nil && pathOf(s.Conn).Ended {
			err = errors.New("the peer has given up")
		}
		return nil, err
	}
	return config
}

// endTurn is called by the handshake's own goroutine.
func (s *socket) endTurn() {
	if s.turn != nil {
		s.turn()
		s.turn = nil
	}
}
