package campaign

import (
	"errors"
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed/known"
)

func TestHealthyWorkRaisesNoFalseAlarmOrConflict(t *testing.T) {
	for seed, kind := range map[uint64]Breach{150000244: FalseConflict, 150001334: FalseAlarm, 150004546: FalseConflict} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			var fault error
			synctest.Test(t, func(t *testing.T) {
				report, err := Run(t.Context(), Options{Seed: seed, Faults: 1, Parallel: 1})
				require.NoError(t, err)
				for _, violation := range report.Violations {
					require.Equal(t, kind, violation.Kind, violation)
					fault = errors.New(string(violation.Kind))
				}
			})
			known.Races(t, string(kind), fault)
		})
	}
}
