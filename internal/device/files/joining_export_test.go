package files

// InTransaction counts the entries that this hold of the lock has changed. Only an Observer may call it.
func (c *Core) InTransaction() int { return len(c.dirty) }
