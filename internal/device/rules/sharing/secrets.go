package sharing

import (
	"cmp"
	"regexp"
	"slices"
	"strings"
)

var (
	secretDirectories = []string{".ssh", ".aws", ".gnupg"}
	secretName        = regexp.MustCompile(`(?i)^([.]env\d*([.][\w.-]+)?|id_(rsa|dsa|ecdsa|ed25519)\d*([_-][\w-]+)?([.](pem|key|ppk))?|[.](netrc|pgpass|pypirc|git-credentials)|console-(viewer-)?password)$`)
	// What file managers, browsers and Vouch itself add to a copy's name.
	copyMark = regexp.MustCompile(`(?i) ((- )?copy|\d+|\([^)]*\))|\(\d+\)|([.]\d+|[_-]copy)$`)
	dated    = regexp.MustCompile(`[._-]?\d[\d._-]*$`)
	// Projects share these on purpose: patterns to fill in, source code, and what is encrypted.
	publicName = regexp.MustCompile(`(?i)[._-](examples?|samples?|templates?|tm?pl|dist|defaults?|schema|public)([._-]|$)|[._-](pub|[cm]?[jt]s|py|go|md|enc|gpg|age|vault)$`)
)

// LooksSecret reports whether a path within a folder is a likely secret, which stays on its device until it is accepted.
// The list is narrow, since each wrong guess holds up ordinary work.
func LooksSecret(path string, isDir bool) bool {
	if !strings.HasPrefix(path, ".") && !strings.Contains(path, "/.") && !strings.Contains(strings.ToLower(path), "id_") && !strings.Contains(path, "console-") {
		return false
	}
	names := strings.Split(path, "/")
	if last := len(names) - 1; !isDir {
		if isSecretName(names[last]) {
			return true
		}
		names = names[:last]
	}
	return slices.ContainsFunc(names, isSecretDirectory)
}

func isSecretDirectory(name string) bool {
	if !slices.ContainsFunc(secretDirectories, func(secret string) bool { return strings.HasPrefix(name, secret) }) {
		return false
	}
	name = dated.ReplaceAllString(copyMark.ReplaceAllString(name, ""), "")
	return slices.Contains(secretDirectories, name) || isSecretDirectory(Original(name))
}

// IsPublicName reports a name that projects share on purpose.
func IsPublicName(name string) bool { return publicName.MatchString(name) }

// isSecretName takes a backup or a working copy for its original. Some programs put a dot before those.
func isSecretName(name string) bool {
	if name = copyMark.ReplaceAllString(name, ""); publicName.MatchString(name) {
		return false
	}
	original := cmp.Or(Original(name), Stem(name))
	return secretName.MatchString(name) || original != "" && (isSecretName(original) || original[0] == '.' && secretName.MatchString(original[1:]))
}

// Source code is often named for such things, as keys.js and token.go are, so the ending counts.
var (
	privateFile = regexp.MustCompile(`(?i)^[.]env([._-]|rc$)|[.](pem|p12|pfx|jks|keystore|netrc|npmrc|pypirc|pgpass|tfvars|tfstate)$|` +
		`(^|[^a-z])(env|(api)?keys?|secrets?|credentials?|passw(or)?ds?|tokens?)([.](json|ya?ml|toml|ini|conf|txt))?$`)
	privateDirectory = regexp.MustCompile(`(?i)^[.]?(keys|secrets?|credentials)$`)
)

// SoundsPrivate reports names that projects give to what their rules keep back. That is too wide a guess to go by alone, but enough to keep a copy of an ignored file.
func SoundsPrivate(directory, name string) bool {
	return privateFile.MatchString(name) || privateDirectory.MatchString(directory)
}
