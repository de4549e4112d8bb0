//go:build linux

package shm

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func create(t *testing.T, f File, text string) {
	t.Helper()
	memory, err := f.Create(len(text))
	require.NoError(t, err)
	t.Cleanup(func() { f.Remove(memory) })
	copy(memory, text)
}

func TestADeviceFindsItsMemoryThroughALinkToItsState(t *testing.T) {
	state, link := t.TempDir(), filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.Symlink(state, link))
	create(t, For(state, "ana"), "tail")
	require.Equal(t, "tail", string(For(link, "ana").Left()))
}

// Containers may share /dev/shm, and keep their states at one path.
func TestDevicesLeaveEachOthersMemoryAlone(t *testing.T) {
	state := t.TempDir()
	create(t, For(state, "ana"), "tail")
	for _, other := range []File{For(state, "ben"), For(t.TempDir(), "ana")} {
		require.Nil(t, other.Left())
		other.Remove(nil)
	}
	require.Equal(t, "tail", string(For(state, "ana").Left()))
}

func TestMemoryIsPrivateUntilItIsRemoved(t *testing.T) {
	f := For(t.TempDir(), "ana")
	create(t, f, "tail")
	info, err := os.Lstat(f.path)
	require.NoError(t, err)
	require.EqualValues(t, 0o600, info.Mode())
	f.Remove(nil)
	require.NoFileExists(t, f.path)
}

func TestAFileThatOthersCouldHaveWrittenIsNeitherReadNorUsed(t *testing.T) {
	for name, spoil := range map[string]func(path string) error{
		"open to all": func(path string) error { return os.Chmod(path, 0o666) },
		"another's":   func(path string) error { return os.Chown(path, os.Geteuid()+1, -1) },
		"a link": func(path string) error {
			_ = os.Rename(path, path+".target")
			return os.Symlink(path+".target", path)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := File{filepath.Join(t.TempDir(), "memory")}
			require.NoError(t, os.WriteFile(f.path, []byte("planted"), 0o600))
			if err := spoil(f.path); os.IsPermission(err) {
				t.Skip("it needs root")
			}
			require.Nil(t, f.Left())
			_, err := f.Create(1)
			require.ErrorIs(t, err, os.ErrExist)
		})
	}
}

func TestADirectoryIsUsedOnlyIfItIsPrivate(t *testing.T) {
	f := File{filepath.Join(t.TempDir(), "memory")}
	made, err := f.Directory()
	require.NoError(t, err)
	found, err := f.Directory()
	require.NoError(t, err)
	require.Equal(t, made, found)

	require.NoError(t, os.Chmod(made, 0o777))
	_, err = f.Directory()
	require.Error(t, err)

	require.NoError(t, os.Remove(made))
	require.NoError(t, os.Mkdir(made+".target", 0o700))
	require.NoError(t, os.Symlink(made+".target", made))
	_, err = f.Directory()
	require.Error(t, err)
}
