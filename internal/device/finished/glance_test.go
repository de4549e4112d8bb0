package finished

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAFileThatItsFormatProvesWholeGetsOnlyAGlance(t *testing.T) {
	const saved = "size 7, a writes, a closes, a busy, "
	for story, want := range map[string]Verdict{
		saved + "a stirs, waited 5ms":                undecided,
		saved + "a stirs, waited 15ms":               finished,
		saved + "waited 100ms":                       undecided, // It has had no processor.
		saved + "a drops 1":                          brokeOff,
		saved + "a stirs, size 8, waited 15ms":       undecided, // Some of it was never written.
		"a fails, " + saved + "a stirs, waited 15ms": undecided,
		"stores, " + saved + "a stirs, waited 15ms":  undecided,
	} {
		w := play(t, story)
		w.save.ProvesWhole, w.save.SizeBefore = true, 0
		require.Equal(t, want, w.use.Judge(w.save, w.now), story)
		w.save.SizeBefore = 1
		require.NotEqual(t, finished, w.use.Judge(w.save, w.now), "over a good file: %s", story)
	}
}
