package store_test

import (
	"crypto/rand"
	"fmt"
	"path/filepath"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"vouch/internal/meta/replica/consensus"
	"vouch/internal/meta/replica/store"
)

// slowFlush holds the database's first new table back, and tells when a second is begun.
type slowFlush struct {
	vfs.FS
	first, second        sync.Once
	begun, resume, again chan struct{}
}

func (f *slowFlush) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if filepath.Base(filepath.Dir(name)) == "raft" && filepath.Ext(name) == ".sst" {
		isFirst := false
		if f.first.Do(func() { isFirst = true; close(f.begun); <-f.resume }); !isFirst {
			f.second.Do(func() { close(f.again) })
		}
	}
	return f.FS.Create(name, category)
}

func TestASnapshotThatInterruptsAFlushIsNoDamage(t *testing.T) {
	_, _, from := founded(t)
	defer from.Close()
	apply(t, from, 2, 2, func(tx *store.Tx) { tx.Set([]byte("sent"), nil) })
	export, err := from.Export(2, 5)
	require.NoError(t, err)
	defer export.Close()
	chunk, err := export.Next()
	require.NoError(t, err)

	files := &slowFlush{FS: vfs.Default, begun: make(chan struct{}), resume: make(chan struct{}), again: make(chan struct{})}
	disk, err := store.Lock(files, t.TempDir())
	require.NoError(t, err)
	defer disk.Close()
	to, err := disk.Open(quiet)
	require.NoError(t, err)
	defer to.Close()
	members := consensus.Founded([]string{"a"}, false)
	require.NoError(t, to.Found([]byte("cluster"), map[uint32]consensus.Stored{1: members, 3: members}))
	large := make([]byte, 1<<20)
	_, _ = rand.Read(large)
	var kept []string
	for index, flushing := uint64(2), false; !flushing; index++ { // The flush makes several tables, and has keys on both sides of the snapshot's.
		apply(t, to, 1, index, func(tx *store.Tx) { tx.Set(fmt.Append(nil, index), large) })
		kept = append(kept, fmt.Sprint(index))
		select {
		case <-files.begun:
			flushing = true
		default:
		}
	}

	in, err := to.Import(export.Header)
	require.NoError(t, err)
	defer in.Discard()
	require.NoError(t, in.Add(chunk))
	require.NoError(t, in.Install())
	close(files.resume)
	select {
	case <-files.again:
	case <-to.Failed():
	}
	require.NoError(t, to.Err())
	for group, want := range map[uint32][]string{1: kept, 2: {"sent"}} {
		view := to.View(group)
		require.ElementsMatch(t, want, keys(t, view.Scan, nil, nil))
		view.Close()
	}
}
