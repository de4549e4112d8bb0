package wire

// DataBytes returns the size of blocks as they travel.
func DataBytes(blocks ...*Block) (total int) {
	for _, block := range blocks {
		total += len(block.Data)
	}
	return total
}
