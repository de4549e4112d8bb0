package untold_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/gateway/untold"
	"vouch/internal/wire"
)

func TestOnlyWhatWasNeverReportedIsRecordedAtTheEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn, end := context.WithCancel(t.Context())
		var kept untold.Downloads
		var recorded []*wire.Downloads
		add := func(folder uint64, seqs ...uint64) error {
			return kept.Add(conn, &wire.Downloads{Folder: folder, Device: "ben", Seqs: seqs, AgesMs: make([]uint64, len(seqs))},
				func(all *wire.Downloads) { recorded = append(recorded, all) })
		}
		require.NoError(t, add(1, make([]uint64, wire.MaxDownloads)...))
		require.Error(t, add(2, 7))
		kept.Reported(1)
		require.NoError(t, add(2, 7))
		time.Sleep(time.Second)
		require.NoError(t, add(2, 8))
		end()
		synctest.Wait()
		require.Equal(t, []*wire.Downloads{{Folder: 2, Device: "ben", Seqs: []uint64{7, 8}, AgesMs: []uint64{1000, 0}}}, recorded)
	})
}
