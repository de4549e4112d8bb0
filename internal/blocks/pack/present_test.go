package pack

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/sim/faultdisk"
	"vouch/internal/wire"
)

func TestNoCopyCountsThatTheDiskDoesNotBack(t *testing.T) {
	for name, harm := range map[string]func(r *rig, w *writer) error{
		"dead":    func(r *rig, _ *writer) error { r.disk.Fail(faultdisk.Failure{Calls: faultdisk.Reads}); return nil },
		"emptied": func(r *rig, w *writer) error { return r.fs.Remove(w.id.path()) },
		"cut":     func(_ *rig, w *writer) error { return w.file.Truncate(headerSize) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1)
			blocks := r.put(r.block(100, 1), r.block(100, 1))
			inherit := func() []wire.CopyState {
				states, err := r.Probe([]wire.BlockKey{blocks[0].Key, blocks[1].Key}, []uint64{0, 0}, wire.ProbeRequest_INDEX)
				require.NoError(t, err)
				return states
			}
			require.Equal(t, []wire.CopyState{good, good}, inherit())
			require.NoError(t, harm(r, r.lanes[smallLane].active))
			require.Equal(t, []wire.CopyState{bad, bad}, inherit())
		})
	}
}

func TestNothingIsAcknowledgedIntoAPackThatHasLostItsName(t *testing.T) {
	for _, replaced := range []bool{false, true} {
		r := newRig(t, 1)
		r.put(r.block(100, 1))
		path := r.lanes[smallLane].active.id.path()
		require.NoError(t, r.fs.Remove(path))
		if replaced {
			file, err := r.fs.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
			require.NoError(t, err)
			require.NoError(t, file.Close())
		}
		_, err := r.Put([]Block{r.block(100, 1)})
		require.Error(t, err)
		require.True(t, r.Store.index.isDamaged())
	}
}

func TestAnIdleStoreFindsThatItWasEmptied(t *testing.T) {
	r := newRig(t, 1)
	r.CheckPresent()
	r.put(r.block(100, 1))
	r.CheckPresent()
	require.False(t, r.Store.index.isDamaged())
	require.NoError(t, r.fs.Remove(r.lanes[smallLane].active.id.path()))
	r.CheckPresent()
	require.True(t, r.Store.index.isDamaged())
}
