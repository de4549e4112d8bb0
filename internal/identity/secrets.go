package identity

import (
	"bytes"
	"regexp"
)

// Telling is how much of a file's start HoldsSecret needs.
const Telling = 4096

var (
	token = regexp.MustCompile(tokenPrefix + `MII[\w-]{48}|vouch-scim-[A-Z2-7]{26}`)
	// vaultKey is the comment that stands above a vault's secrets.
	vaultKey = regexp.MustCompile(`nothing in the vault can be read.*\s+keys = \[\s*['"][0-9a-f]{64}`)
)

// HoldsSecret reports whether a text has one of Vouch's own keys or tokens. Other programs' keys may be a test's, and do not count.
func HoldsSecret(start []byte) bool {
	has := func(text string) bool { return bytes.Contains(start, []byte(text)) }
	if has("PRIVATE KEY") {
		if file, err := decodePEM("", start); err == nil && file.authorities[0].Subject.CommonName == "vouch" {
			return true
		}
	}
	return has("vouch") && token.Match(start) || has("vault") && vaultKey.Match(start)
}
