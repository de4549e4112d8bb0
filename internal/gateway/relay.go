package gateway

import (
	"context"
	"slices"
	"sync"
	"time"

	"vouch/internal/blockcodec"
	"vouch/internal/gateway/window"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// reach is a connection that carries content to another gateway, at that one's pace.
type reach struct {
	conn    *rpc.Conn
	sending *window.Window[uint64] // By folder.

	mu     sync.Mutex
	heard  context.Context // Ends when the gateway falls silent.
	giveUp context.CancelFunc
}

func newReach(conn *rpc.Conn) *reach {
	r := &reach{conn: conn, sending: window.New[uint64](relayFloor, relaySpan)}
	r.heard, r.giveUp = context.WithCancel(conn.Context())
	conn.Session.Store(r)
	return r
}

func giveUpCalls(conn *rpc.Conn) {
	if r, ok := conn.Session.Load().(*reach); ok {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.giveUp()
		r.heard, r.giveUp = context.WithCancel(conn.Context())
	}
}

// listening returns the way to each other gateway that has subscribers for a folder, and is not silent.
func (r *relay) listening(folder uint64) (reaches []*reach) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	for _, conn := range r.listeners[folder] {
		if to := r.reached[conn.Peer().Name]; to != nil && !to.conn.Silent() && !slices.Contains(reaches, to) {
			reaches = append(reaches, to)
		}
	}
	return reaches
}

// relayAhead returns once every gateway with subscribers holds the request's blocks, which have been checked, and
// has room for its commit. Content then never comes after its update, so it crosses each link once.
// A gateway that fails is passed over: its devices fetch from the block servers.
func (s *Server) relayAhead(ctx context.Context, request *wire.Carry) error {
	reaches := s.relay.listening(request.Folder)
	if len(reaches) == 0 || len(request.Blocks) == 0 && request.BytesEach == 0 {
		return nil
	}
	began := time.Now()
	patience, cancel := context.WithTimeout(ctx, longestWait)
	defer cancel()
	var others sync.WaitGroup
	for _, to := range reaches[1:] {
		others.Go(func() { to.carry(patience, request) })
	}
	reaches[0].carry(patience, request)
	others.Wait()
	s.metrics.waited("relay", time.Since(began))
	if patience.Err() != nil && ctx.Err() == nil {
		return s.refuse("line", "another gateway has had no room for the folder's commits for %v", longestWait)
	}
	return ctx.Err()
}

func (r *reach) carry(ctx context.Context, request *wire.Carry) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r.mu.Lock()
	defer context.AfterFunc(r.heard, cancel)()
	r.mu.Unlock()
	bytes := wire.DataBytes(request.Blocks...)
	place, err := r.sending.Take(ctx, request.Folder, window.Work{Bytes: bytes})
	if err != nil {
		return
	}
	reply, _ := wire.GatewayCarry.Do(ctx, r.conn, request)
	place.Deliver(bytes)
	if reply.GetFull() {
		_, _ = wire.GatewayCarry.Do(ctx, r.conn, &wire.Carry{Folder: request.Folder, BytesEach: request.BytesEach, Op: request.Op, Wait: true})
	}
}

// carry takes in another gateway's content, and reserves room for its delivery.
func (s *Server) carry(ctx context.Context, _ *rpc.Conn, request *wire.Carry) (*wire.CarryReply, error) {
	s.keepInline(request.Folder, request.Blocks)
	if request.BytesEach == 0 {
		return &wire.CarryReply{}, nil
	}
	from := stream{folder: request.Folder}
	work := s.demand(request.Folder, int(request.BytesEach))
	place := s.load.deliveries.TryTake(from, work)
	if place == nil && !request.Wait {
		return &wire.CarryReply{Full: true}, nil
	} else if place == nil {
		var err error
		if place, err = s.load.deliveries.Take(ctx, from, work); err != nil {
			return nil, err
		}
	}
	op := string(request.Op)
	s.relay.reserved.Store(op, place)
	time.AfterFunc(deliverySpan, func() { // The commit may have failed.
		s.relay.reserved.CompareAndDelete(op, place)
		place.Leave()
	})
	return &wire.CarryReply{}, nil
}

// published ends the reservations for other gateways' commits, whose updates now count instead.
func (r *relay) published(revisions []*wire.Revision) {
	for _, revision := range revisions {
		if place, ok := r.reserved.LoadAndDelete(string(revision.Id)); ok {
			place.(*window.Place[stream]).Leave()
		}
	}
}

// small returns the blocks that go inline, apart from those that could not be stored.
func small(blocks []*wire.Block, missing []wire.Hash) []*wire.Block {
	return slices.DeleteFunc(slices.Clone(blocks), func(block *wire.Block) bool {
		return len(block.Data) > wire.MaxInlineBlockBytes || slices.Contains(missing, wire.Hash(block.Hash))
	})
}

func (s *Server) keepInline(folder uint64, blocks []*wire.Block) {
	for _, block := range blocks {
		if blockcodec.Check(block) == nil {
			s.cache.addInline(folder, block)
		}
	}
}

// announce tells every member of a block that a commit will probably name soon. It is only a hint.
func (s *Server) announce(incoming *wire.Incoming) {
	message := &wire.Relay{Folder: incoming.Folder, Incoming: incoming}
	s.relay.mu.RLock()
	listeners := slices.Clone(s.relay.listeners[message.Folder])
	s.relay.mu.RUnlock()
	for _, conn := range listeners {
		_ = wire.GatewayRelay.Send(conn, message)
	}
	s.relayed(message)
}

func (s *Server) relayed(message *wire.Relay) {
	s.keepInline(message.Folder, message.Blocks)
	if message.Incoming == nil {
		return
	}
	frame, err := wire.DeviceIncoming.Encode(message.Incoming)
	for _, c := range s.members(message.Folder) {
		if err == nil && c.device.peer.Name != message.Incoming.Device && c.conn.Backlog() < slowBacklog {
			_ = c.conn.Send(frame)
		}
	}
}

// members lists the subscribers here that may read a folder.
func (s *Server) members(folder uint64) (sessions []*session) {
	sh := s.shardOf(folder)
	if sh == nil || s.roster.checkLease() != nil {
		return nil
	}
	sh.mu.Lock()
	defer sh.mu.Unlock()
	if f := sh.feeds[folder]; f != nil {
		for _, sub := range f.subscribers {
			if sub.session.device.current().check(folder, wire.Permission_READ) == nil {
				sessions = append(sessions, sub.session)
			}
		}
	}
	return sessions
}
