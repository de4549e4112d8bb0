package rendezvous

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheHostNamesWhoIsSilentAndWhoIsAwaited(t *testing.T) {
	h := &Host{
		parties: []string{"early", "slow", "lost"}, heard: map[string]int{},
		phases: map[string]*phase{"start": {arrived: map[string]bool{"early": true, "lost": true}}},
	}
	var remarks []string
	for range patientRolls + 1 {
		h.hearFrom("early")
		h.hearFrom("slow")
		remarks = append(remarks, h.callRoll()...)
	}
	require.Equal(t, []string{"waiting for 1 of 3 parts to reach start: slow", "WARNING: 1 of 3 parts are silent, and may be lost: lost"}, remarks)
}
