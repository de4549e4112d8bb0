package campaign

import (
	"errors"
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
	known.Races(t, string(FalseConflict), falseConflictOf(t, 55001159, 55001337, 56000047, 57000729))
}

func TestACurrentEditorMakesNoConflictCopyAfterItsStateIsLostTwice(t *testing.T) {
	known.Races(t, string(FalseConflict), falseConflictOf(t, 57100949))
}

func falseConflictOf(t *testing.T, seeds ...uint64) (fault error) {
	for _, seed := range seeds {
		for _, violation := range violationsOf(t, seed) {
			require.Equal(t, FalseConflict, violation.Kind, violation)
			fault = errors.New(string(violation.Kind))
		}
	}
	return fault
}
