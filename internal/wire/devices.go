package wire

// LastKey returns the key of the machine that the device was when last seen, if that is known.
func (d *Device) LastKey() []byte {
	if len(d.PublicKey) > 0 {
		return d.PublicKey
	}
	return d.FormerKey
}
