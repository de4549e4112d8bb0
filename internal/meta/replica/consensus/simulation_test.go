package consensus_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/meta/replica/consensus"
	"vouch/internal/wire"
)

var (
	seeds  = flag.Uint64("seeds", 120, "how many histories to simulate")
	replay = flag.Uint64("replay", 0, "simulate only this seed, and print what happens")
)

func newWorld(seed uint64) *world {
	w := &world{
		rand: rand.New(rand.NewPCG(seed, 0)), cut: map[[2]*node]bool{}, trace: func(string, ...any) {},
		history: map[uint64]fact{}, leaders: map[uint64]string{}, seen: map[string]int{},
	}
	founders := []string{"a", "b", "c"}
	w.placement = consensus.Placement{MapVersion: 1, Servers: founders, Leader: "a", Deputy: "b"}
	for _, name := range []string{"a", "b", "c", "d", "e"}[:3+2*(seed%2)] {
		n := &node{world: w, name: name, images: []image{{}}}
		if slices.Contains(founders, name) {
			n.images[0].Stored, n.founded.Stored = consensus.Founded(founders, false), consensus.Founded(founders, true)
		}
		w.nodes = append(w.nodes, n)
	}
	return w
}

// simulate plays a storm of faults and then a calm, in which the group must
// recover unaided. It returns the first broken promise.
func (w *world) simulate() (err error) {
	defer w.catch(&err)
	for _, n := range w.nodes {
		w.after(w.upTo(time.Second), n.start)
	}
	w.useSoon()
	var damaged *node
	for gap := time.Second / 4 << w.rand.IntN(4); w.now < 30*time.Second; {
		w.runFor(w.upTo(gap))
		if damaged != nil && damaged.recovered() {
			damaged = nil
		}
		if n := w.nodes[w.rand.IntN(len(w.nodes))]; damaged == nil && w.rand.IntN(3) == 0 {
			damaged = n
			n.loseData()
		} else {
			w.injectFault(n)
		}
	}
	w.calm = true
	clear(w.cut)
	for waited := 0; w.unsettled() != ""; waited++ {
		w.insist(waited < 30, "no recovery: %s", w.unsettled())
		w.runFor(time.Second)
	}
	return nil
}

func (w *world) catch(err *error) {
	switch cause := recover().(type) {
	case nil:
	case violation:
		*err = fmt.Errorf("%s", cause)
	default:
		*err = fmt.Errorf("at %v: panic: %v\n%s", w.now, cause, debug.Stack())
	}
}

func (w *world) useSoon() {
	w.after(w.upTo(80*time.Millisecond), func() {
		for _, n := range w.nodes {
			n.later(0, n.use)
		}
		w.useSoon()
	})
}

func (n *node) recovered() bool {
	if n.replica == nil || n.writing > 0 {
		return false
	}
	n.replica.Flush()
	return n.writing == 0 && n.replica.Problem() == ""
}

// loseData brings a node back with an empty disk, or one from any earlier time.
func (n *node) loseData() {
	n.seen["lost disks"]++
	n.crash()
	switch n.rand.IntN(3) {
	case 0:
		n.trace("%s is wiped", n.name)
		n.replaceDisk(n.founded)
	case 1:
		n.trace("%s is rolled back far", n.name)
		n.replaceDisk(n.images[n.rand.IntN(len(n.images))])
	default:
		n.trace("%s is rolled back a little", n.name)
		n.replaceDisk(n.images[max(0, len(n.images)-2-n.rand.IntN(10))])
	}
	n.after(n.delay(), n.start)
}

