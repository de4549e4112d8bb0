package campaign

import (
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed/known"
)

func TestAnOldIndexAndJournalRaiseNoFalseAlarm(t *testing.T) {
	var fault error
	for _, violation := range violationsOf(t, 150001334) {
		require.Equal(t, FalseAlarm, violation.Kind, violation)
		fault = errors.New(string(violation.Kind))
	}
	known.Races(t, string(FalseAlarm), fault)
}

func TestAJobMakesNoConflictCopyAfterAReaderOfAStaleSave(t *testing.T) {
	var fault error
	for _, violation := range slices.Concat(violationsOf(t, 55001159), violationsOf(t, 55001337), violationsOf(t, 56000047)) {
		require.Equal(t, FalseConflict, violation.Kind, violation)
		fault = errors.New(string(violation.Kind))
	}
	known.Races(t, string(FalseConflict), fault)
}
