package content

import (
	"io/fs"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/disk"
)

// writingOut is a disk whose files call a function to write a range out.
type writingOut struct {
	disk.FS
	do func(disk.File) error
}

type fileWritingOut struct {
	disk.File
	do func(disk.File) error
}

func (d writingOut) OpenFile(name string, flag int, mode fs.FileMode) (disk.File, error) {
	file, err := d.FS.OpenFile(name, flag, mode)
	return fileWritingOut{file, d.do}, err
}

func (f fileWritingOut) WriteOut(_, _ int64) error { return f.do(f.File) }

func TestASaveSurvivesAFailureThatOnlyItsWriteOutHeardOf(t *testing.T) {
	r := newRig(t, 1)
	heard := make(chan struct{})
	r.files = writingOut{r.fs, func(file disk.File) (err error) {
		defer close(heard)
		r.failOnce(func() error { err = file.Sync(); return err })
		return err
	}}
	want := r.data(blockSize)
	draft := r.create(want)
	<-heard
	require.NoError(t, r.Sync(r.seal(draft)))
	require.NoError(t, r.journal.Rewrite())
	r.cutPower()
	r.requireReads(want, r.recovered[0].Version)
}

func TestBlocksAreWrittenOutInTurnAndHoldUpNoWriter(t *testing.T) {
	const blocks = 3
	r := newRig(t, 1)
	var begun atomic.Int32
	diskIsFree := make(chan struct{})
	r.files = writingOut{r.fs, func(disk.File) error {
		begun.Add(1)
		<-diskIsFree
		return nil
	}}
	version := r.seal(r.create(r.data(blocks * blockSize)))
	require.Eventually(t, func() bool {
		version.writeOut.mu.Lock()
		defer version.writeOut.mu.Unlock()
		return begun.Load() == 1 && len(version.writeOut.blocks) == blocks-1
	}, time.Minute, time.Millisecond)
	version.AwaitWriteOut(time.Now())
	close(diskIsFree)
	version.AwaitWriteOut(time.Now().Add(time.Hour))
	require.EqualValues(t, blocks, begun.Load())
}
