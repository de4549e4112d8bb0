package files

// DirectoriesOf returns the directories in which the kernel may be looking a node up.
func (c *Core) DirectoriesOf(number Node) (directories []Node) {
	c.mu.Lock()
	defer c.unlock()
	n := c.byNumber[number]
	if n == nil || n.lookups == 0 {
		return nil
	}
	for _, e := range c.entriesOf(n) {
		if e.isRoot() {
			directories = append(directories, Root)
		} else if directory := c.byEntry[key{e.folder, e.Place.GetDirectory()}]; directory != nil {
			directories = append(directories, directory.id)
		}
	}
	return directories
}
