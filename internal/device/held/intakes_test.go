package held

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAnIntakeLastsWhileItsProgramWorksOnIt(t *testing.T) {
	read := Look{Started: 1, At: time.Unix(1, 0)}
	for now, want := range map[Look]bool{
		{1, read.At.Add(time.Second), 0}:           true,
		{1, read.At.Add(time.Hour), time.Hour / 2}: true,
		{1, read.At.Add(time.Minute), time.Second}: false,
		{2, read.At, 0}: false,
	} {
		intakes := NewIntakes()
		intakes.Note(7, 1, read)
		intakes.NoteOtherInput(7)
		require.Equal(t, want, intakes.NoteOutput(7) && intakes.Lasts(7, now), now)
		intakes.NoteOtherInput(7)
		require.False(t, intakes.Lasts(7, now), "it has turned to its next input")
	}
}
