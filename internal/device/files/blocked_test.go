package files_test

import (
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDirectoriesThatWereTurnedInsideOutArriveWhole(t *testing.T) {
	for seed := range uint64(200) {
		inBubble(t, func(t *testing.T, s *servers) {
			a, b, random := s.join("a"), s.join("b"), rand.New(rand.NewPCG(seed, 0))
			b.play("md d;md d/d;md d/d/d;md d/d/d/d;md d/d/d/d/d;w d/1;w d/d/2;w d/d/d/3;w d/d/d/d/4")
			settle(b, a)
			a.disconnect()
			var steps []string
			for range 1 + random.IntN(3) {
				shown := b.tree()
				maps.DeleteFunc(shown, func(_, text string) bool { return text != "/" })
				directories := slices.Sorted(maps.Keys(shown))
				outer, inner := directories[random.IntN(len(directories))], directories[random.IntN(len(directories))]
				if strings.HasPrefix(inner, outer+"/") {
					steps = append(steps, "mv "+inner+" t;mv "+outer+" "+path.Join("t", string(rune('e'+len(steps))))+";mv t "+outer)
					b.play(steps[len(steps)-1])
				}
			}
			b.wait()
			a.connect()
			time.Sleep(10 * time.Second)
			require.Equal(t, b.tree(), a.tree(), "seed %d: %v", seed, steps)
			require.NoError(t, a.Audit())
		})
	}
}
