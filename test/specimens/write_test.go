//go:build linux

package specimens

import (
	"bytes"
	"flag"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/config"
	"vouch/internal/device"
	"vouch/internal/testbed"
	"vouch/internal/wire"
)

var newSpecimen = flag.String("write", "", "add a specimen of this build's formats, under this name")

func TestMain(m *testing.M) {
	if flag.Parse(); *newSpecimen != "" {
		testbed.Main(m)
	}
	m.Run()
}

// Every specimen tells the same story, with these contents.
const (
	firstNotes, secondNotes, queuedNotes = "first notes", "second notes", "notes saved offline"
	script, tornScript                   = "#!/bin/sh\n", "half a new script"
	queuedNew, held                      = "a file made offline", "half a download"
	sent                                 = "sent before going offline"

	edit, editAt = "edited in place", wire.BlockSize + 5000
)

// large has three different blocks, and compresses to almost nothing.
func large(edited bool) string {
	content := slices.Concat(bytes.Repeat([]byte("a"), wire.BlockSize), bytes.Repeat([]byte("b"), wire.BlockSize), []byte("the end"))
	if edited {
		copy(content[editAt:], edit)
	}
	return string(content)
}

func newArchive(t *testing.T, kind string) string {
	if *newSpecimen == "" {
		t.Skip("only with -write NAME")
	}
	archive := filepath.Join("testdata", kind, *newSpecimen+".tar.gz")
	require.NoFileExists(t, archive, "a specimen is never replaced")
	return archive
}

func TestWrite(t *testing.T) {
	archive := newArchive(t, ".")
	bed := testbed.Start(t, 1)
	dev := bed.Device(1)
	saveOnline(t, dev)
	require.Eventually(t, func() bool { return bed.RunAdmin("fsck").Code == 0 }, testbed.Patience, 100*time.Millisecond)
	dev.Run("pause").OK()
	saveOffline(t, dev)
	killAndPack(t, bed, "dev1", archive)
}

// killAndPack kills a device and most servers, so that logs and journals have something to replay.
func killAndPack(t *testing.T, bed *testbed.Bed, device, archive string) {
	for _, name := range []string{device, "meta1", "meta2", "block1", "block2"} {
		bed.Kill(name)
	}
	bed.Stop()
	for _, dev := range bed.Devices {
		setMount(t, dev.State, "/mnt/vouch")
	}
	pack(t, bed.Dir, archive)
}

func saveOnline(t *testing.T, dev testbed.Device) {
	dev.Write("notes", firstNotes)
	dev.Write("art/large", large(false))
	dev.Write("to move", sent)
	dev.Write("to delete", sent)
	require.NoError(t, os.WriteFile(dev.Path("script"), []byte(script), 0o755))
	require.NoError(t, os.Mkdir(dev.Path("empty"), 0o755))
	require.NoError(t, os.Symlink("art/large", dev.Path("link")))
	dev.Wait()
	dev.Write("notes", secondNotes)
	dev.Wait()
}

func saveOffline(t *testing.T, dev testbed.Device) {
	dev.Write("notes", queuedNotes)
	dev.Write("new", queuedNew)
	file, err := os.OpenFile(dev.Path("art/large"), os.O_WRONLY, 0)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte(edit), editAt)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	require.NoError(t, os.Rename(dev.Path("to move"), dev.Path("art/moved")))
	require.NoError(t, os.Remove(dev.Path("to delete")))
	for name, content := range map[string]string{"held": held, "script": tornScript} {
		require.Error(t, exec.Command("sh", "-c", `exec >"$0"; printf %s "$1"; kill -9 $$`, dev.Path(name), content).Run())
	}
	require.Eventually(t, func() bool {
		status := dev.Status()
		return status.Held == 1 && status.Quarantined == 1
	}, testbed.Patience, 50*time.Millisecond)
	time.Sleep(5 * time.Second) // Lets the move and the deletion settle into ops.
	require.NoError(t, exec.Command("sync", dev.Path("held"), dev.Path(".")).Run())
}

func setMount(t *testing.T, state, mount string) {
	settings, err := device.LoadSettings(state)
	require.NoError(t, err)
	settings.Mount = mount
	require.NoError(t, config.Save(filepath.Join(state, device.SettingsFile), settings))
}

// pack uses tar because git keeps neither hard links nor empty directories.
func pack(t *testing.T, dir, archive string) {
	require.NoError(t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case slices.Contains([]string{"log", "layout.json", "device.lock", "device.sock"}, entry.Name()):
			return os.Remove(path)
		case entry.Type().IsRegular():
			content, err := os.ReadFile(path)
			require.False(t, bytes.Contains(content, []byte(dir)), "%s holds a path of this machine", path)
			return err
		}
		return nil
	}))
	tar(t, "--create", "--gzip", "--sort=name", "--owner=0", "--group=0", "--numeric-owner", "--file", archive, "--directory", dir, ".")
}

func tar(t *testing.T, args ...string) {
	output, err := exec.Command("tar", args...).CombinedOutput()
	require.NoError(t, err, "%s", output)
}
