package campaign

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

// violationsOf plays one device.
func violationsOf(t *testing.T, seed uint64) (violations []Violation) {
	synctest.Test(t, func(t *testing.T) {
		report, err := Run(t.Context(), Options{Seed: seed, Faults: 1, Parallel: 1})
		require.NoError(t, err)
		violations = report.Violations
	})
	return violations
}

func TestHealthyWorkMakesNoFalseConflict(t *testing.T) {
	for _, seed := range []uint64{150000244, 150004546, 54001280, 54100361, 54100365} {
		require.Empty(t, violationsOf(t, seed))
	}
}

func TestAStaleJobWhoseFileWasMovedDeletesNoNewOneAtItsPath(t *testing.T) {
	require.Empty(t, violationsOf(t, 55000822))
}

func TestAGoodCopyIsNotHeldForAnEqualOneThatWasDiscarded(t *testing.T) {
	for _, seed := range []uint64{55000300, 56001208} {
		require.Empty(t, violationsOf(t, seed))
	}
}
