package check

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEvidenceOfPoisonComesBeforeThatOfLateness(t *testing.T) {
	h, late := goodHistory()
	_, h.Folders[1] = goodHistory()
	_, poisoned := goodHistory()
	_, huge := goodHistory()
	h.Folders[2], h.Folders[3] = huge, poisoned
	late.Sightings[11].At = at(10_300)
	poisoned.Reads = []Read{{Content: 99}}
	huge.Log[0].Seq, huge.Sightings = 7, make([]Sighting, evidenceRecords)
	var kept []*Folder
	for _, e := range Check(h).Evidence {
		require.NotEmpty(t, e.Violations)
		kept = append(kept, e.Folder)
	}
	require.Equal(t, []*Folder{poisoned, nil, late}, kept)
}
