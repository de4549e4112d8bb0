package held

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReservedRoomIsNoWholeFile(t *testing.T) {
	shapeOf := func(data string) Shape { return ShapeOf(strings.NewReader(data), int64(len(data))) }
	zeros, piece := strings.Repeat("\x00", 4096), strings.Repeat("x", 4096)
	cut := shapeOf("%PDF-1.7\n" + piece[9:] + piece + zeros)
	for old, spoils := range map[string]bool{zeros + zeros + zeros: false, zeros + piece + zeros: false, zeros + piece: true, piece + piece + piece: true} {
		require.Equal(t, spoils, cut.Spoils(shapeOf(old)))
		require.Equal(t, spoils, cut.Spoils(shapeOf(old[:4096]).AsStartOf(int64(len(old)))))
	}
}
