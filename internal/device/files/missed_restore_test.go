package files_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestADeletionNeverBeatsAMoveAcrossARestore(t *testing.T) {
	removeFile := func(m *member) { m.remove("d/e/f") }
	removeAll := func(m *member) { m.remove("d/e/f"); m.remove("d/e"); m.remove("d") }
	moveDirectory := func(m *member) { m.rename("d", "safe") }
	kept := tree{"safe": "/", "safe/e": "/", "safe/e/f": "old"}
	for name, c := range map[string]struct {
		lost, since func(*member)
		want        tree
	}{
		"a deletion beneath a move":   {removeFile, moveDirectory, kept},
		"a deletion of what is moved": {removeAll, moveDirectory, kept},
		"a move above a deletion":     {moveDirectory, removeFile, kept},
		"a move of what is deleted":   {moveDirectory, removeAll, kept},
		"a file's move":               {func(m *member) { m.rename("d/e/f", "f") }, removeFile, tree{"d": "/", "d/e": "/", "f": "old"}},
		"a deletion beside a move":    {removeFile, func(m *member) { m.mkdir("x"); m.wait(); m.rename("x", "y") }, tree{"d": "/", "d/e": "/", "y": "/"}},
		"a replacement": {
			func(m *member) { removeFile(m); time.Sleep(time.Minute); m.mkdir("d/e/f") },
			moveDirectory, tree{"safe": "/", "safe/e": "/", "safe/e/f": "/"},
		},
	} {
		for _, when := range []string{"acknowledged", "in the outage"} {
			t.Run(name+"/"+when, func(t *testing.T) {
				inBubble(t, func(t *testing.T, s *servers) {
					a, b := s.join("a"), s.join("b")
					a.mkdir("d")
					a.mkdir("d/e")
					a.write("d/e/f", "old")
					strike := s.disaster(a, b)
					for range 6 { // The lost history is the longer.
						a.mkdir("gone")
						a.wait()
						a.remove("gone")
						a.wait()
					}
					if when == "acknowledged" {
						c.lost(a)
						a.wait()
						strike()
					} else {
						strike()
						c.lost(a)
						time.Sleep(time.Minute)
					}
					connectInTurn(b)
					c.since(b)
					b.wait()
					connectInTurn(a)
					require.Equal(t, c.want, requireSame(a, b))
					require.Empty(t, a.keptAside())
				})
			})
		}
	}
}

func TestADeletionThatHadSeenALostMoveStands(t *testing.T) {
	for _, inOutage := range []bool{false, true} {
		inBubble(t, func(t *testing.T, s *servers) {
			a, b := studio(s)
			strike := s.disaster(a, b)
			b.rename("d", "moved")
			settle(b, a)
			if !inOutage {
				a.remove("moved/e/f")
				a.wait()
			}
			if strike(); inOutage {
				a.remove("moved/e/f")
				time.Sleep(time.Minute)
			}
			want := a.tree()
			connectInTurn(b)
			connectInTurn(a)
			require.Equal(t, brief(want), brief(requireSame(a, b)))
		})
	}
}
