package neighbours

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"vouch/internal/identity"
	"vouch/internal/rpc"
	"vouch/internal/swarm"
	"vouch/internal/wire"
)

// What askers can make a source hold.
const (
	mostWants    = 1024 // On one connection.
	mostRequests = 64   // Likewise.
	requestBytes = 256
)

var (
	errBusy      = rpc.Errorf(rpc.Overloaded, "this source is busy")
	errNotHeld   = rpc.Errorf(rpc.NotFound, "this source does not give that block")
	errMalformed = rpc.Errorf(rpc.Invalid, "a block is named by its hash and its size")
)

// Stock is what a Server gives from. It is asked only for members.
type Stock interface {
	// State says how a block stands. If it is lacking, Server.Tell follows should that change.
	State(asker identity.Peer, want *wire.SiteWant) (wire.SiteNews_State, swarm.Pieces)
	// Open returns a way to a block's pieces, which gives nil for any that is not to be had.
	Open(wire.BlockKey) func(piece int) *wire.Part
	// Pace returns once so many bytes may be given.
	Pace(ctx context.Context, bytes int) error
	// Gave says that pieces, begun at that time, have arrived.
	Gave(began time.Time)
}

// Server gives blocks to the current members of their folders.
type Server struct {
	stock  Stock
	check  CheckMember
	giving func(*wire.SitePieces) // As in Host.
	room   atomic.Int64           // For connections.
	using  sync.RWMutex           // Read-held while the stock is in use.

	mu      sync.Mutex
	giver   swarm.Giver[*asker]
	waiting map[wire.BlockKey]map[*asker]bool
}

// asker is one connection to a Server.
type asker struct {
	*rpc.Conn
	leases   leases
	queue    chan *wire.SiteWant
	requests atomic.Int32
	wants    map[wire.BlockKey]bool // Guarded by Server.mu.
}

// NewServer returns a server that gives so many blocks at once, and takes so many connections.
func NewServer(stock Stock, check CheckMember, gifts, connections int) *Server {
	s := &Server{stock: stock, check: check, giver: swarm.Giver[*asker]{AtOnce: gifts}, waiting: map[wire.BlockKey]map[*asker]bool{}}
	s.room.Store(int64(connections))
	return s
}

// Register adds the server's calls to mux.
func (s *Server) Register(mux *rpc.Mux) {
	mux.Accept, mux.Admit = s.accept, admit
	wire.SourceWant.Handle(mux, s.want)
	wire.SourceGet.Handle(mux, s.get)
}

func (s *Server) accept(conn *rpc.Conn) error {
	if conn.Peer().Role != identity.Device {
		return nil
	} else if s.room.Add(-1) < 0 {
		s.room.Add(1)
		return errBusy
	}
	a := &asker{Conn: conn, leases: leases{conn: conn, check: s.check}, queue: make(chan *wire.SiteWant, mostWants), wants: map[wire.BlockKey]bool{}}
	conn.Session.Store(a)
	go s.attend(a)
	return nil
}

func admit(conn *rpc.Conn, _ rpc.Method, bytes int) (done func(), _ error) {
	a, limited := conn.Session.Load().(*asker)
	if !limited {
		return func() {}, nil
	} else if bytes > requestBytes || a.requests.Load() >= mostRequests {
		return nil, errBusy
	}
	a.requests.Add(1)
	return func() { a.requests.Add(-1) }, nil
}

func malformed(want *wire.SiteWant) bool {
	return len(want.Hash) != wire.HashSize || want.Size > wire.BlockSize
}

func keyOf(want *wire.SiteWant) wire.BlockKey {
	return wire.BlockKey{Folder: want.Folder, Hash: wire.Hash(want.Hash)}
}

