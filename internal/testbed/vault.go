package testbed

// WithoutVault is for a test of what the servers do alone: a vault would heal the losses that it makes, and hide those that it looks for.
func (b *Bed) WithoutVault() *Bed {
	b.RunAdmin("vault", "off", "--yes").OK()
	return b
}
