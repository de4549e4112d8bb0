package sharing

import "regexp"

// Source code is often named for such things, as keys.js and token.go are, so the ending counts.
var (
	secretFile = regexp.MustCompile(`(?i)^[.]env([._-]|rc$)|^id_(rsa|ecdsa|ed25519)$|[.](pem|p12|pfx|jks|keystore|netrc|npmrc|pypirc|pgpass|tfvars|tfstate)$|` +
		`(^|[^a-z])(env|(api)?keys?|secrets?|credentials?|passw(or)?ds?|tokens?)([.](json|ya?ml|toml|ini|conf|txt))?$`)
	secretDirectory = regexp.MustCompile(`(?i)^[.]?(keys|secrets?|credentials)$|^[.](ssh|aws|gnupg)$`)
)

// LooksSecret reports names that projects give to what their rules keep back. It is a guess, for when those rules may not have come yet.
func LooksSecret(directory, name string) bool {
	return secretFile.MatchString(name) || secretDirectory.MatchString(directory)
}
