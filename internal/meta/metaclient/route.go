package metaclient

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"vouch/internal/clock"
	"vouch/internal/gather"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

const (
	// A paused or cut-off leader returns no error, so a call that has waited
	// this long asks the other servers whether someone else leads by now,
	// unless the leader has answered another call in that time.
	patience       = 250 * time.Millisecond
	locateInterval = 50 * time.Millisecond
	locateTimeout  = 2 * time.Second
	retryPause     = 50 * time.Millisecond
)

// route is a belief about who leads. Replacing it ends the calls that rely on it.
type route struct {
	server   string // Empty while nobody is known.
	replaced context.Context
	replace  context.CancelFunc
	answered moment
	vetted   [lanes]atomic.Pointer[rpc.Conn]
	vetting  [lanes]chan struct{} // Held by the one call that asks for all.
}

// moment is when something last happened.
type moment struct{ at atomic.Pointer[time.Time] }

func (m *moment) note() { m.at.Store(new(time.Now())) }

func (m *moment) within(span time.Duration) bool {
	at := m.at.Load()
	return at != nil && time.Since(*at) < span
}

// group is the client's knowledge of one Raft group.
type group struct {
	id        uint32
	batcher   batcher
	heads     *gather.Line[[]uint64, heads]
	logs      *gather.Line[*wire.LogRequest, *wire.LogReply]
	follower  atomic.Pointer[follower]
	seen      atomic.Pointer[wire.HistoryMark]
	committed moment
	asking    sync.Map // The addresses that have yet to say who leads.

	mu      sync.Mutex
	route   *route
	term    uint64 // Claims from earlier terms are ignored.
	located time.Time
	problem error // The best explanation so far for having no leader.
}

func newRoute(server string) *route {
	r := &route{server: server}
	for lane := range r.vetting {
		r.vetting[lane] = make(chan struct{}, 1)
	}
	r.replaced, r.replace = context.WithCancel(context.Background())
	return r
}

func (c *Client) group(id uint32) *group {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.groups[id] == nil {
		c.groups[id] = &group{id: id, route: newRoute(""), batcher: newBatcher(), heads: c.newHeadsLine(id), logs: c.newLogLine(id)}
	}
	return c.groups[id]
}

func (g *group) currentRoute() *route {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.route
}

// hear weighs one server's claim about who leads.
func (g *group) hear(leader string, term uint64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if leader == "" || term < g.term {
		return
	}
	g.term, g.problem = term, nil
	if leader != g.route.server {
		g.route.replace()
		g.route = newRoute(leader)
	}
}

// doubt lets any claim replace a route that has just failed.
func (g *group) doubt(failed *route) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.route == failed {
		g.term = 0
	}
}

// explain keeps a reason for having no leader. A server's own account beats a
// failure to reach one.
func (g *group) explain(problem error, firstHand bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if firstHand || g.problem == nil {
		g.problem = problem
	}
}

// denial returns, once, a server's refusal to say who leads. No waiting would end it.
func (g *group) denial() (refusal error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if rpc.CodeOf(g.problem) == rpc.Denied {
		refusal, g.problem = g.problem, nil
	}
	return refusal
}

func (g *group) giveUp(ctx context.Context, last error) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.problem != nil {
		last = g.problem
	}
	if last == nil {
		return ctx.Err()
	}
	return errors.Join(rpc.Errorf(rpc.Unavailable, "metadata group %d did not answer: %v", g.id, last), ctx.Err())
}

// informants lists the group's servers, and one other in case the map is out of date.
func (c *Client) informants(id uint32) []string {
	m, others := c.Map(), c.addresses()
	at := slices.IndexFunc(m.GetGroups(), func(g *wire.Group) bool { return g.Id == id })
	if at < 0 {
		return others
	}
	var members []string
	for _, server := range m.Servers {
		if slices.Contains(m.Groups[at].Servers, server.Name) {
			members = append(members, server.Address)
		}
	}
	if others = slices.DeleteFunc(others, func(address string) bool { return slices.Contains(members, address) }); len(others) > 0 {
		members = append(members, others[rand.N(len(others))])
	}
	return members
}

