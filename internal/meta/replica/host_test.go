package replica_test

import (
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/meta/kv"
	"vouch/internal/meta/replica"
)

func running(t *testing.T, servers, groups int, logBytes uint64) *cluster {
	t.Parallel()
	c := newCluster(t, servers, groups)
	for i, s := range c.servers {
		s.cfg.LogBytes = logBytes
		c.start(i)
	}
	c.awaitReady(0, 1, 2)
	return c
}

func TestCommandsReachEveryReplicaAndLeadersSpreadOut(t *testing.T) {
	c := running(t, 3, 6, 0)
	c.commitMany(500, 64)
	c.verify(0, 1, 2)
	c.eventually(func() error {
		for group := range uint32(6) {
			if leader := c.host(0).Leader(group); leader != fmt.Sprint("m", group%3) {
				return fmt.Errorf("group %d is led by %q", group, leader)
			}
		}
		return nil
	})
	c.eventually(func() error {
		_, err := c.host(0).Propose(t.Context(), 1, make([]byte, 16))
		if refusal, ok := errors.AsType[*replica.UnavailableError](err); !ok || refusal.Leader != "m1" {
			return fmt.Errorf("a follower answered %w", err)
		}
		return nil
	})
}

func TestABarrierSeesEveryEarlierCommit(t *testing.T) {
	c := running(t, 3, 1, 0)
	for want := range uint64(60) {
		if want%20 == 10 {
			c.servers[want/20].stop()
			c.start(int(want / 20))
		}
		c.commitMany(1, 16)
		require.NoError(t, c.onLeader(t.Context(), 0, func(host *replica.Host) error {
			if err := host.Barrier(t.Context(), 0); err != nil {
				return err
			}
			return host.View(0, func(state kv.Reader) error {
				count, err := readNumber(state, countKey)
				require.Equal(t, want+1, count)
				return err
			})
		}))
	}
}

func TestALeaderAloneConfirmsNothing(t *testing.T) {
	c := running(t, 3, 1, 0)
	c.eventually(func() error { return c.host(0).Barrier(t.Context(), 0) })
	c.servers[1].stop()
	c.servers[2].stop()
	require.Error(t, c.host(0).Barrier(t.Context(), 0))
	_, err := c.host(0).Propose(t.Context(), 0, make([]byte, 16))
	require.Error(t, err)
	c.awaitProblem(0, "no leader")
}

func TestOneServerIsACluster(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 2)
	c.start(0)
	c.commitMany(100, 64)
	c.servers[0].stop()
	c.start(0)
	c.verify(0)
}

func TestEachServerReturnsWipedUnderLoad(t *testing.T) {
	for name, logBytes := range map[string]uint64{"from the log": 0, "from a snapshot": 1 << 10} {
		t.Run(name, func(t *testing.T) {
			c := running(t, 3, 3, logBytes)
			stop := c.load()
			for i, s := range c.servers {
				s.stop()
				c.commitMany(200, 20_000)
				require.NoError(t, os.RemoveAll(s.cfg.Dir))
				c.start(i)
				c.awaitReady(i)
			}
			stop()
			c.verify(0, 1, 2)
		})
	}
}

func TestEachServerReturnsWithAnOldDiskUnderLoad(t *testing.T) {
	c := running(t, 3, 3, 0)
	stop := c.load()
	for i, s := range c.servers {
		s.stop()
		require.NoError(t, os.CopyFS(s.cfg.Dir+".old", os.DirFS(s.cfg.Dir)))
		c.start(i)
		c.awaitReady(i)
		c.commitMany(200, 64)
		s.stop()
		require.NoError(t, errors.Join(os.RemoveAll(s.cfg.Dir), os.Rename(s.cfg.Dir+".old", s.cfg.Dir)))
		c.start(i)
		c.awaitReady(i)
	}
	stop()
	c.verify(0, 1, 2)
}

// Commits on two servers survive one of them being wiped while the other is down.
func TestAWipedServerWaitsForTheOneThatHasItsCommits(t *testing.T) {
	c := running(t, 3, 2, 0)
	c.servers[2].stop()
	c.commitMany(50, 64)
	c.stopAll()
	require.NoError(t, os.RemoveAll(c.servers[1].cfg.Dir))
	c.start(1, 2)
	c.awaitProblem(1, "until it hears from m0;")
	require.Error(t, c.host(1).View(0, func(kv.Reader) error { return nil }))
	c.start(0)
	c.verify(0, 1, 2)
}

func TestAMajorityOfWipedDisksStopsTheGroupUntilOverridden(t *testing.T) {
	c := running(t, 3, 2, 1<<10)
	c.commitMany(50, 64)
	c.verify(2)
	time.Sleep(time.Second) // The log is truncated, so the survivor can commit nothing until it has sent snapshots.
	c.stopAll()
	require.NoError(t, errors.Join(os.RemoveAll(c.servers[0].cfg.Dir), os.RemoveAll(c.servers[1].cfg.Dir)))
	c.start(0, 1, 2)
	for i := range 3 {
		c.awaitProblem(i, "a majority lost their disks (m0, m1)")
	}
	for i := range 3 {
		_, err := c.host(i).Override("m0", "m1", "m2")
		require.NoError(t, err)
	}
	c.commitMany(50, 64)
	c.verify(0, 1, 2)
}

