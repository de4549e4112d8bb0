package bed

import (
	"bytes"
	"net/netip"
	"time"
)

const (
	// overdueAfter is how far behind its schedule the bed may hand a packet on before that is counted.
	overdueAfter = 5 * time.Millisecond
	// tooShortToSleep is how early a packet may be offered to its next link.
	tooShortToSleep = 500 * time.Microsecond
)

// path is the way from one host to another. It keeps their packets in order.
type path struct {
	links []*link
	delay time.Duration
	to    *Host
	line  line
}

type packet struct {
	data    []byte
	path    *path
	crossed int       // How many of its links have taken it.
	due     time.Time // When it is past them.
}

// route charges a site's link only for what leaves or enters the site.
func (b *Bed) route(from, to *Host) *path {
	p, neighbours := &path{links: []*link{&from.out}, to: to}, from.Site != nil && from.Site == to.Site
	if from.Site != nil && !neighbours {
		p.links = append(p.links, &from.Site.out)
	}
	if to.Site != nil && !neighbours {
		p.links = append(p.links, &to.Site.in)
	}
	p.links = append(p.links, &to.in)
	switch {
	case neighbours:
	case from.Far || to.Far:
		p.delay = b.RoundTrip / 2
	case from.Zone != to.Zone:
		p.delay = b.ZoneRoundTrip / 2
	}
	if from.Distant != to.Distant {
		p.delay += b.DistantRoundTrip / 2
	}
	return p
}

// forward passes on a host's packets, until its card is closed.
func (b *Bed) forward(from *Host) {
	paths, data := map[*Host]*path{}, make([]byte, b.PacketBytes)
	for {
		n, err := from.card.Read(data)
		if err != nil {
			return
		}
		to := b.byAddress[destination(data[:n])]
		if to == nil {
			continue
		}
		if paths[to] == nil {
			paths[to] = b.route(from, to)
		}
		packet{data: bytes.Clone(data[:n]), path: paths[to], due: time.Now()}.advance()
	}
}

// advance offers a packet to each link only when it gets there. If it booked one ahead
// from a slow link's queue, that one would stand idle until then, and others would wait.
func (p packet) advance() {
	for _, l := range p.path.links[p.crossed:] {
		var taken bool
		if p.due, taken = l.take(p.due, len(p.data)); !taken {
			return
		}
		if p.crossed++; p.crossed < len(p.path.links) && (time.Until(p.due) > tooShortToSleep || !l.line.empty()) {
			l.line.hold(p, packet.advance)
			return
		}
	}
	p.due = p.due.Add(p.path.delay)
	p.path.line.hold(p, packet.arrive)
}

func (p packet) arrive() {
	if time.Since(p.due) > overdueAfter {
		p.path.to.in.noteOverdue()
	}
	_, _ = p.path.to.card.Write(p.data) // It fails only once the bed is closed.
}

// destination returns where an IPv4 packet is going, and no address for anything else.
func destination(packet []byte) netip.Addr {
	if len(packet) < 20 || packet[0]>>4 != 4 {
		return netip.Addr{}
	}
	return netip.AddrFrom4([4]byte(packet[16:20]))
}
