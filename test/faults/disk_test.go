package faults

import (
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	gofs "github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"
)

const slowSync = 2 * time.Second

// badDisk is a directory, seen through FUSE, that can be made slow or full.
type badDisk struct {
	fuse.RawFileSystem
	slow, full atomic.Bool
}

// mountBadDisk puts one at dir, with what dir holds now, until unmount is called.
func mountBadDisk(t *testing.T, dir string) (disk *badDisk, unmount func()) {
	beneath := dir + ".beneath"
	require.NoError(t, os.Rename(dir, beneath))
	require.NoError(t, os.Mkdir(dir, 0o700))
	root, err := gofs.NewLoopbackRoot(beneath)
	require.NoError(t, err)
	disk = &badDisk{RawFileSystem: gofs.NewNodeFS(root, &gofs.Options{})}
	server, err := fuse.NewServer(disk, dir, &fuse.MountOptions{DirectMount: true, DisabledCapabilities: fuse.CAP_PASSTHROUGH})
	require.NoError(t, err)
	keepFromChildren(t, "/dev/fuse")
	go server.Serve()
	require.NoError(t, server.WaitMount())
	return disk, func() {
		require.NoError(t, server.Unmount())
		require.NoError(t, os.Remove(dir))
		require.NoError(t, os.Rename(beneath, dir))
	}
}

// keepFromChildren stops servers from inheriting a descriptor. One that held
// its own disk's would hang for good if the test died.
func keepFromChildren(t *testing.T, path string) {
	open, err := os.ReadDir("/proc/self/fd")
	require.NoError(t, err)
	for _, entry := range open {
		if target, _ := os.Readlink("/proc/self/fd/" + entry.Name()); target == path {
			fd, _ := strconv.Atoi(entry.Name())
			syscall.CloseOnExec(fd)
		}
	}
}

const noSpace = fuse.Status(syscall.ENOSPC)

func (d *badDisk) Writev(cancel <-chan struct{}, in *fuse.WriteIn, data [][]byte) (uint32, fuse.Status) {
	if d.full.Load() {
		return 0, noSpace
	}
	return d.RawFileSystem.Writev(cancel, in, data)
}

func (d *badDisk) Fallocate(cancel <-chan struct{}, in *fuse.FallocateIn) fuse.Status {
	if d.full.Load() {
		return noSpace
	}
	return d.RawFileSystem.Fallocate(cancel, in)
}

func (d *badDisk) StatFs(cancel <-chan struct{}, in *fuse.InHeader, out *fuse.StatfsOut) fuse.Status {
	status := d.RawFileSystem.StatFs(cancel, in, out)
	if d.full.Load() {
		out.Bavail, out.Bfree = 0, 0
	}
	return status
}

func (d *badDisk) Fsync(cancel <-chan struct{}, in *fuse.FsyncIn) fuse.Status {
	if d.slow.Load() {
		time.Sleep(slowSync)
	}
	return d.RawFileSystem.Fsync(cancel, in)
}

// rot flips a few bits in every file below dir.
func rot(t *testing.T, dir string) {
	random := rand.New(rand.NewPCG(1, 1))
	flipped := 0
	require.NoError(t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data, err := os.ReadFile(path)
		if err != nil || len(data) == 0 {
			return err
		}
		for range 4 {
			data[random.IntN(len(data))] ^= 1 << random.IntN(8)
			flipped++
		}
		return os.WriteFile(path, data, 0o600)
	}))
	require.Positive(t, flipped)
}
