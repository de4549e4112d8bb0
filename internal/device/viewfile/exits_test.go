package viewfile

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/sim/faultdisk"
)

func TestAnExitComesBackAsItWasLastPut(t *testing.T) {
	fsys := faultdisk.New(faultdisk.Memory(), 1).Boot()
	var found []Exit
	var slots []Slot
	open := func() *File {
		found = nil
		return OpenExits(Homes{State: fsys}, func(process uint32, _ uint64) bool { return process == 7 }, func(exit Exit, its []Slot) {
			found, slots = append(found, exit), its
		})
	}
	f := open()
	f.PutExit(nil, Exit{Process: 8, File: 3, Unseen: []byte("its process has ended")})
	f.Mend()
	for _, unseen := range [][]byte{[]byte("x"), bytes.Repeat([]byte("long"), 9000), make([]byte, 32), nil} {
		exit := Exit{Process: 7, Started: 1, Folder: 2, File: 3, Name: 4, Deleted: len(unseen) == 1, Written: len(unseen) > 1, Filled: unseen == nil, Unseen: unseen}
		f.PutExit(slots, exit)
		require.NoError(t, f.Close(true))
		f = open()
		require.Equal(t, []Exit{exit}, found)
		require.True(t, f.Whole())
	}
}
