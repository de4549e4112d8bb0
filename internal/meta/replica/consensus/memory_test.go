package consensus_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

// findRot empties a node's disk under its running process.
func (n *node) findRot() {
	if n.replica != nil {
		n.trace("%s finds rot", n.name)
		if n.memory = n.replica.Memory(); n.memory != nil && n.misremember != nil {
			n.misremember(n.memory)
		}
		n.crash()
		n.replaceDisk(n.founded)
		n.after(n.delay(), n.start)
	}
}

// rotInPairs has two nodes find rot together, among other faults, for as long as the group gets over it.
// It may stop, and must lose nothing.
func (w *world) rotInPairs() (survived int, err error) {
	defer w.catch(&err)
	for _, n := range w.nodes {
		w.after(w.upTo(time.Second), n.start)
	}
	w.useSoon()
	pick := func() *node { return w.nodes[w.rand.IntN(len(w.nodes))] }
	for w.runFor(3 * time.Second); survived < 5; survived++ {
		for range w.rand.IntN(4) {
			w.injectFault(pick())
			w.runFor(w.upTo(2 * time.Second))
		}
		for _, i := range w.rand.Perm(3)[:2] {
			w.named(w.placement.Servers[i]).findRot()
			w.runFor(w.delay())
		}
		for range w.rand.IntN(2) {
			w.injectFault(pick())
		}
		for waited := 0; waited < 2 || w.unsettled() != ""; waited++ {
			if waited == 12 {
				return survived, nil
			}
			w.runFor(time.Second)
		}
	}
	return survived, nil
}

func TestTwoServersThatFindRotTogetherLoseNothingAndOftenGoOn(t *testing.T) {
	const workers = 4
	for worker := range uint64(workers) {
		t.Run(fmt.Sprint(worker), func(t *testing.T) {
			t.Parallel()
			total, histories := 0, *seeds/workers
			for seed := worker * histories; seed < (worker+1)*histories; seed++ {
				survived, err := newWorld(seed).rotInPairs()
				require.NoError(t, err, "seed %d", seed)
				total += survived
			}
			t.Logf("%d histories got over %d pairs", histories, total)
			require.Greater(t, total, int(histories/2))
		})
	}
}

func TestAMemoryMustSayWhereItsLogEnded(t *testing.T) {
	t.Parallel()
	for seed := range uint64(200) {
		w := newWorld(2 * seed)
		w.misremember = func(r *wire.RaftReport) { r.LastTerm, r.LastIndex = r.Members.Term, r.Members.Index+1 }
		if _, err := w.rotInPairs(); err != nil {
			require.ErrorContains(t, err, "was lost")
			return
		}
	}
	t.Fatal("the simulation did not notice")
}
