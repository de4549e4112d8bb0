package pack

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

func TestKeepingACopyStartsItsGraceAgain(t *testing.T) {
	r := newRig(t, 1)
	kept, left, unsent := r.put(r.block(100, 1))[0], r.put(r.block(100, 1))[0], r.block(100, 1)
	r.date = r.date.Add(50 * time.Minute)
	require.NoError(t, r.Keep([]wire.BlockKey{kept.Key, unsent.Key}))
	r.date = r.date.Add(50 * time.Minute)
	require.True(t, r.delete(left, 2, time.Hour))
	require.False(t, r.delete(kept, 2, time.Hour))
	require.Equal(t, absent, r.stamp(unsent, 1))
	r.date = r.date.Add(10 * time.Minute)
	require.True(t, r.delete(kept, 2, time.Hour))
}
