package tour

import (
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed"
)

func TestMain(m *testing.M) { testbed.Main(m) }

func TestEveryClaimInTheTourHolds(t *testing.T) {
	require.NoError(t, Run(t.Context(), testbed.Program, t.TempDir(), 0, t.Output()))
}
