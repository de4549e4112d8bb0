// Package leaving decides whether a gateway's devices would do better elsewhere. It has no clock or network.
// It judges only silence. Whether a gateway is too slow is for package homes to say.
//
// An election or a burst troubles every gateway, and moving the fleet would only add its handshakes to that.
// So a gateway blames itself only by comparison with the others, and is slow to if many of them are troubled too.
// One that is only late then stays for good, unless those that are not could carry the whole load.
package leaving

import (
	"slices"
	"time"

	"vouch/internal/blocks/placement"
	"vouch/internal/wire"
)

const (
	// uselessChecks of total silence are more than starvation explains: the process ran between them.
	uselessChecks = 8
	// sharedWait is how long a gateway waits if more than one in mostAlone had its trouble too, since the cause is
	// then seldom in them. So only a few gateways at once, or one zone's, can send their devices away in haste.
	sharedWait, mostAlone = 5 * time.Second, 8
)

// View is what a gateway sees by itself.
type View struct {
	Zone         string
	Fresh, Stale []uint32 // The metadata groups, the control group among them.
	Layout       *placement.Layout
	Lost         []string // The block servers that have had ample time to answer.
	Starved      bool     // Of processor time, so any silence may be its own.
}

// Peer is another gateway.
type Peer struct {
	Zone           string
	*wire.Standing      // Nil unless it has answered since the trouble began.
	Silent         bool // It has not answered at all lately, however late.
}

// Verdict says which devices are to leave. The zero value keeps them all.
type Verdict struct {
	Failed    []uint32 // Those that need one of these groups.
	Blockless bool     // All.
	CutOff    bool     // From the other gateways too.
	Shared    bool     // Other gateways may be sending theirs away too.
}

// Judge is one gateway's memory of its checks. The zero value is ready.
type Judge struct {
	useless int // Checks in a row at which it could have saved nothing.
	spell   trouble
	last    Verdict // Before it was confirmed.
}

// Believes begins a check. If it does not, the last verdict stands: a starved gateway's devices would only sink the next.
func (j *Judge) Believes(v View) bool {
	if j.useless++; len(v.Fresh) > 0 && v.canStore() {
		j.useless = 0
	}
	return !v.Starved || j.useless >= uselessChecks
}

// Troubled reports whether the verdict depends on the peers.
func (v View) Troubled() bool { return len(v.Stale) > 0 || v.hideBlocks(v.Lost) }

// Decide ends a check that took so long.
func (j *Judge) Decide(took time.Duration, v View, peers []Peer) Verdict {
	before := j.last
	if j.last = (Verdict{}); !v.Troubled() || len(peers) == 0 {
		j.spell = trouble{}
		return Verdict{}
	}
	answers := slices.DeleteFunc(slices.Clone(peers), func(p Peer) bool { return p.Standing == nil })
	if v.isCutOff(peers) {
		j.last = Verdict{Failed: v.Stale, Blockless: v.hearsAShard(), CutOff: true}
		return j.last
	}
	now, spared := Verdict{Failed: v.ownFault(answers), Blockless: v.cutOffFromBlocks(answers)}, v.countSpared(answers)
	if j.spell = j.spell.after(took, len(now.Failed) > 0 || now.Blockless, len(peers)-spared, len(peers)); j.spell.mayPass() || !v.isUseless() && !hasRefuge(spared, peers) {
		return Verdict{Shared: true}
	}
	// Twice in a row, because a peer may hear of a new leader a moment sooner.
	j.last = now
	failed := slices.DeleteFunc(slices.Clone(now.Failed), func(group uint32) bool { return !slices.Contains(before.Failed, group) })
	return Verdict{Failed: failed, Blockless: now.Blockless && before.Blockless, Shared: j.spell.shared}
}

// trouble is one spell in which a gateway has lost touch with some server.
type trouble struct {
	shared bool          // At some time in it, many gateways had.
	own    time.Duration // How long on end another gateway would have done better.
}

// after takes in one check, which lasts longer while peers do not answer.
func (t trouble) after(check time.Duration, ownFault bool, sharing, others int) trouble {
	if t.own += check; !ownFault {
		t.own = 0
	}
	t.shared = t.shared || areMany(sharing, others)
	return t
}

func areMany(sharing, others int) bool { return (sharing-1)*mostAlone >= others }

// hasRefuge reports whether few running gateways share a trouble, or those that are spared are two thirds of all, and so could carry the peak.
func hasRefuge(spared int, peers []Peer) bool {
	running := count(peers, func(p Peer) bool { return !p.Silent })
	return !areMany(running-spared, running) || 3*spared >= 2*(len(peers)+1)
}

func (t trouble) mayPass() bool { return t.shared && t.own < sharedWait }
