package files_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestADeletionOfAFileThatARestoreLackedOutlastsANewerOne(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		older := s.disaster(a)
		a.write("doc", "work")
		newer := s.disaster(a)
		older()
		a.play("rm doc;s")
		connectInTurn(a)
		newer()
		connectInTurn(a)
		require.Empty(t, a.tree())
	})
}
