package replica_test

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"vouch/internal/meta/replica"
)

// rot flips a bit every so often in the files that match.
func rot(t *testing.T, dir, pattern string) {
	paths, err := filepath.Glob(filepath.Join(dir, "raft", pattern))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		for at := len(data) / 3; at < len(data); at += 20_000 {
			data[at] ^= 4
		}
		require.NoError(t, os.WriteFile(path, data, 0o600))
	}
}

func TestRotInAnyFileIsHealedFromPeers(t *testing.T) {
	for _, pattern := range []string{"*.sst", "*.log", "MANIFEST-*", "OPTIONS-*", "*"} {
		t.Run(pattern, func(t *testing.T) {
			c := running(t, 3, 3, 0)
			for range 2 { // Opening turns the write-ahead log into a table.
				c.commitMany(100, 1000)
				c.verify(0)
				c.servers[0].stop()
				c.start(0)
			}
			c.commitMany(100, 1000)
			c.verify(0)
			c.servers[0].stop()
			rot(t, c.servers[0].cfg.Dir, pattern)
			c.start(0)
			c.commitMany(100, 1000)
			c.awaitReady(0)
			c.verify(0, 1, 2)
		})
	}
}

// faulty starts a cluster whose first server passes every change to its disk
// through the returned hook.
func faulty(t *testing.T, groups int) (*cluster, *atomic.Pointer[func(errorfs.Op) error]) {
	t.Parallel()
	c := newCluster(t, 3, groups)
	var hook atomic.Pointer[func(errorfs.Op) error]
	c.servers[0].cfg.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if inject := hook.Load(); inject != nil && op.Kind.ReadOrWrite() == errorfs.OpIsWrite && op.Kind != errorfs.OpFileClose {
			return (*inject)(op)
		}
		return nil
	}))
	c.start(0, 1, 2)
	c.eventually(func() error { return c.host(0).Barrier(t.Context(), 0) })
	c.awaitReady(0, 1, 2)
	return c, &hook
}

func TestAServerOutlastsAFullOrFailingDisk(t *testing.T) {
	for _, errno := range []syscall.Errno{syscall.ENOSPC, syscall.EIO} {
		t.Run(errno.Error(), func(t *testing.T) {
			c, hook := faulty(t, 3)
			stop := c.load()
			hook.Store(new(func(errorfs.Op) error { return errno }))
			c.awaitProblem(0, errno.Error())
			c.commitMany(100, 64)
			hook.Store(nil)
			c.awaitReady(0)
			stop()
			c.verify(0, 1, 2)
		})
	}
}

func TestAReadErrorThatPassesOnEveryServerLosesNothing(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 3)
	c.start(0, 1, 2)
	c.commitMany(100, 64)
	c.verify(0, 1, 2)
	c.stopAll()
	var failed [3]atomic.Bool
	for i, s := range c.servers {
		s.cfg.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && filepath.Ext(op.Path) == ".sst" && !failed[i].Swap(true) {
				return syscall.EIO
			}
			return nil
		}))
	}
	c.start(0, 1, 2)
	c.awaitReady(0, 1, 2)
	c.verify(0, 1, 2)
	require.True(t, failed[0].Load() && failed[1].Load() && failed[2].Load())
}

func TestWritesThatFailAtRandomLoseNothing(t *testing.T) {
	c, hook := faulty(t, 3)
	var failures atomic.Int32
	hook.Store(new(func(errorfs.Op) error {
		if rand.IntN(150) == 0 {
			failures.Add(1)
			return syscall.ENOSPC
		}
		return nil
	}))
	stop := c.load()
	c.eventually(func() error {
		if failures.Load() < 5 {
			return errors.New("too few failures")
		}
		return nil
	})
	hook.Store(nil)
	stop()
	c.verify(0, 1, 2)
}

