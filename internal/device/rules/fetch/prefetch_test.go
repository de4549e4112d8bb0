package fetch

import (
	"context"
	"math"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

// slowStage never gets a block, and says which it began as a file's first.
type slowStage struct{ firsts chan wire.Hash }

func (s *slowStage) Fetch(ctx context.Context, _ int, hash wire.Hash, _ int) error {
	if IsFirst(ctx) {
		s.firsts <- hash
	}
	<-ctx.Done()
	return nil
}

func TestEachCommittedFileGetsItsFirstBlockAtOnceThoughNobodyAnnouncedIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var prefetches Prefetcher[*slowStage]
		stage := &slowStage{make(chan wire.Hash, 1)}
		for file := range byte(2 * maxPrefetches) {
			first, second := wire.Hash{file, 1}, wire.Hash{file, 2}
			run := prefetches.Announce(&wire.Incoming{Upload: uint64(file), Index: 1, Hash: second[:]}, func() bool { return true })
			require.NotNil(t, run, "files that are committed leave room for new ones")
			go run(t.Context(), Staging[*slowStage]{
				New: func() (*slowStage, error) { return stage, nil }, Discard: func(*slowStage) {}, Room: func() int64 { return math.MaxInt64 },
			})
			synctest.Wait()
			go prefetches.Claim(0, nil, &wire.Content{Size: 2 * wire.BlockSize, Hashes: wire.JoinHashes([]wire.Hash{first, second})})
			require.Equal(t, first, <-stage.firsts)
		}
	})
}
