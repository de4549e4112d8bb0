package backup_test

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed"
)

func TestDamagedBackups(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 1)
	dev := bed.Device(1)
	save := func(name, text string) {
		dev.Write(name, text)
		dev.Wait()
	}
	save("first", "the first text")

	for damaged, text := range map[string]string{"a page": "second-name", "a block": "the second text"} {
		t.Run("never cost the last whole one: "+damaged, func(t *testing.T) {
			dir := t.TempDir()
			take(bed, dir)
			save(damaged+" second-name", damaged+" the second text")
			take(bed, dir)
			require.NotZero(t, flip(t, packPaths(t, dir), damaged+" "+text))
			require.Equal(t, 1, backups(t, "drop", dir, "--keep", "1").Code)
			require.Equal(t, []int{1, 2}, numbers(t, dir))
			backups(t, "verify", dir, "1").OK()
			take(bed, dir)
			backups(t, "drop", dir, "--keep", "1").OK()
			backups(t, "verify", dir).OK()
		})
	}

	t.Run("are mended at once where a page hid more", func(t *testing.T) {
		dir := t.TempDir()
		take(bed, dir)
		require.NotZero(t, flip(t, packPaths(t, dir), "the first text"))
		require.NotZero(t, flip(t, packPaths(t, dir), "first"))
		require.NotContains(t, backups(t, "verify", dir).Stdout, "block ")
		take(bed, dir)
		backups(t, "verify", dir, "2").OK()
	})

	t.Run("do not hang on a disk with no free byte", func(t *testing.T) {
		if os.Geteuid() != 0 {
			t.Skip("mounting a small disk needs root")
		}
		disk := t.TempDir()
		require.NoError(t, syscall.Mount("tmpfs", disk, "tmpfs", 0, "size=64m"))
		defer func() { require.NoError(t, syscall.Unmount(disk, syscall.MNT_DETACH)) }()
		dir, other := filepath.Join(disk, "backups"), filepath.Join(disk, "other")
		take(bed, dir)
		require.ErrorIs(t, os.WriteFile(other, make([]byte, 64<<20), 0o600), syscall.ENOSPC)
		bed.RunAdmin("backup", dir).Fails(1, "the disk is full")
		backups(t, "verify", dir).Fails(1, "the disk is full")
		require.NoError(t, os.Remove(other))
		take(bed, dir)
		backups(t, "verify", dir).OK()
	})
}
