package held

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAnIntakeLastsWhileItsProgramWorksOnIt(t *testing.T) {
	read := Look{Stamp: 1, Time: time.Unix(1, 0)}
	for now, want := range map[Look]Stage{
		{1, false, read.Time.Add(time.Second), 0}:           Working,
		{1, false, read.Time.Add(time.Hour), time.Hour / 2}: Working,
		{0, false, read.Time.Add(time.Hour), 0}:             Working,
		{0, true, read.Time.Add(time.Second), 0}:            Working,
		{1, false, read.Time.Add(time.Minute), time.Second}: Idled,
		{0, true, read.Time.Add(time.Minute), 0}:            Over,
		{2, false, read.Time, 0}:                            Over,
	} {
		require.Equal(t, want, (*Intake)(nil).With(1, 0, read).At(now), now)
	}
}
