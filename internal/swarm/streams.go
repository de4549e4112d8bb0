package swarm

import (
	"slices"
	"time"

	"vouch/internal/wire"
)

// staleTime is how often a member looks at what it has been offered. A piece is stale at the third look.
const staleTime = 400 * time.Millisecond

// fallTime is how long a feeder that has fallen behind is done without.
const fallTime = 2 * time.Second

// A root that brings in fewer than leastAsRoot pieces in two staleTimes lets others try. It cannot tell whether the slow link is its own.
const leastAsRoot = 12

// offers is what a want has been offered and promised.
type offers struct {
	coming  Pieces    // From feeders and the servers.
	offered [4]Pieces // At each of the last few looks, which are staleTime apart. The latest is first.
}

// unfit reports that the member would hold up any that it fed.
func (m *Member) unfit(now time.Time) bool {
	return m.Reluctant || now.Sub(m.resigned) < failedTime || now.Sub(m.fell) < fallTime ||
		slices.ContainsFunc(m.wants, func(b *block) bool { return b.offered[len(b.offered)-1]&b.lacking&^b.coming != 0 })
}

// watchStreams goes back to trading for the stripes that are not coming.
func (m *Member) watchStreams(now time.Time) {
	if now.Sub(m.looked) >= staleTime {
		m.look(now)
	}
	for _, b := range m.wants {
		coming := b.bringing
		for _, l := range b.links {
			if l.stripe != 0 && (b.useless(now, l) || l.state == wire.SiteNote_HAS || now.Sub(l.fell) < fallTime) {
				l.stripe = 0
			}
			coming |= l.stripe
		}
		dropped := b.coming &^ coming & b.lacking
		b.coming = coming
		for _, l := range b.links {
			if l.state == wire.SiteNote_WANTS && (dropped != 0 || coming&^l.toldComing != 0) {
				m.note(b, l, wire.SiteNote_WANTS)
			}
		}
	}
}

// look does without a feeder that is behind other sources and is losing ground, and without the servers once others have overtaken them.
func (m *Member) look(now time.Time) {
	appeared, behind := 0, 0
	for _, b := range m.wants {
		copy(b.offered[1:], b.offered[:])
		b.offered[0] = b.prospects(now).offered | PiecesOf(b.Size)&^b.lacking
		appeared += (b.offered[0] &^ b.offered[1]).Count()
		behind += (b.offered[2] & b.lacking).Count()
	}
	for _, b := range m.wants {
		stale := b.offered[2] & b.offered[0] & b.lacking
		for _, l := range b.links {
			if l.stripe&stale != 0 && max(l.streamed[0], l.streamed[1])*lagging*stripes <= max(appeared, behind) {
				l.fell, m.fell = now, now
			}
		}
		if b.Share && b.count > BlockPieces/shares && b.entered && now.Sub(b.began) > 2*staleTime && m.lately[0]+m.lately[1] < leastAsRoot && b.bringing != 0 {
			m.resigned = now
		}
		if b.bringing != 0 && (b.bringing&^stale == 0 || m.resigned.Equal(now)) && b.awaited.IsZero() && !b.Alone {
			m.yield(b)
			m.bring(now, b, 0)
		}
	}
	for _, p := range m.peers {
		p.streamed = [2]int{0, p.streamed[0]}
	}
	m.looked, m.lately = now, [2]int{0, m.lately[0]}
}

// Streamed says that a peer has passed pieces on.
func (m *Member) Streamed(now time.Time, from ID, pieces Pieces) {
	m.peerOf(now, from).streamed[0] += pieces.Count()
	m.delivered += pieces.Count()
}

// Feeds counts the peers that it is passing pieces on to.
func (m *Member) Feeds(now time.Time) (count int) {
	for _, p := range m.peers {
		if now.Sub(p.fedAt) < staleTime/2 {
			count++
		}
	}
	return count
}

func (m *Member) pass(now time.Time, b *block, l *link, offers Pieces) {
	if owed := l.owed &^ l.passed &^ l.has; owed != 0 && !m.Reluctant && m.MayPass(l.ID, b.Key.Folder) && owed&offers != 0 {
		l.passed, l.fedAt = l.passed|owed&offers, now
		m.steps = append(m.steps, Step{Verb: Pass, Need: b.Need, Peer: l.ID, Pieces: owed & offers})
	}
}