func TestEmptyDisksAloneCannotOverrideTheOneThatIsDown(t *testing.T) {
	c := running(t, 3, 1, 0)
	c.commitMany(50, 64)
	c.verify(2)
	c.stopAll()
	for i := range 2 {
		require.NoError(t, os.RemoveAll(c.servers[i].cfg.Dir))
		c.start(i)
	}
	for i := range 2 {
		c.awaitProblem(i, "a majority lost their disks")
		_, err := c.host(i).Override("m0", "m1")
		require.NoError(t, err)
	}
	require.Never(t, func() bool { return c.host(0).Leader(0) != "" }, 2*time.Second, 50*time.Millisecond)
	c.start(2)
	c.eventually(func() error {
		_, err := c.host(2).Override("m0", "m1", "m2")
		return err
	})
	c.verify(0, 1, 2)
}

func TestTwoServersGoOnWithoutTheThirdWhenOverridden(t *testing.T) {
	c := running(t, 3, 2, 0)
	c.commitMany(50, 64)
	c.stopAll()
	c.start(0, 1)
	for i := range 2 {
		c.awaitProblem(i, "until it hears from m2;")
		groups, err := c.host(i).Override("m0", "m1")
		require.NoError(t, err)
		require.Equal(t, []uint32{0, 1}, groups)
	}
	c.commitMany(50, 64)
	c.verify(0, 1)
}

// m0 and m1 commit alone. Then m0 is given up on, and m1's disk is lost.
func TestAServerLeftOutOfAnOverrideForgetsWhatOnlyItHad(t *testing.T) {
	for _, afterwards := range []int{2, 200} {
		t.Run(fmt.Sprint(afterwards, " commits later"), func(t *testing.T) {
			c := running(t, 3, 1, 0)
			c.servers[2].stop()
			c.commitMany(50, 64)
			c.verify(0)
			c.stopAll()
			clear(c.acked)
			require.NoError(t, os.RemoveAll(c.servers[1].cfg.Dir))
			c.start(1, 2)
			for i := 1; i <= 2; i++ {
				c.awaitProblem(i, "until it hears from m0;")
				_, err := c.host(i).Override("m1", "m2")
				require.NoError(t, err)
			}
			c.commitMany(afterwards, 64)
			c.start(0)
			c.verify(0, 1, 2)
			require.NoError(t, c.host(0).View(0, func(state kv.Reader) error {
				count, err := readNumber(state, countKey)
				require.EqualValues(t, afterwards, count)
				return err
			}))
		})
	}
}

func TestGroupsMoveToOtherServersAndBackUnderLoad(t *testing.T) {
	c := running(t, 6, 3, 1<<10)
	stop := c.load()
	c.move(0, "m3", "m4", "m5")
	c.awaitVoters(3, "m3", "m4", "m5")
	c.eventually(func() error {
		if left := append(c.host(0).Status(), c.host(1).Status()...); left != nil {
			return fmt.Errorf("still hosts %+v", left)
		}
		return nil
	})
	c.move(3, "m0", "m1", "m5")
	c.awaitVoters(0, "m0", "m1", "m5")
	stop()
	c.verify(0, 1, 5)
}

func TestADeadServerIsReplaced(t *testing.T) {
	c := running(t, 4, 3, 0)
	stop := c.load()
	c.servers[0].stop()
	c.move(1, "m0", "m1", "m2", "m3") // It joins although it cannot hear from everyone.
	c.awaitVoters(3, "m0", "m1", "m2", "m3")
	c.move(1, "m1", "m2", "m3")
	c.awaitVoters(3, "m1", "m2", "m3")
	stop()
	c.verify(1, 2, 3)
}

func TestAFormatIsCommonOnlyOnceEveryMemberHasIt(t *testing.T) {
	c := newCluster(t, 3, 2)
	c.start(0, 1, 2)
	requireCommon := func(control, shard uint32) {
		c.awaitReady(0, 1, 2)
		for i := range 3 {
			require.Equal(t, []uint32{control, shard}, []uint32{c.host(i).CommonFormat(0), c.host(i).CommonFormat(1)})
		}
	}
	for upgraded := range 3 {
		requireCommon(1, 1)
		c.servers[upgraded].stop()
		c.servers[upgraded].cfg.ControlFormat, c.servers[upgraded].cfg.Format = 2, 3
		c.start(upgraded)
	}
	requireCommon(2, 3)
}

func TestAnAddedServerIsNotReadyWhileItIsAwaited(t *testing.T) {
	c := running(t, 3, 3, 0)
	c.awaitReady(0)
	m := c.host(0).Map().CloneVT()
	m.Version++
	m.Server(c.servers[0].cfg.Name).Awaited = true
	c.host(0).SetMap(m)
	c.awaitProblem(0, "until the control group's leader has reached it")
	m.Version++
	m.Server(c.servers[0].cfg.Name).Awaited = false
	c.host(0).SetMap(m)
	c.awaitReady(0)
}
