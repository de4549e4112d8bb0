package consensus_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/meta/replica/consensus"
	"vouch/internal/wire"
)

func TestBeatsThatOvertakeEntriesDoNotMultiplyThem(t *testing.T) {
	w, copies := newWorld(2), 0
	w.calm, w.holdsUp = true, func(to string, m *wire.RaftMessage) bool {
		if to == "c" && len(m.Entries) > 0 {
			copies++
		}
		return to == "c" && !consensus.Urgent(m) && m.Inquiry == 0 && m.Report == nil
	}
	for _, n := range w.nodes {
		n.start()
	}
	w.runFor(10 * time.Second)
	require.Len(t, w.leaders, 1)
	require.Positive(t, copies)
	require.LessOrEqual(t, copies, 2)
}
