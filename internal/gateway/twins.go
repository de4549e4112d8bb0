package gateway

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"time"

	"vouch/internal/gateway/twins"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// A state directory that is copied to a second machine has the first one's key, and the servers would take the two for
// one author, with one set of locks. So one instance of a device is connected at a time: the first, while it answers.
// A machine that is moved or restored finds none, and needs no help.

const twinRetry = 2 * time.Second

// refuseTwin looks everywhere. Of two instances that come at once each finds the other, and both try again.
func (s *Server) refuseTwin(ctx context.Context, c *session, hello *wire.HelloRequest) error {
	if c.instance.Store(hello.Instance); hello.Instance == 0 || hello.Extra {
		return nil
	}
	request := &wire.TwinRequest{Device: c.device.peer.Name, Key: c.device.peer.Key, Instance: hello.Instance}
	elsewhere, unasked := s.twins.Find(ctx, request)
	here, _ := s.findTwin(ctx, nil, request)
	address := cmp.Or(here.Address, elsewhere)
	if address == "" {
		return unasked
	}
	c.instance.Store(0)
	s.metrics.refused("twin")
	s.log.Warn("a copy of a connected device is refused", "device", request.Device, "connected", address, "copy", c.conn.RemoteAddr().String())
	err := rpc.Errorf(rpc.Unavailable, "the device %s is already connected from %s, with a copy of this state directory: stop one of the two, and enrol each machine itself", request.Device, address)
	err.RetryAfter = twinRetry
	return err
}

// rivals returns the connections of a name's other instances. The caller holds r.mu.
func (r *roster) rivals(device string, instance uint64) (rivals []*session) {
	for _, d := range r.devices[device] {
		rivals = append(rivals, d.sessions...)
	}
	return slices.DeleteFunc(rivals, func(c *session) bool { return c.instance.Load() == 0 || c.instance.Load() == instance })
}

func (s *Server) listRivals(_ context.Context, _ *rpc.Conn, instances *wire.Instances) (*wire.Rivals, error) {
	s.roster.mu.Lock()
	defer s.roster.mu.Unlock()
	found := &wire.Rivals{}
	for i, one := range instances.All {
		if len(s.roster.rivals(one.Device, one.Instance)) > 0 {
			found.Places = append(found.Places, uint32(i))
		}
	}
	return found, nil
}

// findTwin hangs up on any other instance that does not answer, so that it has to ask in its turn.
func (s *Server) findTwin(ctx context.Context, _ *rpc.Conn, request *wire.TwinRequest) (*wire.TwinReply, error) {
	s.roster.mu.Lock()
	rivals := slices.DeleteFunc(s.roster.rivals(request.Device, request.Instance), func(c *session) bool { return !bytes.Equal(c.device.peer.Key, request.Key) })
	s.roster.mu.Unlock()
	patience, cancel := context.WithTimeout(ctx, twins.Patience)
	defer cancel()
	for _, c := range rivals {
		if _, err := wire.DeviceTakePadding.Do(patience, c.conn, &wire.Block{}); err == nil {
			return &wire.TwinReply{Address: c.conn.RemoteAddr().String()}, nil
		} else if ctx.Err() == nil {
			c.conn.Close()
		}
	}
	return &wire.TwinReply{}, nil
}
