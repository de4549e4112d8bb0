package blocks

import (
	"context"
	"crypto/rand"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/blocks/blockclient"
	"vouch/internal/cluster"
	"vouch/internal/demo"
	"vouch/internal/node"
	"vouch/internal/testbed"
	"vouch/internal/wire"
)

const day = 24 * time.Hour

// startDated runs real servers inside the test, on a date that it sets. The
// first metadata server and the first block server are always a year ahead.
func startDated(t *testing.T, days *atomic.Int64) string {
	dir := t.TempDir()
	plan, err := cluster.LocalPlan(3, 4, 1)
	require.NoError(t, err)
	plan.Shards = 3
	require.NoError(t, cluster.Create(dir, plan))
	ctx, stop := context.WithCancel(context.Background())
	var servers sync.WaitGroup
	t.Cleanup(func() { stop(); servers.Wait() })
	for _, server := range plan.Servers {
		ahead := map[string]time.Duration{"meta1": 365 * day, "block1": 365 * day}[server.Name]
		clock := func() time.Time { return time.Now().Add(time.Duration(days.Load())*day + ahead) }
		servers.Go(func() {
			if err := node.Run(ctx, filepath.Join(dir, server.Name, node.SettingsFile), node.Seams{Clock: clock}); err != nil {
				t.Errorf("%s: %v", server.Name, err)
			}
		})
	}
	for _, server := range plan.Servers {
		require.Eventually(t, func() bool { return node.CheckReady(ctx, "http://"+server.HTTP+"/ready") == nil }, testbed.Patience, 50*time.Millisecond)
	}
	return filepath.Join(dir, "admin")
}

func TestBlocksAreKeptForNinetyDaysAfterTheirReplacement(t *testing.T) {
	t.Parallel()
	var days atomic.Int64
	ctx, dir := t.Context(), startDated(t, &days)
	admin, err := cluster.OpenAdmin(dir)
	require.NoError(t, err)
	defer admin.Close()
	require.NoError(t, admin.Change(ctx, &wire.Change{CreateFolders: []string{demo.Folder}}))
	admin, folder := openAdmin(t, dir)

	parents := map[uint64][]byte{}
	save := func(file uint64, content string) {
		hash := wire.Sum([]byte(content))
		op := &wire.Op{
			Id: []byte(rand.Text()[:wire.IDSize]), File: file, Parent: parents[file],
			Place:   &wire.Place{Directory: wire.RootDirectory, Name: []byte{'a' + byte(file)}},
			Content: &wire.Content{Size: uint64(len(content)), Hashes: hash[:]},
		}
		if op.Parent != nil {
			op.Verb = wire.Op_WRITE
		}
		epoch, err := admin.Meta.Epoch(ctx, wire.ShardOf(folder))
		require.NoError(t, err)
		require.NoError(t, admin.Blocks.Put(ctx, folder, epoch, blockclient.Block{Hash: hash, Data: []byte(content)}))
		reply, err := admin.Meta.Commit(ctx, &wire.ShardCommit{Folder: folder, Device: "dev1", Ops: []*wire.Op{op}, Epoch: epoch})
		require.NoError(t, err)
		require.Equal(t, wire.Outcome_APPLIED, reply.Outcomes[0].Result)
		parents[file] = op.Id
	}
	// stored collects on a day, with no grace period, and returns what is left.
	stored := func(on int64, contents ...string) (left []string) {
		time.Sleep(time.Second) // Followers count running time from when they apply the last expiry, and one may lead next.
		days.Store(on)
		_, err := admin.Collector().Whole(ctx, 0)
		require.NoError(t, err)
		for _, content := range contents {
			if _, err := admin.Blocks.Get(ctx, folder, wire.Sum([]byte(content))); err == nil {
				left = append(left, content)
			} else {
				require.ErrorIs(t, err, blockclient.ErrNotFound)
			}
		}
		return left
	}
	const current, early, late = "never replaced", "replaced on day 0", "replaced on day 1000"
	save(2, current)
	save(3, early)
	save(4, late)
	save(3, "its successor")
	require.Equal(t, []string{current, early, late}, stored(0, current, early, late))
	require.Equal(t, []string{current, early, late}, stored(89, current, early, late))
	require.Equal(t, []string{current, late}, stored(91, current, early, late))
	require.Equal(t, []string{current, late}, stored(1000, current, late))
	save(4, "another successor")
	require.Equal(t, []string{current, late}, stored(1001, current, late), "it is old, but was replaced yesterday")
	require.Equal(t, []string{current, late}, stored(1089, current, late))
	require.Equal(t, []string{current}, stored(1092, current, late))
	health, err := admin.Collector().Fsck(ctx, false)
	require.NoError(t, err)
	require.Zero(t, health.Missing)
}
