package files_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/sim/faultdisk"
	"vouch/internal/wire"
)

func TestAStreamThatFailedBehindItsWriterIsNotLeftHeldAndUnreadable(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		stored := noise(1, wire.BlockSize) + "the spool is made"
		f := a.open("film", overwrite).write(stored[:wire.BlockSize]).write(stored[wire.BlockSize:])
		time.Sleep(time.Millisecond)
		a.disk.Fail(faultdisk.Failure{Calls: faultdisk.Writes, Under: "store", Count: 1})
		f.write("answered, and then refused")
		time.Sleep(time.Second)
		require.ErrorIs(t, a.Write(t.Context(), f.process, f.handle, []byte("told"), f.offset), syscall.EIO)
		a.Release(f.handle)
		a.wait()
		require.Empty(t, a.tree())
		items, err := a.Quarantine().List()
		require.NoError(t, err)
		require.Len(t, items, 1)
		require.GreaterOrEqual(t, items[0].Size, int64(len(stored)))
	})
}
