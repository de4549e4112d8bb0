package files_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAMoveOfADirectoryBringsBackNothingThatWasReplaced(t *testing.T) {
	const remake = "rm top/d;s;md top/d;w top/d/new"
	for _, c := range []struct{ move, theirs, want string }{
		{"mv top m", "mv top/d/A top/d/B", "[m m/d m/d/B m/d/e m/d/e/C]"},
		{"mv top m", "mv top/d/A top/d/B;mv top/d/e/C top/d/B", "[m m/d m/d/B m/d/e]"},
		{"mv top m", "w top/d/B;rm top/d/A", "[m m/d m/d/A m/d/B m/d/e m/d/e/C]"},
		{"mv top m", remake, "[m m/d m/d/new]"},
		{"mv top/d m", remake, "[m m/A m/B m/e m/e/C top top/d top/d/new]"},
	} {
		for _, moverIsLate := range []bool{true, false} {
			t.Run(fmt.Sprint(c.move, "|", c.theirs, "|", moverIsLate), func(t *testing.T) {
				inBubble(t, func(t *testing.T, s *servers) {
					a, b := s.join("a"), s.join("b")
					b.play("md top;md top/d;md top/d/e;w top/d/A;w top/d/B;w top/d/e/C")
					settle(b, a)
					first, late := a, b
					if moverIsLate {
						first, late = b, a
					}
					late.disconnect()
					a.play(c.move)
					b.play(c.theirs + ";s")
					first.wait()
					late.connect()
					require.Equal(t, c.want, fmt.Sprint(slices.Sorted(maps.Keys(requireSame(a, b)))))
				})
			})
		}
	}
}
