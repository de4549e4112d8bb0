package meta_test

import (
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// startOnOlderDisks commits twice, the second time without meta3, and then gives the other two their disks from in between.
func (c *cluster) startOnOlderDisks() (folder uint64, putBack func(names ...string)) {
	folder = c.newFolder("shared")
	c.commit(folder, create("first", "x"))
	rollBack := c.copyDisks("meta1", "meta2")
	c.awaitReady()
	c.nodes["meta3"].stop()
	c.commit(folder, create("second", "x"))
	time.Sleep(time.Second) // The follower hears that it is committed.
	newer := map[string]vfs.FS{"meta1": c.nodes["meta1"].fs, "meta2": c.nodes["meta2"].fs}
	rollBack()
	c.awaitReady()
	return folder, func(names ...string) {
		c.stopAll()
		for _, name := range names {
			c.nodes[name].fs = newer[name]
		}
		c.restartAll()
	}
}

func (c *cluster) keepsAside(name string) bool {
	names, _ := c.nodes[name].fs.List("data")
	return strings.Contains(strings.Join(names, " "), "raft.aside-")
}

func (c *cluster) haveTheWitnessStopIt() {
	go func() { _, _ = c.gateway.Mark(c.ctx, 1) }()
	c.awaitStop()
}

func TestNewerDisksThatArePutBackKeepTheirCommits(t *testing.T) {
	t.Parallel()
	for name, stopped := range map[string]bool{"after a stop": true, "before any witness has called": false} {
		t.Run(name, func(t *testing.T) {
			inCluster(t, 1, func(t *testing.T, c *cluster) {
				folder, putBack := c.startOnOlderDisks()
				if stopped {
					c.haveTheWitnessStopIt()
				}
				putBack("meta1", "meta2")
				require.EqualValues(t, 3, c.commit(folder, create("third", "x")).Seq)
				c.awaitReady()
				require.True(t, c.keepsAside("meta3"))
			})
		})
	}
}

func TestARecoveryGoesOnFromTheOneNewerDiskThatWasPutBack(t *testing.T) {
	inCluster(t, 1, func(t *testing.T, c *cluster) {
		folder, putBack := c.startOnOlderDisks()
		c.haveTheWitnessStopIt()
		putBack("meta1")
		c.eventually(func() bool {
			statuses, _ := c.admin.Status(c.ctx)
			waiting := 0
			for _, status := range statuses {
				for _, g := range status.GetGroups() {
					if g.Group == 1 && strings.Contains(g.Problem, "cluster recover") {
						waiting++
					}
				}
			}
			settled := waiting == 3 || c.nodes["meta1"].server.Ready() == nil // The first to give way may have caught up in time.
			return settled && c.keepsAside("meta2") && c.keepsAside("meta3")
		}, "the others to give way")
		c.override()
		require.EqualValues(t, 3, c.commit(folder, create("third", "x")).Seq)
	})
}

func TestTwoDisksThatArePutBackDoNotOutvoteWhatAWitnessHasSeen(t *testing.T) {
	inCluster(t, 1, func(t *testing.T, c *cluster) {
		folder := c.newFolder("shared")
		c.commit(folder, create("first", "x"))
		rollBack := c.copyDisks("meta1", "meta2")
		c.awaitReady()
		c.nodes["meta3"].stop()
		_, err := c.admin.RaiseFloor(c.ctx, 1) // No witness sees this.
		require.NoError(t, err)
		time.Sleep(time.Second)
		proper := map[string]vfs.FS{"meta1": c.nodes["meta1"].fs, "meta2": c.nodes["meta2"].fs}
		rollBack()
		c.commit(folder, create("second", "x"))
		c.awaitReady()
		time.Sleep(time.Second)
		c.stopAll()
		for name, disk := range proper {
			c.nodes[name].fs = disk
		}
		c.restartAll()
		go func() { _, _ = c.gateway.Mark(c.ctx, 1) }()
		c.eventually(func() bool { return c.keepsAside("meta1") && c.keepsAside("meta2") }, "the two to give way")
		time.Sleep(3 * time.Second)
		c.override()
		require.EqualValues(t, 3, c.commit(folder, create("third", "x")).Seq)
	})
}
