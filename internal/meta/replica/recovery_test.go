package replica_test

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/meta/replica"
	"vouch/internal/wire"
)

func (c *cluster) wipe(indexes ...int) {
	for _, i := range indexes {
		require.NoError(c.t, os.RemoveAll(c.servers[i].cfg.Dir))
	}
}

// never watches for two seconds. Unlike require.Never, it leaves no check running when it returns.
func (c *cluster) never(happened func() bool) {
	c.t.Helper()
	for range 40 {
		require.False(c.t, happened())
		time.Sleep(50 * time.Millisecond)
	}
}

// recoverWith overrides the gate of some running servers until they all serve.
func (c *cluster) recoverWith(indexes ...int) {
	var names []string
	for _, i := range indexes {
		names = append(names, c.servers[i].cfg.Name)
	}
	for _, i := range indexes {
		c.awaitProblem(i, "recover --help")
	}
	for _, i := range indexes {
		_, err := c.host(i).Override(names...)
		require.NoError(c.t, err)
	}
	c.awaitReady(indexes...)
}

func TestALeftOutServerWithLaterTermsYieldsToTheRecoveredHistory(t *testing.T) {
	c := running(t, 3, 1, 0)
	c.commitMany(10, 64)
	c.verify(1)
	c.servers[1].stop()
	old := c.servers[1].cfg.Dir + ".old"
	require.NoError(t, os.CopyFS(old, os.DirFS(c.servers[1].cfg.Dir)))
	for range 8 {
		c.start(1)
		c.awaitReady(1)
		c.servers[1].stop()
	}
	c.stopAll()
	c.wipe(1, 2)
	require.NoError(t, os.Rename(old, c.servers[1].cfg.Dir))
	c.start(1, 2)
	c.recoverWith(1, 2)
	c.commitMany(10, 64)
	c.stopAll()
	c.start(0, 1, 2)
	c.verify(0, 1, 2)
}

// m2 gives way to m3, which only m0 still knows once the others have gone back.
func TestAMembershipThatARecoveryGaveUpRemovesNobody(t *testing.T) {
	c := running(t, 4, 1, 0)
	c.commitMany(10, 64)
	c.verify(2)
	c.servers[2].stop()
	c.move(0, "m0", "m1", "m3")
	c.awaitVoters(0, "m0", "m1", "m3")
	c.stopAll()
	c.wipe(1, 3)
	c.start(1, 2)
	c.recoverWith(1, 2)
	c.commitMany(10, 64)
	c.stopAll()
	c.start(0, 1, 2)
	c.verify(0, 1, 2)
}

func TestSettingsThatNeverStartedCountAsLostDisks(t *testing.T) {
	c := running(t, 3, 1, 0)
	c.commitMany(10, 64)
	c.verify(2)
	c.stopAll()
	c.wipe(0, 1)
	for i := range 2 {
		c.servers[i].cfg.SettingsDir = t.TempDir()
		c.start(i)
	}
	for i := range 2 {
		c.awaitProblem(i, "until it hears from m2;")
		_, err := c.host(i).Override("m0", "m1")
		require.NoError(t, err)
	}
	c.never(func() bool { return c.host(0).Leader(0) != "" })
	c.stopAll()
	c.start(0, 1, 2)
	c.awaitProblem(2, "a majority lost their disks (m0, m1)")
	c.recoverWith(0, 1, 2)
	c.verify(0, 1, 2)
}

func TestAnEmptyServerThatWasAddedLaterIsRecovered(t *testing.T) {
	c := running(t, 4, 1, 0)
	c.move(0, "m0", "m1", "m3")
	c.awaitVoters(0, "m0", "m1", "m3")
	c.commitMany(10, 64)
	c.verify(0)
	c.stopAll()
	c.wipe(3)
	c.start(0, 3)
	c.move(0, "m0", "m1", "m3")
	c.recoverWith(0, 3)
	c.verify(0, 3)
}

func TestAServerAddedAfterARestoreRefusesAnEarlierDisk(t *testing.T) {
	c := running(t, 4, 1, 0)
	c.move(0, "m0", "m1", "m3")
	c.awaitVoters(3, "m0", "m1", "m3")
	c.stopAll()
	added := c.servers[3].cfg
	added.Restore = 7
	host, err := replica.Open(added)
	require.NoError(t, err)
	require.ErrorContains(t, host.Run(t.Context()), "belongs to another cluster")
}

func TestAGroupMovesOnlyToAServerThatReadsItsFormat(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4, 1)
	for i := range 3 {
		c.servers[i].cfg.ControlFormat = 2
	}
	c.start(0, 1, 2, 3)
	c.awaitReady(0, 1, 2)
	c.move(0, "m0", "m1", "m3")
	c.awaitProblem(3, "waiting to be added")
	c.never(func() bool { return len(c.host(3).Status()[0].Voters) > 0 })
	c.servers[3].stop()
	c.servers[3].cfg.ControlFormat = 2
	c.start(3)
	c.awaitVoters(3, "m0", "m1", "m3")
}

func TestARestoredServersSpareSettingsStopWaitingOnceTheClusterIsOpen(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1)
	c.layout.Restore = &wire.Restore{Number: 1}
	c.start(0)
	c.awaitProblem(0, "restore load")
	opened := c.layout.CloneVT()
	opened.Version, opened.Servers = 2, append(opened.Servers, &wire.Server{Name: "g", Role: "gateway", Address: "g"})
	c.host(0).SetMap(opened)
	c.awaitProblem(0, "until it hears from m1 and m2")
}
