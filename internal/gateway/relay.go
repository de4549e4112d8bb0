package gateway

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"vouch/internal/blockcodec"
	"vouch/internal/gateway/admission"
	"vouch/internal/gateway/cache"
	"vouch/internal/gateway/window"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

const (
	// carryPatience is many times what a healthy path takes over all that its allowance lets in.
	carryPatience = 3 * time.Second
	// comingPatience is how long fetches wait for content that a commit has overtaken, before the block servers are asked.
	comingPatience = 2 * time.Second
	// spareBacklog is how much may be queued for another gateway, for content that has taken no allowance to follow it.
	spareBacklog = 2 << 20
)

// reach is a connection that carries content to another gateway, at that one's pace.
type reach struct {
	conn      *rpc.Conn
	allowance *admission.Peer
	late      atomic.Int32 // Content that has been on its way for over carryPatience. Nothing follows it.
	members   sync.Map     // How many subscribers it last had, by folder.
}

// route leads to one gateway's subscribers of a folder.
type route struct {
	*reach
	listener *rpc.Conn // The one that it dialled, on which a word waits behind no content.
	members  int
}

// routes leaves out gateways that are silent or late. One that has yet to tell its subscribers is taken to have as many as this one.
func (r *relay) routes(folder uint64, ours int) (routes []route) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, conn := range r.listeners[folder] {
		to := r.reached[conn.Peer().Name]
		if to == nil || to.conn.Silent() || to.late.Load() > 0 || slices.ContainsFunc(routes, func(r route) bool { return r.reach == to }) {
			continue
		}
		members := max(ours, 1)
		if told, known := to.members.Load(folder); known {
			members = told.(int)
		}
		routes = append(routes, route{to, conn, members})
	}
	return routes
}

// relaying gives every gateway with subscribers a commit's small blocks, and owes each the room for their delivery.
// The commit waits for none of them. If it may overtake its content they are told so, and that still crosses each link once.
// A gateway that fails, or whose path is slow, is passed over: its devices fetch from the block servers.
type relaying struct {
	server  *Server
	place   *window.Place[stream]
	request *wire.Carry
	started bool

	mu        sync.Mutex
	underWay  []*rpc.Conn // The listeners of those that have yet to get the content.
	overtakes bool        // They have been told that it is coming.
}

// start needs all the blocks to have been checked, apart from the missing ones. With any of those, no commit follows.
func (r *relaying) start(missing []wire.Hash) {
	if r.started {
		return
	}
	r.started = true
	s, request := r.server, r.request
	routes := s.relay.routes(request.Folder, s.countMembers(request.Folder))
	if len(routes) == 0 {
		return
	}
	if request.Blocks = relayable(request.Blocks, missing); len(missing) > 0 {
		request.BytesEach = 0
	}
	if len(request.Blocks) == 0 && request.BytesEach == 0 {
		return
	}
	for _, to := range routes {
		r.underWay = append(r.underWay, to.listener)
	}
	for _, to := range routes {
		r.carry(to)
	}
}

func relayable(blocks []*wire.Block, missing []wire.Hash) []*wire.Block {
	return slices.DeleteFunc(slices.Clone(blocks), func(block *wire.Block) bool {
		return len(block.Data) > wire.MaxInlineBlockBytes || slices.Contains(missing, wire.Hash(block.Hash))
	})
}

// carry asks a second time only if there is no room yet, which tells a long line there from a slow path.
func (r *relaying) carry(to route) {
	request, metrics, began := r.request, r.server.metrics, time.Now()
	settle := r.place.Owe(admission.Relay{To: to.allowance, Bytes: max(to.members*int(request.BytesEach), wire.DataBytes(request.Blocks...))})
	answered := func(_ *wire.CarryReply, err error) {
		settle(err == nil)
		metrics.waited("relay", time.Since(began))
	}
	patience := time.AfterFunc(carryPatience, func() {
		to.late.Add(1)
		settle(false)
	})
	wire.GatewayCarry.Start(to.conn, request, func(reply *wire.CarryReply, err error) {
		if r.arrived(to.listener); !patience.Stop() {
			to.late.Add(-1)
		}
		if members := int(reply.GetMembers()); members > 0 && members != to.members {
			to.reach.members.Store(request.Folder, members)
		}
		if reply.GetFull() {
			wire.GatewayCarry.Start(to.conn, &wire.Carry{Folder: request.Folder, BytesEach: request.BytesEach, Wait: true}, answered)
		} else {
			answered(reply, err)
		}
	})
}

// overtake comes before the commit is proposed.
func (r *relaying) overtake() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.overtakes && len(r.request.Blocks) > 0 {
		r.overtakes = true
		for _, listener := range r.underWay {
			r.tell(listener, false)
		}
	}
}

func (r *relaying) arrived(listener *rpc.Conn) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.underWay = without(r.underWay, listener); r.overtakes {
		r.tell(listener, true)
	}
}

// tell may fail: the content is then read once more, or awaited for comingPatience.
func (r *relaying) tell(listener *rpc.Conn, ended bool) {
	_ = wire.GatewayRelay.Send(listener, &wire.Relay{Folder: r.request.Folder, Coming: wire.JoinHashes(hashesOf(r.request.Blocks)), Ended: ended})
}

// relayPut passes on small blocks that were put ahead of their commit, wherever nothing waits behind them.
func (s *Server) relayPut(folder uint64, blocks []*wire.Block) {
	request := &wire.Carry{Folder: folder, Blocks: relayable(blocks, nil)}
	for _, to := range s.relay.routes(folder, 0) {
		if len(request.Blocks) > 0 && to.conn.Backlog() < spareBacklog {
			wire.GatewayCarry.Start(to.conn, request, func(*wire.CarryReply, error) {})
		}
	}
}

// carry takes in another gateway's content, and answers once there is room for its delivery, or that there is none yet.
func (s *Server) carry(ctx context.Context, _ *rpc.Conn, request *wire.Carry) (_ *wire.CarryReply, err error) {
	s.keepInline(request.Folder, request.Blocks)
	members := s.countMembers(request.Folder)
	reply := &wire.CarryReply{Members: uint32(members)}
	if request.BytesEach == 0 {
		return reply, nil
	}
	from, work := stream{folder: request.Folder}, window.Work{Bytes: members * int(request.BytesEach)}
	place := s.load.deliveries.TryTake(from, work)
	if place != nil {
		s.sendAhead(request.Folder, request.Blocks, nil)
	} else if reply.Full = !request.Wait; reply.Full {
		return reply, nil
	} else if place, err = s.load.deliveries.Take(ctx, from, work); err != nil {
		return nil, err
	}
	place.Expire(admission.RelayHold)
	return reply, nil
}

func (s *Server) keepInline(folder uint64, blocks []*wire.Block) {
	for _, block := range blocks {
		if blockcodec.Check(block) == nil {
			s.cache.AddInline(folder, block)
			s.relay.coming.End(cache.Key{Folder: folder, Hash: wire.Hash(block.Hash)})
		}
	}
}

// expect hears which content another gateway's commit may overtake.
func (s *Server) expect(message *wire.Relay) {
	for _, hash := range wire.SplitHashes(message.Coming) {
		if key := (cache.Key{Folder: message.Folder, Hash: hash}); message.Ended {
			s.relay.coming.End(key)
		} else if s.cache.Get(key) == nil {
			s.relay.coming.Expect(key, comingPatience)
		}
	}
}
