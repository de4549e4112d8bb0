package repair

import (
	"math"
	"slices"

	"vouch/internal/blocks/placement"
	"vouch/internal/wire"
)

// anyone names the list of blocks that wait for room, or for another zone, on whichever server. No server has such a name.
const anyone = "*"

// shortfall is this server's share of what that list's blocks lack. Each holder counts a part.
type shortfall struct{ oneZone, withoutRoom float64 }

func (s *shortfall) add(other shortfall) {
	s.oneZone, s.withoutRoom = s.oneZone+other.oneZone, s.withoutRoom+other.withoutRoom
}

// shortfall judges a block that no more servers will take now. Those that are owed it are down or have refused.
func (r round) shortfall(b *block, owed []*wire.Server) (s shortfall) {
	counted := b.counted()
	all, staying := holders(r.layout.Order(b.partition()), counted), holders(r.layout.Writable(b.partition()), counted)
	if r.layout.Huddled(all) {
		s.oneZone = 1 / float64(len(all))
	}
	if len(all) > 0 && len(staying) < placement.Copies && (b.noRoom || slices.ContainsFunc(owed, r.isFull)) {
		s.withoutRoom = float64(placement.Copies-len(staying)) / float64(len(all))
	}
	return s
}

func (r *Repairer) isFull(server *wire.Server) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	p := r.peer(server.Name)
	return p.up && p.full
}

// reportShortfall needs mu. A walk under way has the better count once that is the larger.
func (r *Repairer) reportShortfall(reply *wire.BlockStatusReply) {
	p := r.peer(anyone)
	reply.KnowsZones = true
	reply.OneZoneBlocks = uint64(math.Ceil(max(p.short.oneZone, p.shortSoFar.oneZone)))
	reply.CopiesWithoutRoom = uint64(math.Ceil(max(p.short.withoutRoom, p.shortSoFar.withoutRoom)))
	reply.MissingCopies = max(reply.MissingCopies, reply.CopiesWithoutRoom)
}
