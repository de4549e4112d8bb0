package identity

// Cluster returns bytes that tell this cluster from every other: its authority's public key.
func (c *Credentials) Cluster() []byte { return c.authority.RawSubjectPublicKeyInfo }
