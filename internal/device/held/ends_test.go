package held

import (
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed/known"
)

func shapeOfText(data string) Shape { return ShapeOf(strings.NewReader(data), int64(len(data))) }

func TestAnEmptyTarIsNoUnfilledRoom(t *testing.T) {
	zeros := func(n int) string { return strings.Repeat("\x00", n) }
	archive := shapeOfText("a" + zeros(256) + "ustar  " + zeros(emptyTar-264))
	require.False(t, shapeOfText(zeros(emptyTar)).Spoils(archive))
	require.True(t, shapeOfText(zeros(2*emptyTar)).Spoils(archive))
	require.False(t, shapeOfText(zeros(2*emptyTar)+"data").Spoils(archive))
}

func TestALargeGzipThatIsCutIsNoticed(t *testing.T) {
	const header = "\x1f\x8b\x08\x00\x00\x00\x00\x00\x00\x03"
	stored := "\x00\xff\xff\x00\x00" + strings.Repeat("x", 0xffff)
	var fault error
	if shapeOfText(header+strings.Repeat(stored, 513)).Misgiving("a.gz") == "" {
		fault = errors.New("the cut passes")
	}
	known.Fails(t, "the cut passes", fault)
}
