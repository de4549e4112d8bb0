package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/meta/folder"
	"vouch/internal/wire"
)

func TestEachRestoreOutranksTheOnesBeforeWhicheverBackupItTakes(t *testing.T) {
	now, original := time.Unix(1_800_000_000, 0), &wire.ClusterMap{Version: 5}
	first := NewRestore(About{}, original, now)
	second := NewRestore(About{}, &wire.ClusterMap{Version: first.Number + 2, Restore: first}, now.Add(time.Minute))
	third := NewRestore(About{}, original, now.Add(2*time.Minute))
	require.Greater(t, second.Number, first.Number+unseen)
	require.Greater(t, third.Number, second.Number+unseen)
	require.Greater(t, folder.RestoredEpoch(first), uint64(now.Unix())<<24, "where earlier releases began")
	require.Greater(t, NewRestore(About{}, &wire.ClusterMap{Version: third.Number}, time.Unix(0, 0)).Number, third.Number, "with no clock")
}
