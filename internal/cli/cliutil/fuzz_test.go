package cliutil

import (
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func FuzzOnlyADateLiesAhead(f *testing.F) {
	for _, text := range []string{"3d ago", "-90m", "-9223372036854775808ns", "2027-01-05 14:30"} {
		f.Add(text)
	}
	now, date := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC), regexp.MustCompile(`\d{4}-\d\d-\d\d`)
	f.Fuzz(func(t *testing.T, text string) {
		if at, err := ParseTime(text, now); err == nil && at.After(now) {
			require.Equal(t, date.FindString(text), at.Format(time.DateOnly))
		}
	})
}
