package folder

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

func TestALateCopyOfAQuotaDoesNotUndoTheNext(t *testing.T) {
	w := newWorld(t)
	for _, quota := range []byte{1, 2, 1} {
		w.changeUsage(&wire.UsageCommand{Quota: new(uint64(quota)), Id: bytes.Repeat([]byte{quota}, wire.IDSize)})
	}
	require.EqualValues(t, 2, w.usage().Quota)
}
