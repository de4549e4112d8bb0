package swarm

import (
	"math/rand/v2"
	"slices"
	"time"

	"vouch/internal/wire"
)

// Verb is what a Step asks for.
type Verb int

// The steps, and what answers each.
const (
	Tell  Verb = iota // Send News to Peer.
	Take              // Fetch Pieces from Peer. Took.
	Pass              // Send Pieces to Peer.
	Seek              // Put Request to the Ledger. Sought, unless its turn is over.
	Bring             // Fetch Pieces from the servers. Got, as they come. With none, stop.
	Blame             // Report that Peer is slow.
)

// Step is something for a member to do.
type Step struct {
	Verb Verb
	Need
	Peer    ID
	Pieces  Pieces
	News    *wire.SiteNews
	Request *wire.SeekRequest
}

// ID is a device or a cache. A name alone may have passed to another device.
type ID struct{ Name, Key string }

// IDOf returns a source's.
func IDOf(s *wire.Source) ID { return ID{s.Name, string(s.Key)} }

// Need describes a block that a member wants.
type Need struct {
	Key   wire.BlockKey
	Size  int
	Fresh bool // It has only just been uploaded, so nobody has it from before.
	First bool // Its file cannot be opened without it.
	Share bool // Several members had better bring it in.
	Alone bool // It is to come from the servers, whoever has it.
}

// Tick is how late a Member may learn that time has passed.
const Tick = 20 * time.Millisecond

// Member is one's part in trading pieces. After any other call, and every Tick while it is Waiting, call Next. The zero value is ready.
type Member struct {
	// Reluctant says that it would be a poor source, so others had better bring blocks in.
	Reluctant bool
	// Mute has it offer nothing.
	Mute bool
	// Load is its Giver's.
	Load int
	// MayPass reports whether a peer is known to be a member of a folder at this moment, and has room for more.
	MayPass func(to ID, folder uint64) bool
	// Random must differ among members, so that they take different pieces first.
	Random rand.PCG

	blocks map[wire.BlockKey]*block // Those that it or a peer wants.
	wants  []*block                 // Those that a program awaits come first, then those that begin a file, and then the oldest.
	peers  map[ID]*peer
	untold []*peer // Those that may be owed news.
	takes  []*take
	steps  []Step

	delivered int       // Pieces that takes have brought.
	fed       time.Time // When a piece last came.
	lately    [2]int    // Pieces that it has brought in since the last look, and before that.
	fell      time.Time // When a feeder last fell behind.
	checked   time.Time // When every want last was. Zero if that is due.
	resigned  time.Time // As a root.
	looked    time.Time
	times     samples       // Of takes.
	paces     samples       // The time for each piece that came during a take.
	servers   time.Duration // Their last pace.
}

type block struct {
	Need
	links []*link
	*want // Nil if only peers want it.
}

type want struct {
	lacking, bringing Pieces
	since             time.Time
	awaited           time.Time // Since when, if at all.
	moved             time.Time // When it last had reason to go on waiting.
	fed               time.Time // When a piece last came.
	offers
	search
}

// link is where one peer stands on one block.
type link struct {
	*peer
	state              wire.SiteNote_State
	has, told          Pieces // Its own, and those that it knows the member to have.
	stripe             Pieces // What it is to pass on to the member.
	owed, passed       Pieces // The reverse, and what has been.
	coming, toldComing Pieces // What it expects from elsewhere, and knows the member to.
	asked              time.Time
	heard              bool
	reliedOn           bool // It is said to be getting the block.
	failed             bool // Nothing is taken from it.
	reported           bool // The Ledger knows that it is of no use.
}

type peer struct {
	ID
	cache    bool
	links    int
	news     *wire.SiteNews // What is yet to be sent. Not nil while it is among the untold.
	toldAt   time.Time
	spoke    time.Time // Zero unless it is connected.
	load     int
	streamed [2]int    // Pieces that it has passed on since the last look, and before that.
	fell     time.Time // When it last fell behind as a feeder.
	fedAt    time.Time
	shunned  time.Time // Until when.
	record
}

// Waiting reports whether time alone may bring further steps.
func (m *Member) Waiting() bool { return len(m.wants) > 0 }

// Uses reports whether anything is under way with a peer, or it has spoken since some time.
func (m *Member) Uses(id ID, since time.Time) bool {
	p := m.peers[id]
	return p != nil && (p.takes+p.links > 0 || p.spoke.After(since))
}

// Needs reports whether a peer is a source of anything that is wanted.
func (m *Member) Needs(id ID) bool {
	return slices.ContainsFunc(m.wants, func(b *block) bool { return b.linkOf(m.peers[id]) != nil })
}

// Next returns what to do now.
func (m *Member) Next(now time.Time) []Step {
	if now.Sub(m.checked) >= Tick { // Pieces come too often for each to be worth this.
		m.checked = now
		m.lookFurther(now)
		m.watchStreams(now)
	}
	m.takeMore(now)
	m.tell(now)
	steps := m.steps
	m.steps = nil
	return steps
}

func (m *Member) peerOf(now time.Time, id ID) *peer {
	if m.peers == nil {
		m.peers = map[ID]*peer{}
	}
	if m.peers[id] == nil {
		for id, p := range m.peers {
			if now.After(p.shunned) && !m.Uses(id, time.Time{}) {
				delete(m.peers, id)
			}
		}
		m.peers[id] = &peer{ID: id}
	}
	return m.peers[id]
}

