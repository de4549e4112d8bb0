// Package tunnel reaches a metadata server through another server. It carries the
// bytes of an ordinary TLS connection, so the far server sees the real caller,
// and the one between them can neither read nor make a call.
package tunnel

import (
	"context"
	"net"
	"slices"

	"vouch/internal/identity"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

const (
	chunkBytes   = 64 << 10
	backlogBytes = 1 << 20
)

// Offer lets callers tunnel to the metadata servers in the current map.
func Offer(mux *rpc.Mux, dialer rpc.Dialer, clusterMap func() *wire.ClusterMap) {
	wire.MetaTunnelBytes.Handle(mux, deliver)
	wire.MetaTunnel.Handle(mux, func(ctx context.Context, conn *rpc.Conn, request *wire.TunnelRequest) (*wire.Empty, error) {
		if !slices.ContainsFunc(clusterMap().GetServers(), func(s *wire.Server) bool {
			return s.Role == string(identity.Meta) && s.Address == request.Address
		}) {
			return nil, rpc.Errorf(rpc.NotFound, "the cluster map has no metadata server at %q", request.Address)
		}
		far, err := dialer.DialRaw(ctx, request.Address)
		if err != nil {
			return nil, err
		}
		return &wire.Empty{}, splice(conn, far)
	})
}

// Through returns a dialer whose connections go by way of the server at via.
func Through(dialer rpc.Dialer, via string, role identity.Role) rpc.Dialer {
	var mux rpc.Mux
	wire.MetaTunnelBytes.Handle(&mux, deliver)
	tunnelled := dialer
	tunnelled.Network = func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := dialer.Dial(ctx, via, role, &mux)
		if err != nil {
			return nil, err
		}
		if _, err := wire.MetaTunnel.Do(ctx, conn, &wire.TunnelRequest{Address: address}); err != nil {
			conn.Close()
			return nil, err
		}
		near, far := net.Pipe()
		return near, splice(conn, far)
	}
	return tunnelled
}

// end is the socket that a connection has been given over to.
type end struct{ net.Conn }

// splice copies between the two until either closes, and then closes the other.
func splice(conn *rpc.Conn, socket net.Conn) error {
	if !conn.Session.CompareAndSwap(nil, end{socket}) {
		socket.Close()
		return rpc.Errorf(rpc.Invalid, "this connection is a tunnel already")
	}
	context.AfterFunc(conn.Context(), func() { socket.Close() })
	go func() {
		defer conn.Close()
		for chunk := make([]byte, chunkBytes); conn.WaitForBacklog(conn.Context(), backlogBytes) == nil; {
			n, err := socket.Read(chunk)
			if err != nil || wire.MetaTunnelBytes.Send(conn, &wire.TunnelBytes{Data: chunk[:n]}) != nil {
				return
			}
		}
	}()
	return nil
}

// deliver blocks the connection's reader, which is the tunnel's flow control.
func deliver(conn *rpc.Conn, bytes *wire.TunnelBytes) {
	socket, spliced := conn.Session.Load().(end)
	if !spliced {
		conn.Refuse(rpc.Errorf(rpc.Invalid, "this connection is not a tunnel"))
	} else if _, err := socket.Write(bytes.Data); err != nil {
		conn.Close()
	}
}
