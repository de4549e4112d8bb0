package identity

import (
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/x509"
	"slices"
)

// statement sets what an authority says apart from its certificates, which begin otherwise.
func statement(subject string, text []byte) []byte {
	return append([]byte("vouch statement\x00"+subject+"\x00"), text...)
}

// Attest signs a text on a subject.
func (a *Authority) Attest(subject string, text []byte) (signature []byte) {
	return ed25519.Sign(a.key, statement(subject, text))
}

// Secret returns a key on a subject that only this authority's holders can work out.
func (a *Authority) Secret(subject string, text []byte) []byte {
	mac := hmac.New(sha256.New, a.key.Seed())
	mac.Write(statement(subject, text))
	return mac.Sum(nil)
}

// Attester returns the number of the authority that signed a text, or zero. The key of one before a may have been stolen.
func (a *Authority) Attester(subject string, text, signature []byte) int {
	for i, authority := range slices.Backward(a.chain) {
		if key, is := authority.PublicKey.(ed25519.PublicKey); is && ed25519.Verify(key, statement(subject, text), signature) {
			return i + 1
		}
	}
	return 0
}

// Attested reports whether a text was signed by the last of some authorities, which must be the holder's or follow from them.
// None means the first alone.
func (c *Credentials) Attested(authorities [][]byte, subject string, text, signature []byte) bool {
	known := c.held.Load().authorities
	named, err := x509.ParseCertificates(slices.Concat(authorities...))
	if len(authorities) == 0 {
		named = known[:1]
	}
	if err == nil {
		known, err = known.extendTo(named)
	}
	if err != nil {
		return false
	}
	key, is := known.newest().PublicKey.(ed25519.PublicKey)
	return is && ed25519.Verify(key, statement(subject, text), signature)
}
