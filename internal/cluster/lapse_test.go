package cluster

import (
	"context"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/identity"
	"vouch/internal/link"
	"vouch/internal/node"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

const (
	day      = 24 * time.Hour
	patience = 4 * time.Minute
)

// startInProcess returns a running cluster, and what moves its servers' clocks on.
func startInProcess(t *testing.T) (_ *Admin, pass func(time.Duration)) {
	plan, err := LocalPlan(1, 3, 1)
	require.NoError(t, err)
	dir := t.TempDir()
	plan.Shards = 1
	require.NoError(t, Create(dir, plan))
	var passed atomic.Int64
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	for _, server := range plan.Servers {
		running.Go(func() {
			seams := node.Seams{Clock: func() time.Time { return time.Now().Add(time.Duration(passed.Load())) }}
			_ = node.Run(t.Context(), filepath.Join(dir, server.Name, node.SettingsFile), seams)
		})
	}
	a, err := OpenAdmin(filepath.Join(dir, AdminName))
	require.NoError(t, err)
	t.Cleanup(a.Close)
	return a, func(d time.Duration) { passed.Add(int64(d)) }
}

func TestAnAbsentNodeGoesInTimeAndADeletedFolderAfter90Days(t *testing.T) {
	a, pass := startInProcess(t)
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	text, err := a.AddFarmToken(ctx, "farm", day, 7*day)
	require.NoError(t, err)
	token, err := identity.ParseToken(text)
	require.NoError(t, err)
	key := identity.PublicKey(identity.NewKey())
	require.Eventually(t, func() bool {
		_, err := link.Enrol(ctx, rpc.Dialer{Credentials: token.Credentials}, token.Gateways, key)
		return err == nil
	}, patience, 50*time.Millisecond)
	created, err := a.Meta.Change(ctx, &wire.Change{CreateFolders: []string{"old"}})
	require.NoError(t, err)
	folder := created.Folders[0]
	_, err = a.recommit(ctx, &wire.Order{Folder: folder}, []*wire.Op{{Id: randomID(), File: 2, Place: &wire.Place{Directory: wire.RootDirectory, Name: []byte("f")}, Content: &wire.Content{}}}, nil)
	require.NoError(t, err)
	require.NoError(t, a.DeleteFolder(ctx, "old"))

	for _, after := range []struct {
		days time.Duration
		kept int
	}{{89, 1}, {2, 0}} {
		pass(after.days * day)
		_, err := a.Collect(ctx, 0, nil)
		require.NoError(t, err)
		files, err := a.Meta.Snapshot(ctx, &wire.SnapshotRequest{Folder: folder.Id})
		require.NoError(t, err)
		require.Len(t, files.Revisions, after.kept)
		deleted, err := a.DeletedFolders(ctx)
		require.NoError(t, err)
		require.Len(t, deleted, after.kept)
	}
	require.Eventually(t, func() bool {
		list, err := a.Meta.Devices(ctx, &wire.ListRequest{})
		return err == nil && len(list.Devices) == 0
	}, patience, 50*time.Millisecond)
}
