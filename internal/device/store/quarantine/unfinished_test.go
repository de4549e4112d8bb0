package quarantine

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/disk"
	"vouch/internal/sim/faultdisk"
)

func TestACopyIsNoItemUntilItIsWhole(t *testing.T) {
	medium := faultdisk.New(faultdisk.Memory(), 1)
	store := boot(medium)
	_, err := store.Keep("shared/film.mov", "torn", func(file disk.File) error {
		require.NoError(t, text("half")(file))
		items, err := store.List()
		require.NoError(t, err)
		require.Empty(t, items)
		medium.Kill()
		return errors.New("killed")
	})
	require.Error(t, err)

	store = boot(medium)
	items, err := store.List()
	require.NoError(t, err)
	require.Empty(t, items)
	store.RemoveUnfinished()
	left, err := store.disk.ReadDir(root)
	require.NoError(t, err)
	require.Empty(t, left)
}

func TestAnItemsFileHasANameThatJSONCanHold(t *testing.T) {
	item, err := boot(faultdisk.New(faultdisk.Memory(), 1)).Keep("shared/notes.f\xe9v", "torn", text("bytes"))
	require.NoError(t, err)
	require.Regexp(t, "/kept$", item.File)
}
