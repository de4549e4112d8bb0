package tree

import (
	"slices"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/store/index"
)

// SkimRows visits the ids of a table of entries, a chunk or so many bytes to each transaction. It visits a plain
// file's only if skim, which must not change the index, asks for that. The core must not be locked.
func SkimRows(t Tree, ix *index.Index, prefix []byte, maxBytes int, skim func(id uint64, p entry.Plain) bool, visit func(id uint64)) {
	for start, more := prefix, true; more; {
		t.Locked(func() {
			var ids []uint64
			more = false
			seen, bytes := 0, 0
			for key, value := range ix.From(prefix, start) {
				if more = len(ids) == Chunk || seen == 16*Chunk || bytes > maxBytes; more {
					start = slices.Clone(key)
					break
				}
				seen++
				if p, plain := entry.Skim(value); !plain || skim(LastPart(key), p) {
					ids, bytes = append(ids, LastPart(key)), bytes+len(value)
				}
			}
			for _, id := range ids {
				visit(id)
			}
		})
	}
}
