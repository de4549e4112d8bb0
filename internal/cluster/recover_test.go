package cluster

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestRecoveryAsksAgainBeforeItGivesUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tries := 0
		insist(t.Context(), func() bool { tries++; return tries == 5 })
		require.Equal(t, 5, tries)
		insist(t.Context(), func() bool { return false })
	})
}