// locate asks who leads, and does not wait for answers. No server is asked again
// before it has answered, so that the questions thin out as a cluster gets busy.
func (c *Client) locate(g *group) {
	g.mu.Lock()
	recent := time.Since(g.located) < locateInterval
	if !recent {
		g.located = time.Now()
	}
	g.mu.Unlock()
	if recent {
		return
	}
	request := &wire.LocateRequest{Group: g.id, MapVersion: c.Map().GetVersion()}
	for _, address := range c.informants(g.id) {
		if _, waiting := g.asking.LoadOrStore(address, nil); waiting {
			continue
		}
		go func() {
			defer g.asking.Delete(address)
			c.askWhoLeads(g, c.remoteAt(address), request)
		}()
	}
}

// askWhoLeads takes an answer however late it is, or a starved client would never find a leader.
func (c *Client) askWhoLeads(g *group, server *remote, request *wire.LocateRequest) {
	missed := func(err error) {
		if g.explain(err, rpc.CodeOf(err) == rpc.Denied); c.adrift() {
			server.doubt()
		}
	}
	waiting, answered := context.WithCancel(c.life)
	go func() {
		for clock.Sleep(waiting, locateTimeout) {
			missed(context.DeadlineExceeded)
		}
	}()
	reply, err := wire.MetaLocate.Do(waiting, server.link(vital), request)
	if answered(); err != nil {
		missed(err)
		return
	}
	server.answered.note()
	c.Learn(reply.Map)
	if reply.Problem != "" {
		g.explain(errors.New(reply.Problem), true)
	}
	g.hear(reply.Leader, reply.Term)
}

// attempt is one try at a call. It may reset slow to show that it is alive.
type attempt func(ctx context.Context, leader *rpc.Conn, slow *time.Timer) error

// onLeader repeats try until it succeeds, fails for good or runs out of time.
func (c *Client) onLeader(ctx context.Context, id uint32, lane lane, try attempt) error {
	var last error
	var failing time.Time
	for {
		if m := c.Map(); m != nil && !slices.ContainsFunc(m.Groups, func(g *wire.Group) bool { return g.Id == id }) {
			return rpc.Errorf(rpc.NotFound, "the cluster has no shard %d", id)
		}
		g := c.group(id)
		r, pause := g.currentRoute(), retryPause
		if r.server != "" {
			err := c.tryRoute(ctx, g, r, lane, try)
			switch {
			case err == nil:
				return nil
			case ctx.Err() != nil:
				return g.giveUp(ctx, last)
			case r.replaced.Err() != nil:
				continue
			case !rpc.Retryable(err):
				return err
			}
			last, pause = err, max(pause, rpc.AsError(err).RetryAfter)
			g.doubt(r)
		}
		if err := g.denial(); err != nil {
			return err
		}
		if failing.IsZero() {
			failing = time.Now()
		} else if limit := time.Duration(c.maxOutage.Load()); limit != 0 && time.Since(failing) > limit {
			return g.giveUp(ctx, cmp.Or(last, errors.New("it has no leader")))
		}
		c.locate(g)
		select {
		case <-r.replaced.Done():
		case <-time.After(pause):
		case <-ctx.Done():
			return g.giveUp(ctx, last)
		case <-c.life.Done():
			return errClosed
		}
	}
}

func (c *Client) tryRoute(ctx context.Context, g *group, r *route, lane lane, try attempt) error {
	leader, err := c.remoteNamed(r.server)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer context.AfterFunc(r.replaced, cancel)()
	var slow *time.Timer
	slow = time.AfterFunc(time.Hour, func() {
		if ctx.Err() != nil {
			return
		}
		if !r.answered.within(patience) {
			c.locate(g)
			leader.doubt()
		}
		slow.Reset(2 * locateInterval)
	})
	defer slow.Stop()
	defer cancel()
	slow.Reset(patience)
	conn, err := leader.link(lane).Connect(ctx)
	if err == nil {
		err = g.vet(ctx, r, lane, conn)
	}
	if err == nil {
		err = try(ctx, conn, slow)
	}
	if err == nil {
		r.answered.note()
		leader.answered.note()
	} else if rpc.CodeOf(err) == rpc.Unavailable && ctx.Err() == nil {
		leader.doubt()
	}
	return err
}

func call[Request, Reply any](ctx context.Context, c *Client, group uint32, lane lane, method rpc.Call[Request, Reply], request *Request) (reply *Reply, err error) {
	err = c.onLeader(ctx, group, lane, func(ctx context.Context, leader *rpc.Conn, _ *time.Timer) error {
		reply, err = method.Do(ctx, leader, request)
		return err
	})
	return reply, err
}
