package identity

import "crypto/ed25519"

// statement sets what an authority says apart from its certificates, which begin otherwise.
func statement(subject string, text []byte) []byte {
	return append([]byte("vouch statement\x00"+subject+"\x00"), text...)
}

// Attest signs a text on a subject.
func (a *Authority) Attest(subject string, text []byte) (signature []byte) {
	return ed25519.Sign(a.key, statement(subject, text))
}

// Attested reports whether this very authority signed a text. An earlier one's key may have been stolen.
func (a *Authority) Attested(subject string, text, signature []byte) bool {
	return ed25519.Verify(PublicKey(a.key), statement(subject, text), signature)
}
