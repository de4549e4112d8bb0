package blocks

import (
	"cmp"
	"errors"
	"path"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/blocks/blockclient"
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
	require.Equal(t, wire.CopyState_NO_ROOM, fetch(true))
	require.Equal(t, wire.CopyState_GOOD, fetch(false), "a block with one copy needs another")
}

// filling is a disk that can be left with only the room that is kept for rewriting.
type filling struct {
	disk.FS
	full *atomic.Bool
}

func (f filling) Space() (disk.Space, error) {
	if f.full.Load() {
		return disk.Space{Total: 1 << 30, Free: 63 << 20}, nil
	}
	return disk.Space{Total: 1 << 30, Free: 1 << 30}, nil
}

func TestAFullServerHealsItsBadCopies(t *testing.T) {
	t.Parallel()
	var full atomic.Bool
	c := startCluster(t, 3, func(cfg *Config) { cfg.FS = filling{cfg.FS, &full} })
	block := c.save(1, 5000)[0]
	c.eventually("three copies", c.settled)
	full.Store(true)
	c.eventually("all are full", func() error {
		for _, n := range c.nodes {
			if status, err := c.peers.Status(t.Context(), n.Server, &wire.BlockStatusRequest{}); !status.GetFull() {
				return cmp.Or(err, errors.New("not yet"))
			}
		}
		return nil
	})
	c.rot(c.nodes[0], block)
	require.EqualValues(t, 1, c.fsck(false).Corrupt)
	c.eventually("healed unasked", c.copiesOf([]blockclient.Block{block}, 3))
	require.True(t, c.fsck(false).OK())
}

// cramped is a disk on which only packs take room. It is roomy while its size is zero.
type cramped struct {
	disk.FS
	size atomic.Int64
}

func (c *cramped) used() (bytes int64) {
	var add func(dir string)
	add = func(dir string) {
		entries, _ := c.ReadDir(dir)
		for _, entry := range entries {
			if entry.IsDir() {
				add(path.Join(dir, entry.Name()))
			} else if info, err := entry.Info(); err == nil {
				bytes += info.Size()
			}
		}
	}
	add("packs")
	return bytes
}

func (c *cramped) Space() (disk.Space, error) {
	return disk.Space{Total: 1 << 30, Free: uint64(cmp.Or(c.size.Load(), 1<<30) - c.used())}, nil
}

func TestAFullServerMakesRoomToGoOnMending(t *testing.T) {
	t.Parallel()
	const size, leftToMend = 1 << 20, 48<<20 + 1<<19
	var disks []*cramped
	c := startCluster(t, 3, func(cfg *Config) {
		d := &cramped{FS: cfg.FS}
		cfg.FS, cfg.CollectEvery, disks = d, time.Hour, append(disks, d)
	})
	blocks := c.save(3, size)
	c.eventually("three copies", c.settled)
	for _, d := range disks {
		d.size.Store(d.used() + leftToMend)
	}
	for _, block := range blocks {
		c.rot(c.nodes[0], block)
		require.EqualValues(t, 1, c.fsck(false).Corrupt)
		c.eventually("healed unasked", c.copiesOf([]blockclient.Block{block}, 3))
	}
	require.True(t, c.fsck(false).OK())
}
