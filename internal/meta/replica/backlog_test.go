package replica_test

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/meta/kv"
	"vouch/internal/meta/replica"
)

// bulky writes a mebibyte for each small command, and notes the most that one transaction applied.
type bulky struct {
	replica.Machine
	most *atomic.Int64
}

func (b bulky) Apply(tx kv.Tx, index uint64, command []byte) (any, error) {
	tx.Set([]byte("bulk"), make([]byte, 1<<20))
	return b.Machine.Apply(tx, index, command)
}

func (b bulky) Applied(results []any) { b.most.Store(max(b.most.Load(), int64(len(results)))) }

func TestABacklogIsAppliedInSmallTransactions(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1)
	var most atomic.Int64
	c.start(0, 1, 2)
	c.awaitReady(0, 1, 2)
	c.servers[2].stop()
	c.commitMany(100, 64)
	c.servers[2].cfg.OpenMachine = func(group uint32, state kv.Reader) (replica.Machine, error) {
		m, err := openLedger(group, state)
		return bulky{m, &most}, err
	}
	c.start(2)
	c.verify(2)
	require.LessOrEqual(t, most.Load(), int64(8))
}
