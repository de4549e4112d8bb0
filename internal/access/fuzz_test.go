package access

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func FuzzAGrantEndsInTheFuture(f *testing.F) {
	for _, text := range []string{"30d", "-1h", "106751d", "2027-03-31", "9999-12-31", "2027-03-31T18:00:00Z"} {
		f.Add(text)
	}
	now := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	f.Fuzz(func(t *testing.T, text string) {
		if until, err := ParseUntil(text, now); err == nil {
			require.Greater(t, until, now.UnixNano())
		}
	})
}