func (m *Member) blockOf(need Need) *block {
	if m.blocks == nil {
		m.blocks = map[wire.BlockKey]*block{}
	}
	if m.blocks[need.Key] == nil {
		m.blocks[need.Key] = &block{Need: need}
	}
	return m.blocks[need.Key]
}

// wanted returns nil for a block that is not.
func (m *Member) wanted(key wire.BlockKey) *block {
	if b := m.blocks[key]; b != nil && b.want != nil {
		return b
	}
	return nil
}

func (b *block) linkOf(p *peer) *link {
	if b != nil {
		if i := slices.IndexFunc(b.links, func(l *link) bool { return l.peer == p }); i >= 0 {
			return b.links[i]
		}
	}
	return nil
}

func (b *block) addLink(now time.Time, p *peer) *link {
	l := &link{peer: p, asked: now, failed: now.Before(p.shunned)}
	b.links, p.links = append(b.links, l), p.links+1
	return l
}

// unlink forgets a block that nobody wants any more.
func (m *Member) unlink(b *block, which func(*link) bool) {
	b.links = slices.DeleteFunc(b.links, func(l *link) bool {
		if which(l) {
			l.links--
		}
		return which(l)
	})
	if b.want == nil && len(b.links) == 0 {
		delete(m.blocks, b.Key)
	}
}

// Want begins on a block that is not wanted already. End ends it.
func (m *Member) Want(now time.Time, need Need, sources []*wire.Source) {
	b := m.blockOf(need)
	m.checked = time.Time{}
	b.Need, b.want = need, &want{lacking: PiecesOf(need.Size), since: now, moved: now}
	b.due = now.Add(m.modesty(now, need, len(sources)))
	place := len(m.wants)
	for need.First && place > 0 && !m.wants[place-1].urgent() {
		place--
	}
	m.wants = slices.Insert(m.wants, place, b)
	for _, l := range b.links {
		l.failed = now.Before(l.shunned)
		m.note(b, l, wire.SiteNote_WANTS)
	}
	for _, s := range sources {
		if !s.Calls || !need.Fresh {
			m.ask(now, b, s).reliedOn = s.Cache
		}
	}
}

func (m *Member) ask(now time.Time, b *block, s *wire.Source) *link {
	p := m.peerOf(now, IDOf(s))
	l := b.linkOf(p)
	if p.cache = s.Cache; l == nil {
		l = b.addLink(now, p)
	} else if s.Stripe == 0 || l.reliedOn && l.stripe == 0 {
		return l
	}
	if l.stripe |= Pieces(s.Stripe); !l.failed || !p.spoke.IsZero() { // A poor source may still need what the member has.
		m.note(b, l, wire.SiteNote_WANTS)
	}
	return l
}

func (b *block) urgent() bool { return b.First || !b.awaited.IsZero() }

// Hurry says that a program is waiting for a block.
func (m *Member) Hurry(now time.Time, key wire.BlockKey) {
	if b := m.wanted(key); b != nil && b.awaited.IsZero() {
		place := slices.IndexFunc(m.wants, func(other *block) bool { return other.awaited.IsZero() })
		b.awaited = now
		m.wants = slices.Insert(slices.DeleteFunc(m.wants, func(other *block) bool { return other == b }), place, b)
	}
}

// Got says that checked pieces have come, from wherever. It reports whether the block is whole.
func (m *Member) Got(now time.Time, key wire.BlockKey, pieces Pieces) bool {
	b := m.wanted(key)
	if b == nil || b.lacking&pieces == 0 {
		return false
	}
	b.lacking, b.moved, b.fed, m.fed = b.lacking&^pieces, now, now, now
	m.brought(now, b, pieces)
	return b.lacking == 0
}

// End says that a block is wanted no longer, and what those who want it are to hear.
func (m *Member) End(key wire.BlockKey, state wire.SiteNote_State) {
	b := m.wanted(key)
	if state != wire.SiteNote_DECLINES {
		b.lacking = 0
	}
	m.yield(b)
	m.wants, b.want = slices.DeleteFunc(m.wants, func(other *block) bool { return other == b }), nil
	for _, l := range b.links {
		if (l.state == wire.SiteNote_WANTS || l.state == wire.SiteNote_LACKS) && (!l.failed || !l.spoke.IsZero()) {
			m.note(b, l, state)
		}
	}
	m.unlink(b, func(*link) bool { return true })
}

// Shun says that nothing is to be taken from a peer for a while.
func (m *Member) Shun(now time.Time, id ID, lasting time.Duration) {
	p := m.peerOf(now, id)
	if until := now.Add(lasting); until.After(p.shunned) {
		p.shunned = until
	}
	for _, b := range m.wants {
		if l := b.linkOf(p); l != nil {
			l.failed, m.checked = true, time.Time{}
		}
	}
}

// Gone is Shun for a peer whose connection has ended, and which has forgotten what it was told.
func (m *Member) Gone(now time.Time, id ID, lasting time.Duration) {
	m.Shun(now, id, lasting)
	p := m.peers[id]
	m.untold, p.news, p.spoke = slices.DeleteFunc(m.untold, func(other *peer) bool { return other == p }), nil, time.Time{}
	for _, b := range m.blocks {
		if l := b.linkOf(p); l != nil && b.want != nil {
			l.state = wire.SiteNote_DECLINES
		} else if l != nil {
			m.unlink(b, func(other *link) bool { return other == l })
		}
	}
}
