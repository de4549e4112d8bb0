package held_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/rules/held"
)

func rows(from, to int) string {
	var text strings.Builder
	for i := from; i < to; i++ {
		fmt.Fprintf(&text, "%d,shot %d,approved,%d\n", i, i*7919%100003, i*i%9973)
	}
	return text.String()
}

func TestWhatMayComeOfAHeldText(t *testing.T) {
	likeness := func(text string) held.Likeness { return held.LikenessOf(strings.NewReader(text), int64(len(text))) }
	for _, count := range []int{10, 1000, 100_000} {
		half := rows(0, count)
		for name, c := range map[string]struct {
			save string
			may  bool
		}{
			"in capitals":       {strings.ToUpper(half), true},
			"for Windows":       {strings.NewReplacer("\n", "\r\n", ",", "; ").Replace(half), true},
			"with a word fewer": {strings.ReplaceAll(half, "approved,", ""), true},
			"made whole":        {rows(0, count*11/10), false},
			"other rows":        {rows(count, 2*count), false},
			"not text":          {half + "\x00", false},
			"empty":             {"", false},
		} {
			require.Equal(t, c.may, likeness(c.save).MayComeOf(likeness(half)), "%d rows, %s", count, name)
		}
	}
	sorted := strings.Join(slices.Sorted(strings.Lines(rows(0, 1000))), "")
	require.True(t, likeness(sorted).MayComeOf(likeness(rows(0, 1000))))
}
