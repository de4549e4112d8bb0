package pack

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestASpareCopyKeepsOutOfSmallSavesFsyncs(t *testing.T) {
	r := newRig(t, 1)
	r.put(r.block(100, 1))
	before, spare := r.lanes[smallLane].active.end, r.block(100, 1)
	spare.Spare = true
	r.put(spare)
	require.Equal(t, before, r.lanes[smallLane].active.end)
	data, err := r.Read(spare.Key)
	require.NoError(t, err)
	require.Equal(t, spare.Data, data)
}
