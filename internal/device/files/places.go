package files

import "vouch/internal/device/entry"

// places is a Bloom filter that fits in a file's name. Past a hundred changes it takes in ever more others.
type places [140]byte

// folderList stands for the mount's root, as a folder whose directory zero holds the others.
var folderList = &folder{Folder: new(entry.Folder)}

// listingOf stands for all the names in a directory.
func listingOf(f *folder, directory uint64) spot { return spot{f, directory, ""} }

func (s spot) bits() [3]uint64 {
	const size = uint64(8 * len(places{}))
	hash := spotHash(s.folder.Id+s.directory, s.name)
	return [...]uint64{hash % size, hash >> 20 % size, hash >> 40 % size}
}

func (p *places) add(s spot) {
	for _, bit := range s.bits() {
		p[bit/8] |= 1 << (bit % 8)
	}
}

func (p *places) has(s spot) bool {
	if p.isEmpty() {
		return false
	}
	for _, bit := range s.bits() {
		if p[bit/8]&(1<<(bit%8)) == 0 {
			return false
		}
	}
	return true
}

func (p *places) isEmpty() bool { return *p == places{} }

func (p *places) include(other []byte) {
	for i := range min(len(p), len(other)) {
		p[i] |= other[i]
	}
}
