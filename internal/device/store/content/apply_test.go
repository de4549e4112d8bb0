package content

import (
	"io/fs"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/disk"
)

// watchingJournal is a disk that calls a function before each sync of the journal.
type watchingJournal struct {
	disk.FS
	before func()
}

type watchedFile struct {
	disk.File
	before func()
}

func (d watchingJournal) OpenFile(name string, flag int, mode fs.FileMode) (disk.File, error) {
	file, err := d.FS.OpenFile(name, flag, mode)
	if err != nil || !strings.HasPrefix(name, journalName) {
		return file, err
	}
	return watchedFile{file, d.before}, nil
}

func (f watchedFile) Sync() error {
	f.before()
	return f.File.Sync()
}

func (r *rig) hasTorn() bool {
	r.Store.mu.Lock()
	defer r.Store.mu.Unlock()
	return len(r.torn) > 0
}

func TestAFileIsReadWhileItsEditWaitsForTheJournal(t *testing.T) {
	r := newRig(t, 1)
	old := r.data(2 * smallFile)
	manifest := r.stored(old).Manifest()
	var isSlow atomic.Bool
	waiting, diskIsFree := make(chan struct{}), make(chan struct{})
	cfg := r.cfg
	cfg.Random, cfg.Disk = rand.NewChaCha8([32]byte{}), watchingJournal{cfg.Disk, func() {
		if isSlow.Load() && r.hasTorn() && isSlow.Swap(false) {
			close(waiting)
			<-diskIsFree
		}
	}}
	require.NoError(t, r.Close())
	var err error
	r.Store, _, err = Open(cfg)
	require.NoError(t, err)
	base, err := r.Open(someName, manifest)
	require.NoError(t, err)
	edited, want := r.seal(r.edit(base, []byte("edit"), 0)), overwritten(old, []byte("edit"), 0)

	isSlow.Store(true)
	applied := make(chan error, 1)
	go func() { _, err := edited.Apply(); applied <- err }()
	<-waiting
	func() {
		defer close(diskIsFree)
		require.True(t, base.body.mu.TryLock(), "the body is locked")
		base.body.mu.Unlock()
		r.requireReads(old, base)
		r.requireReads(want, edited)
		require.NoError(t, base.Check(r.ctx, nil))
	}()
	require.NoError(t, <-applied)
	r.requireReads(old, base)
	requireSame(t, want, r.file(Path(manifest.Body)))
	require.Empty(t, r.quarantined())
	require.Zero(t, r.fetches())
}
