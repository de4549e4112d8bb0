package harm

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"vouch/internal/brake"
	"vouch/internal/wire"
)

// threeFolders is a state of access, by its count of changes.
type threeFolders uint64

func (a threeFolders) Changes() uint64 { return uint64(a) }

func (threeFolders) Grants() []*wire.Grant {
	return []*wire.Grant{{Folder: &wire.Folder{Id: 1}}, {Folder: &wire.Folder{Id: 2}}, {Folder: &wire.Folder{Id: 3}}}
}

func TestShardsAreAskedOnlyWhatNoCommitHasTold(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const each, now = brake.Whole / 10, 1
		var tally Tally
		recall := func(a threeFolders) (asked []uint64) {
			var mu sync.Mutex
			if done := tally.Recall(t.Context(), a, false, func(_ context.Context, folder uint64) (*wire.Brake, error) {
				mu.Lock()
				defer mu.Unlock()
				asked = append(asked, folder)
				return &wire.Brake{Used: each, LastNs: now}, nil
			}); done != nil {
				<-done
			}
			return asked
		}
		require.Empty(t, recall(0), "it has done no harm")
		tally.Note(1, each, now)
		require.ElementsMatch(t, []uint64{2, 3}, recall(0))
		require.EqualValues(t, 3*each, tally.Elsewhere(4, 0, now, nil))
		require.Empty(t, recall(0))
		require.ElementsMatch(t, []uint64{1, 2, 3}, recall(1), "a decision may have changed any count")
	})
}
