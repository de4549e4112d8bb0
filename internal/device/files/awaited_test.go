package files_test

import (
	"context"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/rules/fetch"
	"vouch/internal/wire"
)

// crowdedLink takes an hour over each block, until a program waits for it.
type crowdedLink struct{ *member }

func (l crowdedLink) Block(ctx context.Context, request *wire.GetBlockRequest) (*wire.Block, error) {
	for began := time.Now(); !fetch.IsAwaited(ctx) && ctx.Err() == nil && time.Since(began) < time.Hour; {
		time.Sleep(time.Second)
	}
	return l.member.Block(ctx, request)
}

func TestOnlyTheBlocksThatAProgramReadsAreAwaited(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		writer, reader := s.join("writer"), s.join("reader")
		reader.stop()
		reader.startWith(reader.disk.Boot(), crowdedLink{reader})
		reader.connect()
		announce(reader, noise(1, wire.BlockSize))
		require.Zero(t, reader.fetched.Load())

		text := noise(2, 3*wire.BlockSize)
		writer.write("video", text)
		writer.wait()
		time.Sleep(time.Second)
		synctest.Wait()
		began := time.Now()
		f := reader.open("video", os.O_RDONLY)
		require.Equal(t, text[:100], f.start())
		f.close()
		require.Less(t, time.Since(began), 5*time.Second)
		require.EqualValues(t, wire.BlockSize, reader.fetched.Load())
	})
}
