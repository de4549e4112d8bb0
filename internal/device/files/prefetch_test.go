package files_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/sim/faultdisk"
	"vouch/internal/wire"
)

// announce does what a gateway does for each block of a file still being written.
func announce(to *member, text string) {
	for index := 0; index*wire.BlockSize < len(text); index++ {
		data := []byte(text[index*wire.BlockSize : min(len(text), (index+1)*wire.BlockSize)])
		hash := wire.Sum(data)
		to.servers.mu.Lock()
		to.servers.blocks[hash] = data
		to.servers.mu.Unlock()
		to.Prefetch(&wire.Incoming{Folder: folderID, Upload: 1, Index: uint32(index), Hash: hash[:], Size: uint32(len(data))})
	}
	synctest.Wait()
}

func TestPrefetchedBlocksShowOnlyAsTheRevisionSays(t *testing.T) {
	a, b, c := noise(1, wire.BlockSize), noise(2, wire.BlockSize), noise(3, wire.BlockSize)
	tail, hole := noise(4, 2<<20+5), string(make([]byte, wire.BlockSize))
	for name, test := range map[string]struct {
		announced, saved string
		fetchedLater     int
	}{
		"the same":        {a + b + tail, a + b + tail, 0},
		"longer":          {a + b, a + b + tail, len(tail)},
		"cut short":       {a + b + c + tail, a + b + tail, 0},
		"rewritten":       {a + b + tail, c + b + tail, len(c)},
		"grown":           {a + b + tail, a + b + c, len(c)},
		"punched":         {a + b + c, a + hole + c, 0},
		"mostly not":      {a, a + b + c, len(b + c)},
		"another's bytes": {a, b, len(b)},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				writer, reader := s.join("writer"), s.join("reader")
				announce(reader, test.announced)
				require.EqualValues(t, len(test.announced), reader.fetched.Swap(0))
				require.Empty(t, reader.tree())
				writer.write("film", test.saved)
				settle(writer, reader)
				require.EqualValues(t, test.fetchedLater, reader.fetched.Swap(0))
				require.True(t, test.saved == reader.read("film") && test.saved == reader.readPlain("files/shared/film"))
				require.Zero(t, reader.fetched.Load(), "nothing needed repair")
			})
		})
	}
}

func TestAnAbandonedPrefetchLeavesNothing(t *testing.T) {
	for name, abandon := range map[string]func(*member){
		"no commit": func(*member) {},
		"power cut": func(m *member) { m.cutPower(faultdisk.LoseNothing); m.start(); m.connect() },
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				reader := s.join("reader")
				announce(reader, noise(1, wire.BlockSize))
				abandon(reader)
				time.Sleep(2 * time.Minute)
				require.Empty(t, reader.tree())
				require.Zero(t, reader.Status().Quarantined)
				require.Empty(t, reader.bodies())
			})
		})
	}
}
