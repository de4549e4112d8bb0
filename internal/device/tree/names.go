package tree

import "vouch/internal/wire"

// Names holds ids by directory and name.
type Names map[uint64]map[string]uint64

// Move takes an id from one place, if it is still there, and puts it at another. Either may be nil.
func (names Names) Move(id uint64, before, after *wire.Place) {
	if before != nil && names[before.Directory][string(before.Name)] == id {
		delete(names[before.Directory], string(before.Name))
		if len(names[before.Directory]) == 0 {
			delete(names, before.Directory)
		}
	}
	if after != nil {
		if names[after.Directory] == nil {
			names[after.Directory] = map[string]uint64{}
		}
		names[after.Directory][string(after.Name)] = id
	}
}
