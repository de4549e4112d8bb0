package apps

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed"
)

// The field cases are failures that users reported against other sync
// products. These are the ones about damage and absence. Those that need a
// real disk to fail are also in test/kernel.

// overwrite changes stored bytes as a failing disk would, unseen by the mount.
func overwrite(t *testing.T, path string, offset int64, data []byte) {
	t.Helper()
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(t, err)
	_, err = file.WriteAt(data, offset)
	require.NoError(t, err)
	require.NoError(t, file.Close())
}

// smallDisk mounts a file system of the test's own on dir.
func smallDisk(t *testing.T, dir string, size string) {
	t.Helper()
	require.NoError(t, os.MkdirAll(dir, 0o700))
	require.NoError(t, syscall.Mount("tmpfs", dir, "tmpfs", 0, "size="+size))
	t.Cleanup(func() { require.NoError(t, syscall.Unmount(dir, syscall.MNT_DETACH)) })
}

func TestField01EmptyFilesAfterAPowerCut(t *testing.T) {
	bed, a, b := pair(t)
	want := map[string]string{}
	for i := range 200 {
		if i == 150 {
			bed.Sync()
		}
		name := fmt.Sprint("f", i)
		want[name] = random(1 + i*100)
		a.Write(name, want[name])
	}
	bed.Kill("dev2")
	for i := range 200 {
		// The names reached the disk but the bytes did not.
		name := fmt.Sprint("f", i)
		if os.Truncate(b.Stored(name), 0) == nil && i%2 == 0 {
			require.NoError(t, os.Truncate(b.Stored(name), int64(len(want[name]))))
		}
	}
	bed.Restart("dev2")
	bed.RequireSame()
	require.True(t, maps.Equal(want, contents(t, b)))
	bed.Sync()
	require.Equal(t, len(want), commits(a))
	sh(t, b, "truncate -s 0 f7")
	settle(t, bed)
	require.Empty(t, a.Read("f7"))
}

func TestField02ZeroedPageFoundLater(t *testing.T) {
	bed, a, b := pair(t)
	good := random(20 << 20)
	want := map[string]string{"touched": good, "moved": good, "copied": good, "copy": good, "appended": good + "a line\n"}
	names := []string{"touched", "original", "copied", "appended"}
	for _, name := range names {
		a.Write(name, good)
	}
	bed.Sync()
	for _, name := range names {
		overwrite(t, b.Stored(name), 10<<20, make([]byte, 4096))
	}
	sh(t, b, "touch touched; mv original moved; cp copied copy; echo a line >> appended")
	bed.Sync()
	b.Run("scrub").OK()
	settle(t, bed)
	require.True(t, maps.Equal(want, contents(t, a)))
	for name := range want {
		for _, version := range versions(a, name) {
			require.True(t, strings.HasPrefix(version, good), "zeros reached a revision of %s", name)
		}
		stored, err := os.ReadFile(b.Stored(name))
		require.NoError(t, err)
		require.True(t, want[name] == string(stored), "%s is not repaired", name)
	}
	require.Len(t, quarantine(b), len(names))
}

func TestField03TheDiskGoesAway(t *testing.T) {
	for _, when := range []string{"stopped", "idle", "scrubbing"} {
		t.Run(when, func(t *testing.T) {
			bed, a, b := pair(t)
			sh(t, a, "for i in $(seq 1000); do echo $i > f$i; done")
			bed.Sync()
			before := commits(a)
			disk, away := filepath.Join(b.State, "files"), filepath.Join(t.TempDir(), "away")
			scrubbed := make(chan struct{})
			go func() {
				defer close(scrubbed)
				if when == "scrubbing" {
					b.Run("scrub")
				}
			}()
			if when == "stopped" {
				bed.Shutdown("dev2")
			}
			require.NoError(t, os.Rename(disk, away))
			require.NoError(t, os.MkdirAll(disk, 0o700))
			if <-scrubbed; when == "stopped" {
				bed.Restart("dev2")
				b.Wait()
			}
			sh(t, a, "echo edited > f1; rm f2")
			a.Wait()
			b.Run("scrub")
			status := b.Status()
			require.True(t, len(status.Problems) > 0 || status.Repaired > 0, "the missing disk went unreported")
			require.Equal(t, before+2, commits(a))

			bed.Shutdown("dev2")
			require.NoError(t, os.RemoveAll(disk))
			require.NoError(t, os.Rename(away, disk))
			bed.Restart("dev2")
			b.Wait()
			b.Run("scrub").OK()
			require.Equal(t, before+2, commits(a))
			require.Len(t, settle(t, bed), 999)
			require.Equal(t, "edited\n", b.Read("f1"))
		})
	}
}

func TestField04DownloadOnAFullDisk(t *testing.T) {
	needRoot(t)
	t.Parallel()
	dir := t.TempDir()
	smallDisk(t, filepath.Join(dir, "dev2", "state"), "400m")
	bed := testbed.StartIn(t, dir, 2)
	a, b := bed.Device(1), bed.Device(2)
	a.Write("grows", "small")
	bed.Sync()
	sh(t, b, `cd `+b.State+`; fallocate -l $(($(df --output=avail -B1 . | tail -1) - 10000000)) filler`)
	added, grown := random(50<<20), random(50<<20)
	a.Write("added", added)
	a.Write("grows", grown)
	a.Wait()
	before := commits(a)
	for range 2 {
		eventually(t, "the lack of space is reported", func() bool { return b.Run("status").Code == 0 && reports(b, "space") })
		content := b.Read("grows")
		require.True(t, content == "small" || content == grown)
		bed.Kill("dev2")
		bed.Restart("dev2")
	}
	eventually(t, "the device is back", func() bool { return b.Run("status").Code == 0 })
	require.ErrorIs(t, os.WriteFile(b.Path("too big"), []byte(added), 0o644), syscall.ENOSPC)
	require.NoError(t, os.Remove(filepath.Join(b.State, "filler")))
	bed.Sync()
	require.Equal(t, before, commits(a), "a deletion or a short file was committed")
	require.NoError(t, os.RemoveAll(b.Path("too big")))
	eventually(t, "the files are stored", func() bool {
		one, _ := os.ReadFile(b.Stored("added"))
		two, _ := os.ReadFile(b.Stored("grows"))
		return string(one) == added && string(two) == grown
	})
	require.Len(t, settle(t, bed), 2)
}

func TestField05TheIndexIsLost(t *testing.T) {
	bed, a, b := pair(t)
	sh(t, a, "for f in x y z same; do echo old $f > $f; done")
	bed.Sync()
	offline(a)
	a.Write("x", "unrecorded")
	sh(t, b, "echo new y > y; rm z")
	b.Wait()
	before := commits(b)
	bed.Shutdown("dev1")
	require.NoError(t, os.RemoveAll(filepath.Join(a.State, "index")))
	bed.Restart("dev1")
	eventually(t, "the device is back", func() bool { return a.Run("resume").Code == 0 })
	bed.Sync()
	require.Equal(t, before, commits(b))
	settle(t, bed)
	require.Equal(t, map[string]string{"x": "old x\n", "y": "new y\n", "same": "old same\n"}, contents(t, a))
	kept := quarantine(a)
	require.Len(t, kept, 1)
	require.Equal(t, "shared/x", kept[0].Path)
	require.True(t, reports(a, "shared/x"))
	a.Run("quarantine", "restore", kept[0].ID).OK()
	settle(t, bed)
	require.Equal(t, "unrecorded", b.Read("x"))
}
