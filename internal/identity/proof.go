package identity

import (
	"crypto/ed25519"
	"encoding/hex"
	"os"
	"path/filepath"
	"slices"
)

// Proofs shows that dir holds its keys: its own, even if its certificate has expired, and then one that awaits a certificate.
func Proofs(dir, subject, challenge string) (proofs []string) {
	prove := func(key ed25519.PrivateKey) {
		proofs = append(proofs, hex.EncodeToString(slices.Concat(PublicKey(key), ed25519.Sign(key, statement(subject, []byte(challenge))))))
	}
	if c, err := LoadCredentials(dir); err == nil {
		prove(c.held.Load().key)
	}
	if seed, _ := os.ReadFile(filepath.Join(dir, PendingKeyFile)); len(seed) == ed25519.SeedSize {
		prove(ed25519.NewKeyFromSeed(seed))
	}
	return proofs
}

// Prover returns the key that made a proof, or nil.
func Prover(subject, challenge, proof string) ed25519.PublicKey {
	const size = ed25519.PublicKeySize
	raw, _ := hex.DecodeString(proof) // Whatever that returns is verified.
	if len(raw) < size || !ed25519.Verify(raw[:size], statement(subject, []byte(challenge)), raw[size:]) {
		return nil
	}
	return raw[:size]
}
