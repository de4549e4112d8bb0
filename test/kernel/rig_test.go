//go:build linux

// Package kernel runs a device on real ext4 and xfs images, flips bits beneath
// the file system, and cuts its power with the shutdown ioctl.
package kernel

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"vouch/internal/testbed"
)

func TestMain(m *testing.M) { testbed.Main(m) }

const sectorSize = 512

// rig is a cluster whose first device keeps its state on a loop device.
type rig struct {
	*testbed.Bed
	t                *testing.T
	sick, healthy    testbed.Device
	image, mountedAt string
	options          string // For mount.
}

func onEachFileSystem(t *testing.T, test func(t *testing.T, r *rig)) {
	if os.Geteuid() != 0 {
		t.Skip("loop devices need root")
	}
	t.Parallel()
	for _, kind := range []string{"ext4", "xfs"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			test(t, newRig(t, kind))
		})
	}
}

func newRig(t *testing.T, kind string) *rig {
	for _, tool := range []string{"mkfs." + kind, "xfs_io"} {
		if _, err := exec.LookPath(tool); err != nil {
			t.Skipf("%s is not installed (e2fsprogs, xfsprogs)", tool)
		}
	}
	dir := t.TempDir()
	r := &rig{t: t, image: filepath.Join(dir, "image"), mountedAt: filepath.Join(dir, "demo", "dev1", "state")}
	require.NoError(t, os.MkdirAll(r.mountedAt, 0o700))
	r.options = map[string]string{"ext4": "loop", "xfs": "loop,nouuid"}[kind]
	r.run("truncate", "-s", "320M", r.image)
	r.run("mkfs."+kind, "-q", r.image)
	r.run("mount", "-o", r.options, r.image, r.mountedAt)
	t.Cleanup(func() { r.run("umount", "--lazy", r.mountedAt) })
	r.Bed = testbed.StartIn(t, filepath.Join(dir, "demo"), 2)
	r.sick, r.healthy = r.Device(1), r.Device(2)
	return r
}

func (r *rig) run(name string, args ...string) string {
	r.t.Helper()
	output, err := exec.Command(name, args...).CombinedOutput()
	require.NoError(r.t, err, "%s %q: %s", name, args, output)
	return string(output)
}

// flipBit changes a stored file in the image, where its file system cannot notice.
func (r *rig) flipBit(name string, offset int64) {
	r.t.Helper()
	r.run("sync", "-f", r.mountedAt)
	image, err := os.OpenFile(r.image, os.O_RDWR, 0)
	require.NoError(r.t, err)
	defer image.Close()
	at, one := r.placeOf(r.sick.Stored(name), offset), make([]byte, 1)
	_, err = image.ReadAt(one, at)
	require.NoError(r.t, err)
	_, err = image.WriteAt([]byte{one[0] ^ 1}, at)
	require.NoError(r.t, err)
	require.NoError(r.t, image.Sync())
}

func (r *rig) placeOf(path string, offset int64) int64 {
	for line := range strings.Lines(r.run("xfs_io", "-r", "-c", "fiemap", path)) {
		var extent, first, last, physical int64
		n, _ := fmt.Sscanf(strings.TrimSpace(line), "%d: [%d..%d]: %d", &extent, &first, &last, &physical)
		if n == 4 && first <= offset/sectorSize && offset/sectorSize <= last {
			return (physical-first)*sectorSize + offset
		}
	}
	r.t.Fatalf("%s has no extent at %d", path, offset)
	return 0
}

// dropCaches makes the next read of a file come from the image.
func (r *rig) dropCaches(name string) {
	for _, path := range []string{r.sick.Stored(name), r.sick.Path(name)} {
		file, err := os.Open(path)
		require.NoError(r.t, err)
		require.NoError(r.t, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
		require.NoError(r.t, file.Close())
	}
}

// cutPower loses whatever the file system had not written. With keepLog its
// journal is committed first, which leaves names and sizes without their bytes.
func (r *rig) cutPower(keepLog bool, open ...*os.File) {
	r.t.Helper()
	command := "shutdown"
	if keepLog {
		command += " -f"
	}
	r.run("xfs_io", "-x", "-c", command, r.mountedAt)
	r.Kill("dev1")
	for _, file := range open {
		_ = file.Close()
	}
	r.run("umount", r.mountedAt)
	r.plugIn()
}

// plugIn mounts the image again, and starts its device.
func (r *rig) plugIn() {
	r.t.Helper()
	// Another test's mount namespace may still hold the dead file system, which the same image would bring back.
	r.run("cp", "--sparse=always", r.image, r.image+".next")
	r.run("mv", r.image+".next", r.image)
	r.run("mount", "-o", r.options, r.image, r.mountedAt)
	r.Restart("dev1")
	// A real cut ends a pause, which is kept in the machine's memory.
	require.Eventually(r.t, func() bool { return r.sick.Run("resume").Code == 0 }, testbed.Patience, 20*time.Millisecond)
	r.sick.Wait()
}

// share gives both devices a new file.
func (r *rig) share(name string, size int) []byte {
	data := randomBytes(size)
	require.NoError(r.t, os.WriteFile(r.healthy.Path(name), data, 0o644))
	r.Sync()
	return data
}

func (r *rig) requireEverywhere(name string, want []byte) {
	r.t.Helper()
	r.Sync()
	for _, path := range []string{r.healthy.Path(name), r.sick.Path(name), r.sick.Stored(name)} {
		got, err := os.ReadFile(path)
		require.NoError(r.t, err)
		require.True(r.t, bytes.Equal(want, got), "%s is not as it was saved", path)
	}
}

func randomBytes(size int) []byte {
	data := make([]byte, size)
	rand.Read(data)
	return data
}
