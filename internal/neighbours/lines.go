package neighbours

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"vouch/internal/identity"
	"vouch/internal/rpc"
	"vouch/internal/swarm"
	"vouch/internal/wire"
)

const (
	// What a peer can make an Exchange hold.
	mostNews, mostRequests, messageBytes = 256, 64, swarm.MostNotes * 128

	idleTime = 20 * time.Second
	// How long a source is left alone after it has gone, kept a caller waiting, or sent wrong bytes.
	shunGone, shunSilent, shunWrong = 2 * time.Second, 30 * time.Second, 10 * time.Minute
)

var (
	errBusy      = rpc.Errorf(rpc.Overloaded, "this source is busy")
	errMalformed = rpc.Errorf(rpc.Invalid, "a block is named by its hash and its size")
	errGone      = errors.New("the peer has gone")
	errSilent    = errors.New("the peer does not answer")
)

// line is the way to a peer, whichever called. If both did at once it has two connections, which end together.
type line struct {
	id       swarm.ID
	life     context.Context
	end      context.CancelCauseFunc
	leases   leases
	inbox    chan *wire.SiteNews
	unread   atomic.Int32 // News that has entered the inbox, and has yet to be heard.
	requests atomic.Int32

	// These are guarded by Exchange.mu.
	conn    *rpc.Conn    // Nil while it is being dialled.
	unsent  []swarm.Step // What it is to be told.
	sent    [2]int64     // The connection's count at the last two samples.
	sampled time.Time
}

// keepsUp reports that no more is queued for the peer than it has lately taken, since that cannot be called back. It needs the exchange locked.
func (l *line) keepsUp() bool {
	const sampleTime = 400 * time.Millisecond
	if time.Since(l.sampled) > sampleTime {
		l.sent, l.sampled = [2]int64{l.conn.Sent(), l.sent[0]}, time.Now()
	}
	return int64(l.conn.Backlog()) <= l.conn.Sent()-l.sent[1]
}

// open needs mu.
func (x *Exchange) open(ctx context.Context, id swarm.ID) *line {
	l := &line{id: id, inbox: make(chan *wire.SiteNews, mostNews)}
	l.life, l.end = context.WithCancelCause(ctx)
	l.leases = leases{life: l.life, end: l.end, peer: identity.Peer{Role: identity.Device, Name: id.Name, Key: []byte(id.Key)}, check: x.check}
	x.lines[id] = l
	go func() {
		x.attend(l)
		x.decide(func(now time.Time) { x.close(now, l) })
	}()
	return l
}

func (x *Exchange) close(now time.Time, l *line) {
	var shun time.Duration
	if cause := context.Cause(l.life); !errors.Is(cause, context.Canceled) && x.device != nil && (l.conn == nil || x.member.Needs(l.id)) {
		if shun = shunGone; errors.Is(cause, errSilent) {
			shun = shunSilent
		}
		x.device.lost(l.id)
	}
	delete(x.lines, l.id)
	x.giver.Leave(l)
	x.member.Gone(now, l.id, shun)
}

// attach needs mu.
func (x *Exchange) attach(l *line, conn *rpc.Conn) {
	context.AfterFunc(conn.Context(), func() { l.end(errGone) })
	context.AfterFunc(l.life, conn.Close)
	if l.conn == nil {
		l.conn = conn
		for _, step := range l.unsent {
			x.send(l, step)
		}
		l.unsent = nil
	}
}

// Register adds to mux what peers that call may use.
func (x *Exchange) Register(mux *rpc.Mux) {
	mux.Accept = x.accept
	x.serve(mux, func(conn *rpc.Conn) *line {
		l, _ := conn.Session.Load().(*line)
		return l
	})
}

func (x *Exchange) accept(conn *rpc.Conn) error {
	x.mu.Lock()
	defer x.mu.Unlock()
	if conn.Peer().Role != identity.Device {
		return nil
	} else if x.room == 0 {
		return errBusy
	}
	x.room--
	context.AfterFunc(conn.Context(), func() { x.decide(func(time.Time) { x.room++ }) })
	id := swarm.ID{Name: conn.Peer().Name, Key: string(conn.Peer().Key)}
	if x.lines[id] == nil {
		x.open(context.Background(), id)
	}
	conn.Session.Store(x.lines[id])
	x.attach(x.lines[id], conn)
	return nil
}

