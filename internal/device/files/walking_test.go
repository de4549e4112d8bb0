package files_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

func TestAWalkOnDemandFetchesItsSmallFilesTogether(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		writer, reader := s.join("writer"), s.join("reader")
		var names []string
		writer.mkdir("src")
		for directory := range 10 {
			writer.mkdir(fmt.Sprint("src/", directory))
			for file := range 20 {
				names = append(names, fmt.Sprintf("src/%d/%c.js", directory, 'a'+file))
				writer.write(names[len(names)-1], noise(byte(len(names)), 2000))
			}
		}
		writer.write("beside.js", "not in the tree")
		settle(writer, reader)
		_, err := reader.Evict("shared", nil)
		require.NoError(t, err)

		const roundTrip = 80 * time.Millisecond
		reader.fetched.Store(0)
		reader.beforeFetch = func(wire.Hash) { time.Sleep(roundTrip) }
		began := time.Now()
		for i, name := range names {
			require.True(t, noise(byte(i+1), 2000) == reader.read(name))
		}
		require.LessOrEqual(t, int(time.Since(began)/roundTrip), 8, "round trips, by the simulated clock")
		require.EqualValues(t, 2000*len(names), reader.fetched.Load())
	})
}

func TestFreeRoomCountsWhatWouldMakeWay(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		writer := s.join("writer")
		reader, _ := s.joinOnSmallDisk()
		const size = smallDiskBytes / 8
		for i, name := range []string{"pinned", "a", "b"} {
			writer.write(name, noise(byte(i), size))
		}
		settle(writer, reader)
		require.NoError(t, reader.Pin(t.Context(), "shared/pinned", nil))
		beyondTheDisks := func() uint64 {
			shown, err := reader.Space()
			require.NoError(t, err)
			disk, err := reader.fs.Space()
			require.NoError(t, err)
			return shown.Free - disk.Free
		}
		require.EqualValues(t, 2*size, beyondTheDisks())
		require.NoError(t, reader.Unpin("shared/pinned"))
		require.EqualValues(t, 3*size, beyondTheDisks())
		reader.disconnect()
		require.Zero(t, beyondTheDisks())
	})
}
