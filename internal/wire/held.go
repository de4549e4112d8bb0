package wire

// Verb names what an order has the device do with the file.
func (f *HeldFile) Verb() string {
	if f.Quarantine {
		return "quarantine"
	}
	return "accept"
}