func (s *Server) want(conn *rpc.Conn, want *wire.SiteWant) {
	a := conn.Session.Load().(*asker)
	if malformed(want) {
		conn.Refuse(errMalformed)
		return
	}
	if want.Pieces != 0 {
		s.mu.Lock()
		began, given := s.giver.End(time.Now(), a, keyOf(want))
		if s.mu.Unlock(); given {
			s.stock.Gave(began)
		}
		return
	}
	select {
	case a.queue <- want:
	default:
		conn.Refuse(errBusy)
	}
}

// attend answers a connection's wants in order, since each may have to wait for a gateway or the disk.
func (s *Server) attend(a *asker) {
	defer s.leave(a)
	for {
		select {
		case <-a.Context().Done():
			return
		case want := <-a.queue:
			switch key := keyOf(want); {
			case want.Ended:
				s.mu.Lock()
				s.forget(a, key)
				s.mu.Unlock()
			case a.leases.hold(key.Folder) != nil || !s.remember(a, key):
				a.tell(key, wire.SiteNews_DECLINES, 0)
			default:
				s.use(a, func() {
					state, has := s.stock.State(a.Peer(), want)
					a.tell(key, state, has)
				})
			}
		}
	}
}

func (s *Server) use(a *asker, stock func()) {
	s.using.RLock()
	defer s.using.RUnlock()
	if a.Context().Err() == nil {
		stock()
	}
}

// Drain returns once connections that have ended no longer use the stock.
func (s *Server) Drain() {
	s.using.Lock()
	defer s.using.Unlock()
}

func (a *asker) tell(key wire.BlockKey, state wire.SiteNews_State, has swarm.Pieces) {
	wire.SourceNews.Insist(a.Conn, &wire.SiteNews{Folder: key.Folder, Hash: key.Hash[:], State: state, Pieces: uint32(has)})
}

func (s *Server) remember(a *asker, key wire.BlockKey) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(a.wants) >= mostWants {
		return false
	} else if s.waiting[key] == nil {
		s.waiting[key] = map[*asker]bool{}
	}
	s.waiting[key][a], a.wants[key] = true, true
	return true
}

func (s *Server) forget(a *asker, key wire.BlockKey) {
	delete(a.wants, key)
	if delete(s.waiting[key], a); len(s.waiting[key]) == 0 {
		delete(s.waiting, key)
	}
}

func (s *Server) leave(a *asker) {
	s.room.Add(1)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.giver.Leave(a)
	for key := range a.wants {
		s.forget(a, key)
	}
}

// Tell gives news of a block to all who want it.
func (s *Server) Tell(key wire.BlockKey, state wire.SiteNews_State, has swarm.Pieces) {
	s.mu.Lock()
	var told []*asker
	for a := range s.waiting[key] {
		told = append(told, a)
	}
	s.mu.Unlock()
	for _, a := range told {
		a.tell(key, state, has)
	}
}

// get checks the asker before the work, and again before its result leaves.
func (s *Server) get(ctx context.Context, conn *rpc.Conn, want *wire.SiteWant) (*wire.SitePieces, error) {
	a := conn.Session.Load().(*asker)
	if malformed(want) {
		return nil, errMalformed
	} else if err := a.leases.hold(want.Folder); err != nil { //nolint:contextcheck // A lease is the connection's.
		return nil, err
	}
	s.mu.Lock()
	begun := s.giver.Begin(time.Now(), a, keyOf(want))
	if s.mu.Unlock(); !begun {
		return nil, errBusy
	}
	given, bytes := &wire.SitePieces{}, 0
	s.use(a, func() {
		piece := s.stock.Open(keyOf(want))
		for number := range piecesOf(want).Each() {
			part := piece(number)
			given.All, bytes = append(given.All, part), bytes+len(part.GetData())
		}
	})
	if !sound(want, given) {
		return nil, errNotHeld
	} else if err := s.stock.Pace(ctx, bytes); err != nil {
		return nil, err
	} else if s.giving != nil {
		s.giving(given)
	}
	return given, a.leases.hold(want.Folder) //nolint:contextcheck // As above.
}