func TestALeaderWhoseDiskHangsHandsOver(t *testing.T) {
	c, hook := faulty(t, 3)
	hung := make(chan struct{})
	release := sync.OnceFunc(func() { close(hung) })
	defer release()
	hook.Store(new(func(errorfs.Op) error { <-hung; return t.Context().Err() }))
	c.commitMany(100, 64)
	c.awaitProblem(0, "has not finished a write")
	release()
	c.verify(0, 1, 2)
}

func TestPowerLossOnEveryServerLosesNothingAcknowledged(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 3)
	disks := []*vfs.MemFS{vfs.NewCrashableMem(), vfs.NewCrashableMem(), vfs.NewCrashableMem()}
	for round := range 6 {
		for i, s := range c.servers {
			s.cfg.FS, s.cfg.Dir, s.cfg.LogBytes = disks[i], "/data", 1<<10
			c.start(i)
		}
		stop := c.load()
		c.commitMany(100, 64)
		// What is acknowledged after the disks are copied never happened.
		c.mu.Lock()
		acked := c.acked
		c.acked = map[string]receipt{}
		for i, disk := range disks {
			disks[i] = disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: round % 2 * 50, RNG: rand.New(rand.NewPCG(uint64(round), 0))})
		}
		c.mu.Unlock()
		stop()
		c.stopAll()
		c.acked = acked
	}
	for i, s := range c.servers {
		s.cfg.FS = disks[i]
		c.start(i)
	}
	c.verify(0, 1, 2)
}

func TestADiskEmptiedUnderARunningServerFillsAgain(t *testing.T) {
	c := running(t, 3, 2, 0)
	c.commitMany(50, 64)
	dir := c.servers[0].cfg.Dir
	require.NoError(t, os.Rename(dir, dir+".gone"))
	c.eventually(func() error { _, err := os.Stat(filepath.Join(dir, "raft")); return err })
	c.awaitReady(0)
	c.verify(0, 1, 2)
}

func TestAnotherClustersDiskIsRefusedUntouched(t *testing.T) {
	c := running(t, 3, 1, 0)
	c.commitMany(10, 64)
	c.stopAll()
	stranger := newCluster(t, 3, 1).servers[0].cfg
	stranger.Dir = c.servers[0].cfg.Dir
	host, err := replica.Open(stranger)
	require.NoError(t, err)
	require.ErrorContains(t, host.Run(t.Context()), "belongs to another cluster")
	require.NoDirExists(t, filepath.Join(stranger.Dir, "raft.damaged"))
	c.start(0, 1, 2)
	c.verify(0)
}

func TestASecondProcessCannotTakeTheDisk(t *testing.T) {
	c := running(t, 3, 1, 0)
	_, err := replica.Open(c.servers[0].cfg)
	require.ErrorContains(t, err, "is another server using it?")
}

func TestRefusesAnEmptyOrOversizedCommand(t *testing.T) {
	c := running(t, 3, 1, 0)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for _, size := range []int{0, replica.MaxCommand + 1} {
		_, err := c.host(0).Propose(ctx, 0, make([]byte, size))
		require.ErrorContains(t, err, "empty or over the limit")
	}
}

func TestAServerThatTrailsHandsOverItsGroups(t *testing.T) {
	c, hook := faulty(t, 12)
	// Far from a hung disk, which stands aside by itself.
	hook.Store(new(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData {
			time.Sleep(200 * time.Millisecond)
		}
		return t.Context().Err()
	}))
	ctx, stop := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	for range 32 { // Enough that some are not waiting for the slow server.
		writers.Go(func() {
			for c.commit(ctx, 64) == nil && ctx.Err() == nil {
				time.Sleep(5 * time.Millisecond)
			}
		})
	}
	c.eventually(func() error {
		if slices.ContainsFunc(c.host(0).Status(), func(s replica.GroupStatus) bool { return s.Leader == "m0" || s.Leader == "" }) {
			return errors.New("m0 has not handed over every group")
		}
		return nil
	})
	hook.Store(nil)
	stop()
	writers.Wait()
	c.verify(0, 1, 2)
}
