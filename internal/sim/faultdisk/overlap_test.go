package faultdisk

import (
	"bytes"
	"fmt"
	"os"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCallsThatOverlapLoseExactlyWhatWasUnsynced(t *testing.T) {
	const writers, rounds = 8, 50
	base := Memory()
	d := New(base, 1)
	fsys := d.Boot()
	var group sync.WaitGroup
	for w := range writers {
		group.Go(func() {
			for round := range rounds {
				name := fmt.Sprint(w, "-", round)
				file, err := fsys.OpenFile(name+".new", os.O_RDWR|os.O_CREATE, 0o600)
				if err != nil {
					t.Error(err)
					return
				}
				_, _ = file.WriteAt([]byte(name), 0)
				_, _, _ = file.Sync(), fsys.Rename(name+".new", name), fsys.SyncDir(".")
				_, _ = file.WriteAt(bytes.Repeat([]byte("unsynced"), PageSize), 0)
				_, _ = file.Stat()
				_ = file.Close()
			}
		})
	}
	group.Wait()
	d.SetLoss(LoseEverything)
	require.NoError(t, d.CutPower())
	found := tree(t, base)
	delete(found, ".")
	require.Len(t, found, writers*rounds)
	for name, data := range found {
		require.Equal(t, name, data)
	}
}
