package save

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzAMomentReadsBackAsItIsPrinted(f *testing.F) {
	f.Add(Moment{Seq: 8, TimeNs: 1e18}.String())
	f.Fuzz(func(t *testing.T, text string) {
		moment := ParseMoment(text)
		require.Equal(t, moment, ParseMoment(moment.String()))
	})
}
