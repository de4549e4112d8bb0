package files_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAnAdministratorAcceptsOnlyTheBytesThatWereListed(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		begin := func(text string) *openFile {
			return a.as(newProcess()).open("frame", os.O_WRONLY|os.O_CREATE|os.O_TRUNC).write(text)
		}
		begin("first").die()
		a.wait()
		listed := a.Held().Files[0]

		writer := begin("later")
		require.ErrorContains(t, a.AcceptHeld(listed), "has changed")
		writer.die()
		a.wait()
		require.ErrorContains(t, a.AcceptHeld(listed), "has changed")
		b.wait()
		require.Empty(t, b.tree())

		require.NoError(t, a.AcceptHeld(a.Held().Files[0]))
		requireSame(a, b)
		require.Equal(t, "later", b.read("frame"))
		require.Zero(t, a.Held().Count)
	})
}
