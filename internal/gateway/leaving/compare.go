package leaving

import (
	"slices"

	"vouch/internal/wire"
)

func (v View) servers(named bool, names []string) []*wire.Server {
	return slices.DeleteFunc(slices.Clone(v.Layout.Servers), func(s *wire.Server) bool { return slices.Contains(names, s.Name) != named })
}

// hideBlocks reports whether some servers could hold all the copies of a saved block. One zone's never do.
func (v View) hideBlocks(names []string) bool {
	return len(names) > 0 && v.Layout.Safe(v.servers(true, names))
}

func (v View) canStore() bool { return v.Layout.Safe(v.servers(false, v.Lost)) }

func (v View) hearsAShard() bool {
	return slices.ContainsFunc(v.Fresh, func(group uint32) bool { return group != wire.ControlGroup })
}

// isUseless reports a gateway that can save nothing, however long its devices wait.
func (v View) isUseless() bool { return slices.Contains(v.Stale, wire.ControlGroup) || !v.canStore() }

// isCutOff reports silence from every shard, or too many block servers, and from every gateway of the other zones or, if
// there are none, of its own. Late answers count, so congestion is never taken for it.
func (v View) isCutOff(peers []Peer) bool {
	outside := slices.DeleteFunc(slices.Clone(peers), func(p Peer) bool { return p.Zone == v.Zone })
	if len(outside) == 0 || v.Zone == "" {
		outside = peers
	}
	return (!v.hearsAShard() || len(v.Lost) > 0 && !v.canStore()) && !slices.ContainsFunc(outside, func(p Peer) bool { return !p.Silent })
}

// countSpared counts the gateways that have none of this one's trouble.
func (v View) countSpared(answers []Peer) int {
	hides := v.hideBlocks(v.Lost)
	return count(answers, func(p Peer) bool {
		silent := slices.ContainsFunc(v.Stale, func(group uint32) bool { return !slices.Contains(p.FreshGroups, group) })
		return !silent && (!hides || !v.hideBlocks(p.DoubtedBlockServers))
	})
}

// ownFault returns the stale groups that another gateway hears from.
func (v View) ownFault(answers []Peer) []uint32 {
	return slices.DeleteFunc(slices.Clone(v.Stale), func(group uint32) bool {
		return !slices.ContainsFunc(answers, func(p Peer) bool { return slices.Contains(p.FreshGroups, group) })
	})
}

// cutOffFromBlocks reports whether this gateway has lost enough block servers to hide a saved
// block, and another has not.
func (v View) cutOffFromBlocks(answers []Peer) bool {
	return v.hideBlocks(v.Lost) && slices.ContainsFunc(answers, func(p Peer) bool { return !v.hideBlocks(p.DoubtedBlockServers) })
}

func count(peers []Peer, is func(Peer) bool) (n int) {
	for _, p := range peers {
		if is(p) {
			n++
		}
	}
	return n
}