func (w *world) injectFault(n *node) {
	switch w.rand.IntN(12) {
	case 0, 1:
		n.crash()
		w.after(w.upTo(time.Second), n.start)
	case 2:
		if w.rand.IntN(3) == 0 {
			for _, n := range w.nodes {
				n.crash()
				w.after(w.upTo(time.Second), n.start)
			}
		}
	case 3:
		w.trace("%s pauses", n.name)
		n.pausedUntil = max(n.pausedUntil, w.now+w.upTo(4*time.Second))
	case 4, 5, 6, 7:
		out, in := w.rand.IntN(4) > 0, w.rand.IntN(4) > 0
		for _, peer := range w.nodes {
			if w.rand.IntN(4) > 0 {
				w.cutFor(out, n, peer)
				w.cutFor(in, peer, n)
			}
		}
	case 8:
		w.trace("%s's disk stalls", n.name)
		n.writeDone = max(n.writeDone, w.now+w.upTo(2*time.Second))
	default:
		var servers []string
		for _, i := range w.rand.Perm(len(w.nodes))[:3] {
			servers = append(servers, w.nodes[i].name)
		}
		w.placement = consensus.Placement{MapVersion: w.placement.MapVersion + 1, Servers: servers, Leader: servers[0], Deputy: servers[len(servers)-1]}
		if w.placement.MapVersion%2 == 0 { // Otherwise the others count as dropped.
			w.placement.Listed = []string{"a", "b", "c", "d", "e"}
		}
		w.trace("the map wants %v", servers)
	}
}

func (w *world) cutFor(cut bool, from, to *node) {
	if link := [2]*node{from, to}; cut && from != to {
		w.trace("%s cannot reach %s", from.name, to.name)
		w.cut[link] = true
		w.after(w.upTo(4*time.Second), func() { delete(w.cut, link) })
	}
}

// unsettled says how the group differs from its placement, if it does.
func (w *world) unsettled() (how string) {
	for _, n := range w.nodes {
		if n.replica == nil {
			return n.name + " is down"
		}
		status, wanted := n.replica.Status(), slices.Contains(w.placement.Servers, n.name)
		voters := slices.Sorted(slices.Values(status.Members.GetVoters()))
		if status.Hosted != wanted || wanted && (n.replica.Problem() != "" || status.Leader != w.placement.Leader ||
			status.Applied+10 < w.committed || !slices.Equal(voters, slices.Sorted(slices.Values(w.placement.Servers)))) {
			how += fmt.Sprintf("\n%s %s: %+v", n.name, n.replica.Problem(), status)
		}
	}
	return how
}

func TestEveryHistoryKeepsItsCommitsAndRecovers(t *testing.T) {
	if *replay != 0 {
		w := newWorld(*replay)
		w.trace = func(format string, args ...any) { t.Log(w.now, fmt.Sprintf(format, args...)) }
		require.NoError(t, w.simulate())
		return
	}
	const workers = 8
	for worker := range uint64(workers) {
		t.Run(fmt.Sprint(worker), func(t *testing.T) {
			t.Parallel()
			seen := map[string]int{}
			for seed := worker * *seeds / workers; seed < (worker+1)**seeds/workers; seed++ {
				w := newWorld(seed + 1)
				if err := w.simulate(); err != nil {
					t.Errorf("-replay %d: %v", seed+1, err)
				}
				w.seen["commits"], w.seen["elections"] = int(w.committed), len(w.leaders)
				for what, count := range w.seen {
					seen[what] += count
				}
			}
			t.Log(seen)
			for _, what := range []string{"commits", "elections", "reads", "snapshots", "moves", "erasures", "lost disks"} {
				require.Positive(t, seen[what], what)
			}
		})
	}
}

func TestASeedAlwaysGivesTheSameHistory(t *testing.T) {
	first, second := newWorld(7), newWorld(7)
	require.NoError(t, first.simulate())
	require.NoError(t, second.simulate())
	require.Equal(t, first.history, second.history)
	require.Equal(t, first.scheduled, second.scheduled)
}

// Blanking part of every report takes one rule away.
func TestEachRuleOfTheGateIsNeeded(t *testing.T) {
	for name, weakening := range map[string]struct {
		forge   func(*wire.RaftReport)
		symptom string
	}{
		"no floor":    {func(r *wire.RaftReport) { r.LastTerm, r.LastIndex = 0, 0 }, "was lost"},
		"no new term": {func(r *wire.RaftReport) { r.Term = 0 }, "out of range"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(200) {
				w := newWorld(2 * seed)
				w.forge = weakening.forge
				if err := w.simulate(); err != nil && strings.Contains(err.Error(), weakening.symptom) {
					t.Logf("seed %d: %.100s", 2*seed, err)
					return
				}
			}
			t.Fatal("the simulation did not notice")
		})
	}
}
