package blocks

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/disk"
	"vouch/internal/wire"
)

// crowded is a disk with a MiB left of its reserve.
type crowded struct{ disk.FS }

func (crowded) Space() (disk.Space, error) { return disk.Space{Total: 1 << 30, Free: 65 << 20}, nil }

func TestRepairGivesAStoppedFolderNoMoreOfTheReserve(t *testing.T) {
	t.Parallel()
	first := true
	c := startCluster(t, 3, func(cfg *Config) {
		if first {
			cfg.FS, first = crowded{cfg.FS}, false
		}
	})
	server := c.nodes[0].Server
	c.eventually("the folder is stopped there", func() error {
		c.save(1, 100_000)
		status, err := c.peers.Status(t.Context(), server, &wire.BlockStatusRequest{})
		if err == nil && len(status.StoppedFolders) == 0 {
			return errors.New("not yet")
		}
		return err
	})
	key := keyOf(c.save(1, 100_000)[0]).Append(nil)
	fetch := func(spare bool) wire.CopyState {
		reply, err := c.peers.Fetch(t.Context(), server, &wire.ProbeRequest{Keys: key, Spare: spare})
		require.NoError(t, err)
		return reply.States[0]
	}
	require.Equal(t, wire.CopyState_ABSENT, fetch(true))
	require.Equal(t, wire.CopyState_GOOD, fetch(false), "a block with one copy needs another")
}
