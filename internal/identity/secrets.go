package identity

import (
	"bytes"
	"regexp"
)

// Telling is how much of a text SecretsIn needs to find one.
const Telling = 4096

var (
	token = regexp.MustCompile(tokenPrefix + `MII[\w-]{48,}|vouch-scim-[A-Z2-7]{26}`)
	// vaultKey is the comment that stands above a vault's secrets.
	vaultKey = regexp.MustCompile(`nothing in the vault can be read.*\s+keys = \[\s*['"][0-9a-f]{64}`)
)

// SecretsIn returns what tells each of Vouch's own keys and tokens in a text from others. Other programs' keys may be a test's, and do not count.
func SecretsIn(text []byte) (secrets []string) {
	has := func(part string) bool { return bytes.Contains(text, []byte(part)) }
	if has("PRIVATE KEY") {
		file, err := decodePEM("", text[max(0, bytes.Index(text, []byte("-----BEGIN "))):])
		if err == nil && file.authorities[0].Subject.CommonName == "vouch" {
			secrets = append(secrets, string(file.key))
		}
	}
	if has(tokenPrefix) || has("vouch-scim-") {
		secrets = append(secrets, token.FindAllString(string(text), -1)...)
	}
	if has("vault can be read") {
		secrets = append(secrets, vaultKey.FindAllString(string(text), -1)...)
	}
	return secrets
}

// HoldsSecret reports whether a text has any.
func HoldsSecret(text []byte) bool { return len(SecretsIn(text)) > 0 }
