package meta_test

import (
	"context"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"vouch/internal/identity"
	"vouch/internal/wire"
)

func (c *cluster) stopAll() {
	for _, n := range c.nodes {
		n.stop()
	}
}

func (c *cluster) restartAll() {
	for _, n := range c.nodes {
		c.restart(n)
	}
}

// copyDisks returns a function that restarts every server, with the named ones' disks as they are now.
func (c *cluster) copyDisks(names ...string) (rollBack func()) {
	c.stopAll()
	copies := map[string]vfs.FS{}
	for _, name := range names {
		copies[name] = vfs.NewMem()
		_, err := vfs.Clone(c.nodes[name].fs, copies[name], "data", "data")
		require.NoError(c.t, err)
	}
	c.restartAll()
	return func() {
		c.stopAll()
		for name, old := range copies {
			c.nodes[name].fs = old
		}
		c.restartAll()
	}
}

func (c *cluster) awaitReady() {
	for _, n := range c.nodes {
		c.eventually(func() bool { return n.server.Ready() == nil }, "ready")
	}
}

// awaitStop returns once the shard has no leader, and says that it has lost commits.
func (c *cluster) awaitStop() {
	c.eventually(func() bool {
		statuses, err := c.admin.Status(c.ctx)
		require.NoError(c.t, err)
		stopped := 0
		for _, status := range statuses {
			for _, g := range status.Groups {
				if g.Group == 1 && g.Leader == "" && strings.Contains(g.Problem, "has lost commits that gateway1 has seen") {
					stopped++
				}
			}
		}
		return stopped >= 2
	}, "a stop")
}

func (c *cluster) override() {
	for name := range c.nodes {
		server, err := c.admin.Server(name)
		require.NoError(c.t, err)
		request := &wire.RaftOverride{Servers: []string{"meta1", "meta2", "meta3"}}
		_, err = wire.OverrideRestartGate.Do(c.ctx, server, request)
		require.ErrorContains(c.t, err, "too old", "the last release names no groups")
		for _, group := range c.admin.Map().Groups {
			request.Groups = append(request.Groups, group.Id)
		}
		_, err = wire.OverrideRestartGate.Do(c.ctx, server, request)
		require.NoError(c.t, err)
	}
}

func TestTwoDisksRolledBackTogetherLoseNothingInSilence(t *testing.T) {
	inCluster(t, 1, func(t *testing.T, c *cluster) {
		folder := c.newFolder("shared")
		c.commit(folder, create("kept", "x"))
		rollBack := c.copyDisks("meta1", "meta2")
		c.awaitReady()
		c.nodes["meta3"].stop()
		c.commit(folder, create("lost", "x"))
		collector := c.client(identity.Admin, "collector")
		condemned, err := collector.Mark(c.ctx, 1)
		require.NoError(t, err)
		rollBack()

		// A client that has seen nothing takes the log past the lost commit's index.
		for range 10 {
			_, err := c.admin.RaiseFloor(c.ctx, 1)
			require.NoError(t, err)
		}
		heads := make(chan *wire.HeadsReply, 1)
		go func() {
			reply, _ := c.gateway.Heads(c.ctx, &wire.HeadsRequest{Folders: []uint64{folder}})
			heads <- reply
		}()
		c.awaitStop()
		require.Empty(t, heads, "the gateway was answered from the wrong history")

		c.override()
		require.EqualValues(t, 1, (<-heads).Heads[0].Seq)
		c.awaitReady()
		require.ErrorContains(t, c.gateway.CheckHistory(c.ctx, 1, condemned), "given up")
		condemned, err = collector.Mark(c.ctx, 1)
		require.NoError(t, err)
		require.NoError(t, c.gateway.CheckHistory(c.ctx, 1, condemned))
	})
}

func TestOneDiskRolledBackStopsNothing(t *testing.T) {
	inCluster(t, 1, func(t *testing.T, c *cluster) {
		ctx, cancel := context.WithCancel(c.ctx)
		defer cancel()
		go c.gateway.Witness(ctx)
		folder := c.newFolder("shared")
		rollBack := c.copyDisks("meta1")
		c.commit(folder, create("one", "x"))
		rollBack()
		require.EqualValues(t, 2, c.commit(folder, create("two", "x")).Seq)
		c.awaitReady()
	})
}
