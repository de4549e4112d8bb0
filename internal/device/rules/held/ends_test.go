package held

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func shapeOfText(data string) Shape { return ShapeOf(strings.NewReader(data), int64(len(data))) }

func TestAnEmptyTarIsNoUnfilledRoom(t *testing.T) {
	zeros := func(n int) string { return strings.Repeat("\x00", n) }
	archive := shapeOfText("a" + zeros(256) + "ustar  " + zeros(emptyTar-264))
	require.False(t, shapeOfText(zeros(emptyTar)).Spoils(archive))
	require.True(t, shapeOfText(zeros(2*emptyTar)).Spoils(archive))
	require.False(t, shapeOfText(zeros(2*emptyTar)+"data").Spoils(archive))
}
