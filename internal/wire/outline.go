package wire

// Outline tells a purged revision from other work at its path, for a device that has lost its index.
// It is of the size and time alone, since a hash would let members test guesses at the content.
func Outline(size uint64, mtimeNs int64) uint64 {
	const scatter = 0x9e3779b97f4a7c15
	return size*scatter + uint64(mtimeNs)
}
