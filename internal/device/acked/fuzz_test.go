package acked

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzOpsReadBackAsStored(f *testing.F) {
	f.Add(make([]byte, 300))
	f.Fuzz(func(t *testing.T, data []byte) {
		ops := Decode(data)
		require.Equal(t, ops, Decode(ops.Append(nil)))
	})
}
