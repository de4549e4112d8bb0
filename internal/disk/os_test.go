package disk

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func open(t *testing.T) *Dir {
	dir, err := Open(t.TempDir())
	require.NoError(t, err)
	t.Cleanup(func() { dir.Close() })
	return dir
}

func TestNoCallFollowsALinkOutOfTheTree(t *testing.T) {
	dir, outside := open(t), t.TempDir()
	kept := filepath.Join(outside, "keep")
	require.NoError(t, os.WriteFile(kept, []byte("keep"), 0o600))
	require.NoError(t, dir.Symlink(outside, "out"))
	require.NoError(t, dir.Symlink(kept, "file"))

	for _, name := range []string{"out/keep", "file", "../x", kept} {
		_, err := dir.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
		require.Error(t, err, name)
	}
	require.Error(t, dir.Remove("out/keep"))
	require.Error(t, dir.Rename("out/keep", "taken"))
	info, err := dir.Lstat("out")
	require.NoError(t, err)
	require.Equal(t, fs.ModeSymlink, info.Mode().Type())
	data, err := os.ReadFile(kept)
	require.NoError(t, err)
	require.Equal(t, "keep", string(data))
}

func TestAFileDeeperThanTheKernelsPathLimitWorks(t *testing.T) {
	dir, path := open(t), "."
	for range 40 {
		path = filepath.Join(path, strings.Repeat("d", 255))
		require.NoError(t, dir.Mkdir(path, 0o700))
	}
	file, err := dir.OpenFile(path+"/f", os.O_RDWR|os.O_CREATE, 0o600)
	require.NoError(t, err)
	defer file.Close()
	_, err = file.WriteAt([]byte("abcd"), 0)
	require.NoError(t, err)
	require.NoError(t, file.PunchHole(1, 2))
	require.NoError(t, file.SetModTime(time.Unix(1000, 5)))
	require.NoError(t, file.DropCache())

	got := make([]byte, 4)
	_, err = file.ReadAt(got, 0)
	require.NoError(t, err)
	require.Equal(t, "a\x00\x00d", string(got))
	info, err := dir.Lstat(path + "/f")
	require.NoError(t, err)
	require.Equal(t, time.Unix(1000, 5), info.ModTime())
	require.NoError(t, dir.Remove(path+"/f"))
	require.NoError(t, dir.Remove(path))
}
