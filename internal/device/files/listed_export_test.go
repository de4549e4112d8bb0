package files

// PretendSixthReleaseFolders takes away what that release did not store of a folder.
func (c *Core) PretendSixthReleaseFolders() {
	c.locked(func() {
		for _, f := range c.all {
			f.Unlisted = false
			c.saveFolder(f)
		}
	})
}
