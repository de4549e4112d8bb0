package gateway_test

import (
	"os"
	"testing"

	"vouch/internal/blockcodec"
	"vouch/internal/testbed/apart"
	"vouch/internal/wire"
)

// TestMain has the compressor make its channels outside any one simulation.
func TestMain(m *testing.M) {
	data := make([]byte, 1<<16)
	_, _ = blockcodec.Decode(blockcodec.Encode(wire.Sum(data), data), nil)
	os.Exit(apart.Run(m))
}
