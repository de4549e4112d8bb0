package testbed

// PID returns the process id that a server or a device has now.
func (b *Bed) PID(name string) int { return b.children[name].PID }
