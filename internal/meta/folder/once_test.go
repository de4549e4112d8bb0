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

func TestALateCopyOfAThresholdDoesNotUndoTheNext(t *testing.T) {
	w := newWorld(t)
	for _, threshold := range []byte{100, 200, 100} {
		w.Apply(&wire.ShardCommand{Brake: &wire.BrakeRequest{
			Folder: testFolder, Verb: wire.BrakeRequest_SET_THRESHOLD, Threshold: uint32(threshold), Id: bytes.Repeat([]byte{threshold}, wire.IDSize),
		}})
	}
	require.EqualValues(t, 200, view{w.View(), testFolder}.state().Brakes.Threshold)
}
