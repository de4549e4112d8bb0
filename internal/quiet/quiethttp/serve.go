// Package quiethttp serves HTTP within the limits of package quiet. It stands
// apart so that the device's program links no HTTP.
package quiethttp

import (
	"context"
	"errors"
	"net"
	"net/http"
	"time"

	"vouch/internal/quiet"
)

// Serve answers on listener until ctx ends. A handler may work for as long as it needs.
func Serve(ctx context.Context, listener net.Listener, handler http.Handler) error {
	server := &http.Server{
		ReadHeaderTimeout: quiet.Opening, ReadTimeout: quiet.Limit, WriteTimeout: quiet.Limit, IdleTimeout: quiet.Limit, ConnContext: withGathering,
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			conn, _ := r.Context().Value(gatheringKey{}).(*gatheringConn)
			reply := timedReply{w, conn}
			defer reply.extend() // What is buffered leaves after the handler has returned.
			defer conn.flush()
			handler.ServeHTTP(reply, r)
		}),
	}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// timedReply counts the limit from each write, so that the handler's own time is not held against the peer.
type timedReply struct {
	http.ResponseWriter
	conn *gatheringConn // Nil without WithTLS.
}

func (r timedReply) Write(data []byte) (int, error) {
	if r.extend(); r.conn != nil && len(data) >= leastGathered {
		return r.conn.gather(r.ResponseWriter.Write, data)
	}
	return r.ResponseWriter.Write(data)
}

func (r timedReply) Unwrap() http.ResponseWriter { return r.ResponseWriter }

func (r timedReply) extend() {
	_ = http.NewResponseController(r.ResponseWriter).SetWriteDeadline(time.Now().Add(quiet.Limit)) // It fails only once the connection has ended.
}
