package files

// DecodedHashBytes measures the cache of entries.
func (c *Core) DecodedHashBytes() (bytes int) {
	c.locked(func() {
		for _, e := range c.loaded {
			bytes += len(e.Saved.GetContent().GetHashes())
		}
	})
	return bytes
}

// EarlierSaves counts what a file keeps until its last save is applied.
func (c *Core) EarlierSaves(path string) (count int) {
	c.locked(func() {
		e, _ := c.find(path)
		count = len(e.Earlier)
	})
	return count
}
