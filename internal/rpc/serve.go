package rpc

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"sync"
	"syscall"
	"time"

	"vouch/internal/identity"
)

const (
	// serverKeepAlive is long because only the dialling end is in a hurry to
	// notice silence. The serving end just has to free its memory.
	serverKeepAlive = 15 * time.Second
	acceptPause     = 50 * time.Millisecond
)

// Serve answers connections until ctx ends, then closes the listener and all
// of them. Handlers may still be returning when it does.
func Serve(ctx context.Context, listener net.Listener, credentials *identity.Credentials, mux *Mux) error {
	config := takingTurns(configure(credentials.ServerTLS()))
	if socket, ok := listener.(syscall.Conn); ok {
		if raw, err := socket.SyscallConn(); err == nil {
			_ = widen(raw) // It fails only once the listener is closed, which Accept reports.
		}
	}
	var readers sync.WaitGroup
	defer readers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { listener.Close() })
	for {
		raw, err := listener.Accept()
		switch {
		case err == nil:
			readers.Go(func() { accept(ctx, tls.Server(&socket{Conn: direct(raw)}, config), credentials, mux, &readers) })
		case ctx.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return err
		default: // Usually out of descriptors, which passes.
			slog.Warn("cannot accept a connection", "error", err)
			time.Sleep(acceptPause)
		}
	}
}

func accept(ctx context.Context, secured *tls.Conn, credentials *identity.Credentials, mux *Mux, readers *sync.WaitGroup) {
	conn, err := handshake(ctx, secured, credentials, mux)
	if err != nil {
		slog.Debug("handshake failed", "from", secured.RemoteAddr(), "error", err)
		return
	}
	if err = conn.checkPeer(); err == nil && conn.mux.Accept != nil {
		err = conn.mux.Accept(conn)
	}
	if err != nil {
		conn.Refuse(err)
		return
	}
	conn.endAtRemoval()
	conn.watch(serverKeepAlive, nil, nil)
	// A fresh goroutine sheds the large stack that the handshake grew.
	readers.Go(func() {
		defer context.AfterFunc(ctx, conn.Close)()
		conn.read()
	})
}