// serve has lineOf return nil only for a peer that may use none of the calls.
func (x *Exchange) serve(mux *rpc.Mux, lineOf func(*rpc.Conn) *line) {
	mux.Admit = func(conn *rpc.Conn, method rpc.Method, bytes int) (done func(), _ error) {
		l := lineOf(conn)
		if l == nil {
			return func() {}, nil
		} else if bytes > messageBytes && (method.ID != wire.SourcePass.ID || bytes > 2*wire.BlockSize || x.device == nil) || l.requests.Load() >= mostRequests {
			return nil, errBusy
		}
		l.requests.Add(1)
		return func() { l.requests.Add(-1) }, nil
	}
	wire.SourceNews.Handle(mux, func(conn *rpc.Conn, news *wire.SiteNews) { x.receive(conn, lineOf(conn), news) })
	wire.SourcePass.Handle(mux, func(conn *rpc.Conn, passed *wire.SitePieces) { x.passed(lineOf(conn), passed) })
	wire.SourceGet.Handle(mux, func(ctx context.Context, conn *rpc.Conn, want *wire.SiteWant) (*wire.SitePieces, error) {
		return x.give(ctx, lineOf(conn), want)
	})
}

func malformed(hash []byte, size uint32) bool {
	return len(hash) != wire.HashSize || size <= wire.MaxSmallBytes || size > wire.BlockSize
}

// receive hears news at once, unless it has to wait for a gateway, or behind other news that does.
func (x *Exchange) receive(conn *rpc.Conn, l *line, news *wire.SiteNews) {
	if slices.ContainsFunc(news.Notes, func(n *wire.SiteNote) bool { return malformed(n.Hash, n.Size) }) {
		conn.Refuse(errMalformed)
		return
	}
	if l.unread.Load() == 0 {
		heard, trusted := false, conn.Peer().Role == identity.Cache
		x.decide(func(now time.Time) {
			if l.conn == nil { // Its dial has yet to return.
				x.attach(l, conn)
			}
			heard = trusted || !slices.ContainsFunc(news.Notes, func(n *wire.SiteNote) bool {
				return n.State == wire.SiteNote_WANTS && (x.flights[swarm.KeyOf(n)] == nil || !l.leases.holds(n.Folder))
			})
			if heard {
				x.hear(now, l, news)
			}
		})
		if heard {
			return
		}
	}
	l.unread.Add(1)
	select {
	case l.inbox <- news:
	case <-l.life.Done():
	}
}

// hear needs mu.
func (x *Exchange) hear(now time.Time, l *line, news *wire.SiteNews) (questions []*wire.SiteNote) {
	if x.lines[l.id] != l {
		return nil
	}
	for range min(news.Taken, mostRequests) {
		if began, given := x.giver.End(now, l); given && x.device != nil {
			x.device.uploads.gave(began)
		}
	}
	return x.member.Heard(now, l.id, news)
}

// attend reads a line's inbox, until it ends or is idle.
func (x *Exchange) attend(l *line) {
	for used := true; ; {
		select {
		case <-l.life.Done():
			return
		case news := <-l.inbox:
			x.answer(l, news)
			l.unread.Add(-1)
		case <-time.After(idleTime):
			if x.decide(func(now time.Time) { used = x.member.Uses(l.id, now.Add(-idleTime)) }); !used {
				l.end(nil)
			}
		}
	}
}

// answer tells one that is no member nothing of a block.
func (x *Exchange) answer(l *line, news *wire.SiteNews) {
	refusals := &wire.SiteNews{}
	for _, n := range news.Notes {
		if n.State == wire.SiteNote_WANTS && l.leases.hold(n.Folder) != nil {
			n.State, refusals.Notes = wire.SiteNote_DECLINES, append(refusals.Notes, n)
		}
	}
	var questions []*wire.SiteNote
	x.decide(func(now time.Time) {
		if questions = x.hear(now, l, news); len(refusals.Notes) > 0 && l.conn != nil {
			wire.SourceNews.Insist(l.conn, refusals)
		}
	})
	states := make([]wire.SiteNote_State, len(questions))
	x.use(l, func() {
		for i, question := range questions {
			states[i] = x.stock.State(l.leases.peer, question)
		}
	})
	x.decide(func(time.Time) {
		for i, question := range questions {
			x.member.Answer(l.id, swarm.KeyOf(question), states[i])
		}
	})
}
