package pack

import (
	"io/fs"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/disk"
)

// othersPacks is a disk whose packs belong to another user.
type othersPacks struct{ disk.FS }

func (o othersPacks) OpenFile(name string, flag int, mode fs.FileMode) (disk.File, error) {
	if strings.HasPrefix(name, packDir) {
		return nil, fs.ErrPermission
	}
	return o.FS.OpenFile(name, flag, mode)
}

func TestAStoreThatMayNotReadItsPacksDoesNotOpen(t *testing.T) {
	r := newRig(t, 1)
	block := r.put(r.block(100, 1))
	require.NoError(t, r.Close())
	_, err := Open(t.Context(), r.config(othersPacks{r.disk.Boot()}))
	require.ErrorIs(t, err, fs.ErrPermission)
	r.open()
	r.requireHeld(block...)
}
