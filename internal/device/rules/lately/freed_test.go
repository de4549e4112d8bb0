package lately

import (
	"runtime"
	"testing"
	"weak"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

func TestWhatHoldsBlocksIsFreedBeforeTheyAreForgotten(t *testing.T) {
	type device struct {
		memory []byte
		Blocks
	}
	stopped := &device{memory: make([]byte, 1<<20)}
	stopped.Put(wire.BlockKey{}, 1)
	later := weak.Make(stopped)
	runtime.GC()
	require.Nil(t, later.Value())
}
