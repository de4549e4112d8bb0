package names

import (
	"slices"

	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// PathWithin returns the path of a place from its folder's root.
func (t Table) PathWithin(f *tree.Folder, place *wire.Place) string {
	names := make([][]byte, 0, 16)
	for place != nil && len(names) <= 2*wire.MaxDepth {
		names = append(names, place.Name)
		directory := t.Core.Get(f.Key(place.Directory))
		if directory.Entry == nil {
			break
		}
		place = directory.Whereabouts()
	}
	path := make([]byte, 0, 256)
	for i, name := range slices.Backward(names) {
		if path = append(path, name...); i > 0 {
			path = append(path, '/')
		}
	}
	return string(path)
}

// EachBeneath visits an entry and all that is under it, a chunk to each
// transaction. The core must not be locked.
func (t Table) EachBeneath(top tree.Key, visit func(e tree.File)) {
	for level := []tree.Key{top}; len(level) > 0; {
		var next []tree.Key
		tree.InChunks(t.Core, level, func(k tree.Key) {
			if e := t.Core.Get(k); e.Exists() {
				visit(e)
				for id := range t.Core.Children(k) {
					next = append(next, k.Folder.Key(id))
				}
			}
		})
		level = next
	}
}
