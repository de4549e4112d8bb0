package finished

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAFileThatItsFormatProvesWholeGetsOnlyAGlance(t *testing.T) {
	const saved = "size 7, a writes, a closes, a busy, "
	for story, want := range map[string]Verdict{
		saved + "a computes, waited 5ms":                undecided,
		saved + "a computes, waited 15ms":               finished,
		saved + "waited 100ms":                          undecided, // It has had no processor.
		saved + "a drops 1":                             brokeOff,
		saved + "a computes, size 8, waited 15ms":       undecided, // Some of it was never written.
		"a fails, " + saved + "a computes, waited 15ms": undecided,
		"stores, " + saved + "a computes, waited 15ms":  undecided,
	} {
		w := play(t, story)
		w.save.ProvesWhole = true
		require.Equal(t, want, w.use.Judge(w.save, w.now), story)
	}
}
