package meta_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/meta/pages"
	"vouch/internal/vault"
	"vouch/internal/vault/bucket"
	"vouch/internal/vault/bucket/buckettest"
	"vouch/internal/vault/points"
	"vouch/internal/wire"
)

// Each leader is restarted, so that it has forgotten its changes by the time that it leads again.
func TestAPointEqualsAnExportAcrossAHundredLeaders(t *testing.T) {
	inCluster(t, 1, func(t *testing.T, c *cluster) {
		c.ctx = t.Context()
		v, err := vault.Open(vault.NewKey(bucket.Address{Place: "/"}))
		require.NoError(t, err)
		v.Bucket = buckettest.NewMemory()
		folder := c.newFolder("film")
		c.eventually(func() bool {
			_, err := c.admin.ChangeVault(c.ctx, &wire.VaultCommand{Shard: 1, Vault: v.ID(), Attach: &v.Place})
			return err == nil
		}, "a vault")
		follower := &points.Follower{Store: points.Store{Vault: v}, Groups: c.admin, Group: 1, Limit: 2 << 10}
		cut := func() *wire.Chain {
			ctx, cancel := context.WithTimeout(c.ctx, time.Second)
			defer cancel()
			_ = follower.Copy(ctx, time.Now().UnixNano()) // It goes on at the next try.
			chain, _, _ := follower.Cut(ctx, time.Now().UnixNano())
			return chain
		}
		last, withChanges := create("script", "first"), 0
		c.commit(folder, last)
		for n := range 100 {
			last = write(last, fmt.Sprint("draft ", n))
			c.commit(folder, last)
			leader := c.shardLeader()
			leader.stop()
			c.commit(folder, create(fmt.Sprint("after ", n), "take"))
			c.restart(leader)
			c.eventually(func() bool { return leader.server.Ready() == nil }, "it is back")

			if n%5 != 4 && n%7 != 0 { // Most changes pass several leaders before they are copied.
				continue
			}
			var exported []pages.Entry
			var chain *wire.Chain
			for before := (*wire.Chain)(nil); before == nil || chain == nil || !before.Mark.EqualVT(chain.Mark); {
				c.commit(folder, create(rand.Text(), "take")) // A leader gives no page before its first command.
				before = cut()
				exported, err = c.shardLeader().server.Exported(c.ctx, 1)
				if chain = nil; err == nil {
					chain = cut()
				}
			}
			name, err := follower.Store.AddShardPoint(c.ctx, 1, 0, &wire.ShardPoint{Chain: chain})
			require.NoError(t, err)
			var restored []pages.Entry
			point := points.Point{RestorePoint: &wire.RestorePoint{Shards: []*wire.PointRef{{Name: name}}}, Store: follower.Store}
			require.NoError(t, point.Scan(c.ctx, 1, func(key, value []byte) bool {
				restored = append(restored, pages.Entry{Key: key, Value: value})
				return true
			}))
			require.Equal(t, fmt.Sprintf("%x", exported), fmt.Sprintf("%x", restored), n)
			withChanges += min(1, len(chain.Changes))
		}
		require.Greater(t, withChanges, 10)
	})
}
