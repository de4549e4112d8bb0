package files

import "vouch/internal/device/store/content"

// Seek returns where the next hole, or the next data, starts. A file that is open
// for writing is all data, since the kernel may have pages that we have not seen.
func (c *Core) Seek(number Node, offset int64, hole bool) (int64, error) {
	c.mu.Lock()
	defer c.unlock()
	n, err := c.node(number)
	if err != nil {
		return 0, err
	}
	saved, known := c.savedOf(n).GetContent(), n.work == nil && !n.openForWriting()
	size := int64(saved.GetSize())
	if n.work != nil {
		size = n.work.draft.Size()
	}
	return content.Seek(saved, known, size, offset, hole)
}
