package tree

import (
	"bytes"
	"maps"
	"slices"

	"vouch/internal/device/store/index"
)

// LastParts lists the last part of every key with a prefix.
func LastParts(ix *index.Index, prefix []byte) (parts []uint64) {
	for key := range ix.From(prefix, prefix) {
		parts = append(parts, LastPart(key))
	}
	return parts
}

// DeleteAll deletes every row with a prefix.
func DeleteAll(ix *index.Index, prefix []byte) {
	var keys [][]byte
	for key := range ix.From(prefix, prefix) {
		keys = append(keys, slices.Clone(key))
	}
	for _, key := range keys {
		ix.Delete(key)
	}
}

// SetRow deletes a row whose value is empty, and logs nothing if it has that value already.
func SetRow(ix *index.Index, key, value []byte) {
	switch {
	case bytes.Equal(ix.Get(key), value):
	case len(value) == 0:
		ix.Delete(key)
	default:
		ix.Put(key, value)
	}
}

// Renew returns the memory that a burst left in a map, which never gets smaller by itself.
func Renew[M ~map[K]V, K comparable, V any](m *M) {
	if len(*m) <= 4*Chunk {
		*m = maps.Collect(maps.All(*m))
	}
}
