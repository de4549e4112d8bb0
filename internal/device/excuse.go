package device

// Excuse is what the status says of a device that is itself too slow for its folders, or is empty. It costs far less than the status.
func (d *Device) Excuse() string { return d.syncer.Excuse() }
