package files

// KnownNames counts those that a folder shows without asking.
func (c *Core) KnownNames(folder uint64) (names int) {
	c.locked(func() { names = int(c.folderWithID(folder).names) })
	return names
}
