package heap

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyAQuietHeapWithGarbageIsTrimmed(t *testing.T) {
	at := func(allocatedMiB uint64) usage { return usage{allocated: allocatedMiB << 20, live: 160 << 20} }
	require.True(t, worthTrimming(at(0), at(500), at(501)))
	require.False(t, worthTrimming(at(0), at(400), at(500)), "busy")
	require.False(t, worthTrimming(at(490), at(500), at(501)), "trimmed lately")
}
