package store_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"vouch/internal/meta/replica/store"
)

func plant(t *testing.T, dir, name string) string {
	path := filepath.Join(dir, name, "footage.mov")
	require.NoError(t, os.Mkdir(filepath.Dir(path), 0o755))
	require.NoError(t, os.WriteFile(path, []byte("the only copy"), 0o600))
	return path
}

func TestOtherThingsOnTheDiskAreLeftAlone(t *testing.T) {
	dir := t.TempDir()
	theirs := []string{plant(t, dir, "incoming"), plant(t, dir, "damaged")}
	disk, err := store.Lock(vfs.Default, dir)
	require.NoError(t, err)
	defer disk.Close()
	s, err := disk.Open(quiet)
	require.NoError(t, err)
	s.Close()
	require.NoError(t, disk.SetAside(store.ErrDamaged))
	require.NoError(t, disk.DropDamaged())
	for _, path := range theirs {
		require.FileExists(t, path)
	}
}

func TestSomebodysDirectoryIsNotTakenForTheDatabase(t *testing.T) {
	dir := t.TempDir()
	plant(t, dir, "raft")
	_, err := store.Lock(vfs.Default, dir)
	require.ErrorContains(t, err, "holds other things")
}

func TestOtherUsersCannotReadTheDatabase(t *testing.T) {
	dir, disk, s := founded(t)
	for range 2 {
		s.Close()
		info, err := os.Stat(filepath.Join(dir, "raft"))
		require.NoError(t, err)
		require.EqualValues(t, 0o700, info.Mode().Perm())
		require.NoError(t, os.Chmod(filepath.Join(dir, "raft"), 0o755)) // As earlier releases left it.
		s, err = disk.Open(quiet)
		require.NoError(t, err)
	}
	s.Close()
}
