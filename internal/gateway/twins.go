package gateway

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"time"

	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// A state directory that is copied to a second machine has the first one's key, and the servers would take the two for
// one author, with one set of locks. So one instance of a device is connected at a time: the first, while it answers.
// A machine that is moved or restored finds none, and needs no help.

const (
	twinPatience = time.Second
	twinRetry    = 2 * time.Second
)

// refuseTwin asks every gateway. Of two instances that come at once each finds the other, and both try again.
func (s *Server) refuseTwin(ctx context.Context, c *session, hello *wire.HelloRequest) error {
	if c.instance.Store(hello.Instance); hello.Instance == 0 || hello.Extra {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, twinPatience+twinPatience/2)
	defer cancel()
	request, others := &wire.TwinRequest{Device: c.device.peer.Name, Key: c.device.peer.Key, Instance: hello.Instance}, s.neighbours.answering()
	replies := make(chan *wire.TwinReply, len(others))
	for _, other := range others {
		go func() {
			reply, _ := wire.GatewayTwin.Do(ctx, other, request) // One that cannot say must not keep the device out.
			replies <- reply
		}()
	}
	reply, _ := s.findTwin(ctx, nil, request)
	address := reply.Address
	for range others {
		address = cmp.Or(address, (<-replies).GetAddress())
	}
	if address == "" {
		return nil
	}
	c.instance.Store(0)
	s.metrics.refused("twin")
	s.log.Warn("a copy of a connected device is refused", "device", request.Device, "connected", address, "copy", c.conn.RemoteAddr().String())
	err := rpc.Errorf(rpc.Unavailable, "the device %s is already connected from %s, with a copy of this state directory: stop one of the two, and enrol each machine itself", request.Device, address)
	err.RetryAfter = twinRetry
	return err
}

// findTwin hangs up on any other instance that does not answer, so that it has to ask in its turn.
func (s *Server) findTwin(ctx context.Context, _ *rpc.Conn, request *wire.TwinRequest) (*wire.TwinReply, error) {
	var twins []*session
	s.roster.mu.Lock()
	for _, d := range s.roster.devices[request.Device] {
		if bytes.Equal(d.peer.Key, request.Key) {
			twins = slices.DeleteFunc(slices.Clone(d.sessions), func(c *session) bool { return c.instance.Load() == 0 || c.instance.Load() == request.Instance })
		}
	}
	s.roster.mu.Unlock()
	patience, cancel := context.WithTimeout(ctx, twinPatience)
	defer cancel()
	for _, c := range twins {
		if _, err := wire.DeviceTakePadding.Do(patience, c.conn, &wire.Block{}); err == nil {
			return &wire.TwinReply{Address: c.conn.RemoteAddr().String()}, nil
		} else if ctx.Err() == nil {
			c.conn.Close()
		}
	}
	return &wire.TwinReply{}, nil
}
