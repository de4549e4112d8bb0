package content

// Filling a partial body is repair's simplest case, and a streaming reader waits for each step of it.

// fetchAhead hashes a block only as it arrives. The read that needs it checks it, and reports any failure.
func (v *Version) fetchAhead(block int) {
	first := make([]byte, min(pageSize, v.content.BlockLength(block)))
	switch n, err := v.readStored(block, first, 0); {
	case err != nil || !isZero(first) || IsHole(v.content, block):
	case n == 0 || v.lacks(block, first, 0):
		_, _ = v.repair(v.store.ctx, block)
	default: // It begins with zeros.
		_ = v.checkBlock(v.store.ctx, block)
	}
}

// fill is mend for a block that a partial body merely lacks, and reports whether it has stored that. Readers of other blocks go on meanwhile.
func (v *Version) fill(block int, good []byte) bool {
	b := v.body
	b.mending.Lock()
	defer b.mending.Unlock()
	b.mu.RLock()
	defer b.mu.RUnlock()
	if !b.partial.Load() || !b.hollow || !hasBlock(b.current, block, v.content.BlockHash(block)) || isZero(good) {
		return false
	}
	file, err := b.file.open(0)
	if err != nil {
		return false
	}
	if info, err := file.Stat(); err != nil || info.Size() > blockStart(block) {
		found, giveBack := v.store.borrow(len(good))
		defer giveBack()
		if _, err := b.file.read(found, blockStart(block)); err != nil || !isZero(found) {
			return false
		}
	}
	_, err = file.WriteAt(good, blockStart(block))
	return err == nil
}
