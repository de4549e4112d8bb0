package folder

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLocksComeBackToTheirNamesAfterAnyNumberOfMoves(t *testing.T) {
	for _, c := range []struct{ files, moves int }{{40, 1}, {1, 2}, {2, 40}} {
		w := lockedWorld(t)
		name := func(file, move int) string { return fmt.Sprint("f", file, "-", move) }
		for i := range c.files {
			w.put(name(i, 0), "old")
			w.lock("dev1", name(i, 0))
		}
		want := w.locks()
		for move := range c.moves {
			for i := range c.files {
				w.apply(w.move(w.at(name(i, move)), w.place(name(i, move+1))))
			}
		}
		w.lock("dev1", name(0, c.moves))
		for i := range c.files {
			w.put(name(i, 0), "new")
		}
		require.Equal(t, want, w.locks(), "%+v", c)
	}
}
