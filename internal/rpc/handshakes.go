package rpc

import (
	"crypto/tls"
	"errors"
	"runtime"
)

// takingTurns has a listener's handshakes take turns at a quarter of the processors for their key
// exchange, so that a crowd's arrival does not fill the run queue that open connections wait in.
// A turn begins once the peer's hello is whole and ends before the answer is written, so no peer can prolong it.
func takingTurns(config *tls.Config) *tls.Config {
	turns := make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/4))
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		select {
		case turns <- struct{}{}:
		case <-hello.Context().Done():
			return nil, hello.Context().Err()
		}
		s := hello.Conn.(*socket)
		if s.turn = turns; pathOf(s.Conn).Ended {
			return nil, errors.New("the peer has given up")
		}
		return nil, nil
	}
	return config
}

// endTurn is called by the handshake's own goroutine.
func (s *socket) endTurn() {
	if s.turn != nil {
		<-s.turn
		s.turn = nil
	}
}
