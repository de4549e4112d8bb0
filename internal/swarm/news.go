package swarm

import (
	"time"

	"vouch/internal/wire"
)

const (
	// mostLinks bounds the blocks that one peer can have a member remember.
	mostLinks = 1024
	// MostNotes go in one message.
	MostNotes = 64
)

// A member that has gifts enough to fill its link tells a peer of new pieces only once in newsTime.
const newsTime, idleLoad = 30 * time.Millisecond, 2

// Heard takes a peer's news. It returns the notes that need an Answer: those of blocks that the member does not want.
func (m *Member) Heard(now time.Time, from ID, news *wire.SiteNews) (questions []*wire.SiteNote) {
	p := m.peerOf(now, from)
	p.spoke, p.load = now, int(min(news.Load, mostLinks))
	for _, n := range news.Notes {
		key := KeyOf(n)
		b := m.blocks[key]
		l := b.linkOf(p)
		asks := n.State == wire.SiteNote_WANTS && (l == nil || l.state != wire.SiteNote_WANTS && (l.heard || l.failed))
		if l == nil {
			if !asks || p.links >= mostLinks {
				continue
			}
			b = m.blockOf(Need{Key: key, Size: int(n.Size)})
			l = b.addLink(now, p)
		}
		if n.State != wire.SiteNote_WANTS || !l.heard {
			m.checked = time.Time{}
		}
		switch l.state, l.heard, l.has = n.State, true, 0; n.State {
		case wire.SiteNote_HAS:
			l.has = PiecesOf(b.Size)
		case wire.SiteNote_WANTS:
			if l.stripe&l.coming&^Pieces(n.Pieces|n.Coming) != 0 && b.want != nil { // Its own feeder has failed.
				l.stripe, b.due, m.checked = 0, now, time.Time{}
			}
			l.has, l.owed, l.coming = Pieces(n.Pieces), Pieces(n.Stripe), Pieces(n.Coming)
		}
		switch {
		case b.want == nil && n.State != wire.SiteNote_WANTS:
			m.unlink(b, func(other *link) bool { return other == l })
		case b.want == nil && asks:
			questions = append(questions, n)
		case asks:
			m.note(b, l, wire.SiteNote_WANTS)
		}
	}
	return questions
}

// KeyOf returns the block that a message names, with a hash of the right length.
func KeyOf(message interface {
	GetFolder() uint64
	GetHash() []byte
},
) wire.BlockKey {
	return wire.BlockKey{Folder: message.GetFolder(), Hash: wire.Hash(message.GetHash())}
}

// Answer says how such a block stands. A peer hears more only of one that is lacking, should the member come to want it.
func (m *Member) Answer(to ID, key wire.BlockKey, state wire.SiteNote_State) {
	b := m.blocks[key]
	if l := b.linkOf(m.peers[to]); l != nil && b.want == nil {
		if m.note(b, l, state); state != wire.SiteNote_LACKS {
			m.unlink(b, func(other *link) bool { return other == l })
		}
	}
}

func (m *Member) newsFor(p *peer) *wire.SiteNews {
	if p.news == nil {
		p.news, m.untold = &wire.SiteNews{}, append(m.untold, p)
	}
	return p.news
}

func (m *Member) note(b *block, l *link, state wire.SiteNote_State) {
	news := m.newsFor(l.peer)
	n := &wire.SiteNote{Folder: b.Key.Folder, Hash: new(b.Key.Hash)[:], Size: uint32(b.Size), State: state}
	if l.told = m.offers(b); b.want != nil {
		l.toldComing = b.coming
		n.Pieces, n.Stripe, n.Coming = uint64(l.told), uint64(l.stripe), uint64(b.coming)
	}
	if news.Notes = append(news.Notes, n); len(news.Notes) == MostNotes {
		m.steps, l.news = append(m.steps, Step{Verb: Tell, Peer: l.ID, News: news}), &wire.SiteNews{}
	}
}

func (m *Member) offers(b *block) Pieces {
	if m.Mute || b.want == nil {
		return 0
	}
	return PiecesOf(b.Size) &^ b.lacking
}

// tell sends what is due. News of pieces goes with any other.
func (m *Member) tell(now time.Time) {
	for _, b := range m.wants {
		offers := m.offers(b)
		for _, l := range b.links {
			if l.state != wire.SiteNote_WANTS {
				continue
			}
			m.pass(now, b, l, offers)
			switch fresh, quiet := offers&^l.told&^l.has&^l.passed, now.Sub(l.toldAt); {
			case fresh == 0:
			case quiet >= staleTime/2, fresh&^l.coming != 0 && (quiet >= newsTime || m.Load < idleLoad && !b.Alone):
				m.newsFor(l.peer)
			}
		}
	}
	if len(m.untold) == 0 {
		return
	}
	for _, b := range m.wants {
		offers := m.offers(b)
		for _, l := range b.links {
			if l.news != nil && l.state == wire.SiteNote_WANTS && offers != l.told {
				m.note(b, l, wire.SiteNote_WANTS)
			}
		}
	}
	for _, p := range m.untold {
		p.news.Load = uint32(m.Load)
		m.steps, p.news, p.toldAt = append(m.steps, Step{Verb: Tell, Peer: p.ID, News: p.news}), nil, now
	}
	m.untold = m.untold[:0]
}
