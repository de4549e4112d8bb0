package rpc

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzFrame(f *testing.F) {
	f.Add(slices.Concat(pingFrame...))
	f.Add(slices.Concat(errorFrame(7, ErrBacklog)...))
	f.Fuzz(func(t *testing.T, raw []byte) {
		if len(raw) < headerSize {
			return
		}
		if h, err := parseHeader((*[headerSize]byte)(raw)); err == nil {
			require.LessOrEqual(t, int(h.length), MaxPayload)
			require.Equal(t, raw[:headerSize], h.put(make([]byte, headerSize)))
		}
		require.NotEqual(t, OK, parseError(raw[headerSize:]).Code)
	})
}
