package verdict

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOfWrite(t *testing.T) {
	for write, want := range map[Write]Verdict{
		{Vouched: true, Finished: true, Truncated: true}: Edit,
		{Vouched: true, Finished: true, Unchanged: true}: Touch,
		{Vouched: true, Truncated: true, Synced: true}:   Torn,
		{Vouched: true, InPlace: true}:                   Torn,
		{Vouched: true, InPlace: true, Synced: true}:     Held,
		{Vouched: true, Doubtful: true, Truncated: true}: Held,
		{Vouched: true}: Held,
		{Vouched: true, Finished: true, Journaled: true}: Held,
		{Vouched: true, InPlace: true, Journaled: true}:  Held,
		{Vouched: true, InPlace: true, Database: true}:   Held,
		{Vouched: true, Truncated: true, Shared: true}:   Held,
		{Finished: true}: Lost,
		{}:               Torn,
	} {
		require.Equal(t, want, OfWrite(write), "%+v", write)
	}
}

func TestOnlyAFinishedVouchedWriteLeavesTheDevice(t *testing.T) {
	for bits := range 1 << 10 {
		bit := func(n int) bool { return bits>>n&1 == 1 }
		write := Write{bit(0), bit(1), bit(2), bit(3), bit(4), bit(5), bit(6), bit(7), bit(8), bit(9)}
		leaves := OfWrite(write) == Edit || OfWrite(write) == Touch
		require.Equal(t, write.Finished && write.Vouched && !write.Journaled, leaves, "%+v", write)
		require.Contains(t, []Verdict{Rot, StaleIndex, Lost}, OfFound(Found{bit(0), bit(1), bit(2)}))
	}
}
