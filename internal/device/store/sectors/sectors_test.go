package sectors_test

import (
	"bytes"
	"io/fs"
	"os"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/store/sectors"
	"vouch/internal/disk"
	"vouch/internal/sim/faultdisk"
)

var written = bytes.Repeat([]byte{7}, 3*faultdisk.PageSize+100)

func onDisk(t *testing.T, scenario func(t *testing.T, medium *faultdisk.Disk, fsys disk.FS)) {
	synctest.Test(t, func(t *testing.T) {
		medium := faultdisk.New(faultdisk.Memory(), 1)
		fsys := medium.Boot()
		file, err := fsys.OpenFile("file", os.O_RDWR|os.O_CREATE, 0o600)
		require.NoError(t, err)
		_, err = file.WriteAt(written, 0)
		require.NoError(t, err)
		scenario(t, medium, fsys)
	})
}

func read(fsys disk.FS) ([]byte, error) {
	file, err := sectors.Open(fsys, "file")
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data := make([]byte, file.Size())
	_, err = file.ReadAt(data, 0)
	return data, err
}

func TestOnlyABadSectorReadsAsZeros(t *testing.T) {
	for _, full := range []bool{false, true} {
		onDisk(t, func(t *testing.T, medium *faultdisk.Disk, fsys disk.FS) {
			_, err := medium.Damage(faultdisk.Damage{Rot: faultdisk.BadSector, Name: "file", Offset: faultdisk.PageSize})
			require.NoError(t, err)
			if full {
				medium.Fill(0)
			}
			want := bytes.Clone(written)
			clear(want[faultdisk.PageSize : 2*faultdisk.PageSize])
			data, err := read(fsys)
			require.NoError(t, err)
			require.Equal(t, want, data)
		})
	}
}

func TestAFailingDiskGivesTheBytesOrAnError(t *testing.T) {
	for _, calls := range []faultdisk.Call{faultdisk.Reads, faultdisk.Lookups, faultdisk.AnyCalls} {
		for count := range 30 {
			onDisk(t, func(t *testing.T, medium *faultdisk.Disk, fsys disk.FS) {
				medium.Fail(faultdisk.Failure{Calls: calls, Count: count})
				if data, err := read(fsys); count == 0 || count > 3 && err != nil {
					require.ErrorIs(t, err, syscall.EIO)
					require.NotErrorIs(t, err, fs.ErrNotExist)
				} else {
					require.Equal(t, written, data)
				}
			})
		}
	}
}

func TestALackOfResourcesIsNoBadSector(t *testing.T) {
	for _, lack := range []syscall.Errno{syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, syscall.ENOSPC} {
		for _, calls := range []faultdisk.Call{faultdisk.Reads, faultdisk.Lookups} {
			onDisk(t, func(t *testing.T, medium *faultdisk.Disk, fsys disk.FS) {
				medium.Fail(faultdisk.Failure{Calls: calls, Under: "file", Err: lack})
				_, err := read(fsys)
				require.ErrorIs(t, err, lack)
				require.NotErrorIs(t, err, fs.ErrNotExist)
			})
		}
	}
}

func TestBeingFullDoesNotShowThatADiskWorks(t *testing.T) {
	onDisk(t, func(t *testing.T, medium *faultdisk.Disk, fsys disk.FS) {
		medium.Fill(0)
		medium.Fail(faultdisk.Failure{Calls: faultdisk.Reads})
		_, err := read(fsys)
		require.ErrorIs(t, err, syscall.EIO)
	})
}
