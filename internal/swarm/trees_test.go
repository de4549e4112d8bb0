package swarm

import (
	"fmt"
	"math/bits"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

func TestTreesAreShallowAndNobodyPassesOnMoreThanItGets(t *testing.T) {
	var all trees
	for count := range 40 {
		all.members = append(all.members, &wire.Source{Name: fmt.Sprint(count)})
		gives := map[string]int{}
		for _, member := range all.members[1:] {
			var gets Pieces
			for tree, feeder := range all.feeders(member.Name) {
				gets, gives[feeder.Name] = gets|Pieces(feeder.Stripe), gives[feeder.Name]+Pieces(feeder.Stripe).Count()
				require.LessOrEqual(t, gives[feeder.Name], BlockPieces)
				for depth := 1; feeder.Name != all.root(); depth, feeder = depth+1, all.feeders(feeder.Name)[tree] {
					require.Less(t, depth, bits.Len(uint(count)))
				}
			}
			require.Equal(t, PiecesOf(wire.BlockSize), gets)
		}
	}
}
