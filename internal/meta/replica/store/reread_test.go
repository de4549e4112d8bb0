package store

import (
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestOnlyAFileThatStaysUnreadableOnAWorkingDiskIsDamage(t *testing.T) {
	badSector := func(op errorfs.Op) bool {
		return op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".sst") && op.Offset > 0
	}
	for name, c := range map[string]struct {
		fails   func(errorfs.Op) bool
		with    syscall.Errno
		lasts   time.Duration
		damaged bool
	}{
		"a bad sector":          {badSector, syscall.EIO, time.Hour, true},
		"a passing error":       {badSector, syscall.EIO, 10 * time.Second, false},
		"a long outage":         {func(errorfs.Op) bool { return true }, syscall.EIO, time.Hour, false},
		"a corrupt file system": {badSector, syscall.EBADMSG, time.Hour, true},
		"a lack of memory":      {badSector, syscall.ENOMEM, time.Hour, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				d, began := &Disk{fs: vfs.NewMem(), dir: "/data"}, time.Now()
				require.NoError(t, d.prepare())
				table, err := d.fs.Create("/data/raft/000001.sst", vfs.WriteCategoryUnspecified)
				require.NoError(t, err)
				_, err = table.Write(make([]byte, 3<<20))
				require.NoError(t, err)
				require.NoError(t, table.Close())
				d.fs = errorfs.Wrap(d.fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
					if c.fails(op) && time.Since(began) < c.lasts {
						return c.with
					}
					return nil
				}))
				if err := d.Reread(t.Context()); c.damaged {
					require.ErrorIs(t, err, ErrDamaged)
				} else {
					require.NotErrorIs(t, err, ErrDamaged)
				}
			})
		})
	}
}

func TestACorruptFileSystemIsNoPassingTrouble(t *testing.T) {
	require.ErrorIs(t, classify(syscall.EBADMSG), ErrUnreadable)
	require.Equal(t, syscall.EMFILE, classify(syscall.EMFILE))
}
