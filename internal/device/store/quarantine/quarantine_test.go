package quarantine

import (
	"math/rand/v2"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/disk"
	"vouch/internal/sim/faultdisk"
)

func boot(medium *faultdisk.Disk) *Store {
	return New(medium.Boot(), time.Now, rand.NewChaCha8([32]byte{}))
}

func text(content string) func(disk.File) error {
	return func(file disk.File) error {
		_, err := file.WriteAt([]byte(content), 0)
		return err
	}
}

func TestAnItemStaysUntilItIsDropped(t *testing.T) {
	medium := faultdisk.New(faultdisk.Memory(), 1)
	medium.SetLoss(faultdisk.LoseEverything)
	item, err := boot(medium).Keep("shared/caf\xe9.psd", "rot", text("bytes"))
	require.NoError(t, err)
	require.NoError(t, medium.CutPower())

	store := boot(medium)
	items, err := store.List()
	require.NoError(t, err)
	require.Equal(t, []Item{item}, items)
	require.Equal(t, "shared/caf\xe9.psd", item.Path)
	require.EqualValues(t, 5, item.Size)

	require.NoError(t, store.disk.Remove(root+"/"+item.ID+"/"+aboutName))
	items, err = store.List()
	require.NoError(t, err)
	require.Equal(t, item.File, items[0].File, "losing the description must not hide the bytes")

	require.ErrorIs(t, store.Drop(".."), ErrNotFound)
	require.NoError(t, store.Drop(item.ID))
	require.ErrorIs(t, store.Drop(item.ID), ErrNotFound)
}

func TestAMoveLosesNothingAtAnyCrashPoint(t *testing.T) {
	for seed := range 200 {
		medium := faultdisk.New(faultdisk.Memory(), uint64(seed))
		store := boot(medium)
		require.NoError(t, store.write("stray", os.O_CREATE, text("bytes")))
		require.NoError(t, medium.Settle())
		medium.CutPowerAfter(1 + seed%12)
		_, _ = store.Move("shared/stray", "nobody wrote it", "stray")
		require.NoError(t, medium.CutPower())

		store = boot(medium)
		items, err := store.List()
		require.NoError(t, err)
		_, err = store.disk.Lstat("stray")
		require.True(t, len(items) == 1 || err == nil, "seed %d", seed)
	}
}

func TestAStrayThatItsProgramGoesOnWritingHasNotRotted(t *testing.T) {
	store := boot(faultdisk.New(faultdisk.Memory(), 1))
	stray, err := store.disk.OpenFile("stray", os.O_RDWR|os.O_CREATE, 0o600)
	require.NoError(t, err)
	defer stray.Close()
	require.NoError(t, text("half")(stray))
	item, err := store.Move("shared/stray", "rot: it was put behind the mount", "stray")
	require.NoError(t, err)
	require.ErrorIs(t, item.Sum.Check(strings.NewReader("calf")), ErrChanged)
	require.NoError(t, text("half, and the rest")(stray))
	item, err = store.Get(item.ID)
	require.NoError(t, err)
	require.NoError(t, item.Sum.Check(strings.NewReader("half, and the rest")))
}
