package files_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

func TestARottenSaveIsGivenUpWhileItsFolderRests(t *testing.T) {
	for n := range 4 {
		isMendable, work := n&1 != 0, noise(1, []int{100, 5 * megabyte}[n/2])
		inBubble(t, func(t *testing.T, s *servers) {
			a, b := s.join("a"), s.join("b")
			want := tree{"first": "queued ahead"}
			if isMendable {
				want["twin"], want["work"] = work, work
				b.write("twin", work)
				settle(b, a)
			}
			s.defers.Store(&wire.Deferral{Reason: wire.Frozen})
			a.write("first", "queued ahead")
			time.Sleep(time.Minute)
			a.write("work", work)
			time.Sleep(time.Minute)
			a.flipBit("work", 2)
			_, err := a.Scrub(t.Context(), nil)
			require.NoError(t, err)
			time.Sleep(10 * time.Second)
			require.Equal(t, !isMendable, slices.ContainsFunc(a.Incidents(), func(i *wire.Incident) bool { return !i.Repaired }))
			s.defers.Store(nil)
			require.Equal(t, brief(want), brief(requireSame(a, b)))
		})
	}
}
