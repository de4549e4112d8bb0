//go:build linux

package kernel

import (
	"crypto/rand"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"vouch/internal/testbed"
)

// savesWithReadAhead each write "finished", and let go of the file while the kernel is reading ahead in it.
var savesWithReadAhead = map[string]func(t *testing.T, file *os.File, size int){
	"written": func(t *testing.T, file *os.File, _ int) {
		_, err := file.WriteAt([]byte("finished"), 0)
		require.NoError(t, err)
		require.NoError(t, unix.Fadvise(int(file.Fd()), 4<<20, 0, unix.FADV_WILLNEED))
		require.NoError(t, file.Close())
	},
	"mapped": func(t *testing.T, file *os.File, size int) {
		mapped, err := unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
		require.NoError(t, err)
		require.NoError(t, file.Close())
		copy(mapped, "finished")
		require.NoError(t, unix.Msync(mapped, unix.MS_SYNC))
		require.NoError(t, unix.Madvise(mapped[4<<20:], unix.MADV_WILLNEED))
		require.NoError(t, unix.Munmap(mapped))
	},
}

// afterSaves each return the name that must have the save, and what must stay open until it is read.
var afterSaves = map[string]func(t *testing.T, dev testbed.Device, name string) (string, *os.File){
	"wait": func(_ *testing.T, _ testbed.Device, name string) (string, *os.File) { return name, nil },
	"reopen": func(t *testing.T, dev testbed.Device, name string) (string, *os.File) {
		return name, beginAnother(t, dev.Path(name))
	},
	"rename": func(t *testing.T, dev testbed.Device, name string) (string, *os.File) {
		require.NoError(t, os.Rename(dev.Path(name), dev.Path(name+" moved")))
		return name + " moved", beginAnother(t, dev.Path(name+" moved"))
	},
}

func beginAnother(t *testing.T, path string) *os.File {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte("halfdone"), 0)
	require.NoError(t, err)
	return file
}

// The kernel sends no RELEASE for a handle until its read-ahead has been answered.
func TestNothingOvertakesACloseThatWaitsForReadAhead(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 2)
	dev, data := bed.Device(1), make([]byte, 16<<20)
	for how, save := range savesWithReadAhead {
		for then, after := range afterSaves {
			for round := range 2 {
				name := fmt.Sprint(how, " ", then, " ", round)
				_, _ = rand.Read(data)
				bed.Device(2).Write(name, string(data))
				bed.Sync()
				testbed.WithoutForks(func() {
					file, err := os.OpenFile(dev.Path(name), os.O_RDWR, 0)
					require.NoError(t, err)
					save(t, file, len(data))
				})
				name, unfinished := after(t, dev, name)
				bed.Sync()
				got, err := os.ReadFile(bed.Device(2).Path(name))
				if unfinished != nil {
					require.NoError(t, unfinished.Close())
				}
				require.NoError(t, err)
				require.Equal(t, "finished", string(got[:8]), name)
			}
		}
	}
}
