package viewfile

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/sim/faultdisk"
)

func FuzzDamageYieldsNoFalseRecord(f *testing.F) {
	f.Add(uint16(0), []byte{})
	f.Add(uint16(3), []byte("x"))
	f.Add(uint16(slotBytes+9), []byte{0xff})
	f.Fuzz(func(t *testing.T, offset uint16, damage []byte) {
		fsys := faultdisk.New(faultdisk.Memory(), 1).Boot()
		stored := Record{Process: 7, Flags: Stale, Started: 1, Folder: 2, File: 3, Name: 4}
		homes, all := Homes{State: fsys}, func(uint32, uint64) bool { return true }
		views, _ := Open(homes, ViewsName, all)
		views.Mend()
		views.Put(new(Slot), stored)
		require.NoError(t, views.Close(true))
		file, err := fsys.OpenFile(ViewsName, os.O_RDWR, 0)
		require.NoError(t, err)
		_, err = file.WriteAt(damage, int64(offset%(3*slotBytes)))
		require.NoError(t, err)

		views, found := Open(homes, ViewsName, all)
		for _, placed := range found {
			require.Equal(t, stored, placed.Record)
		}
		if len(damage) == 0 {
			require.True(t, len(found) == 1 && views.Whole())
		}
	})
}
