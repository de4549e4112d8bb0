package access

import (
	"fmt"
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"

	"vouch/internal/wire"
)

const (
	maxNameBytes    = 254
	maxDetailBytes  = 1 << 10
	maxProfileBytes = 8 << 10
)

// Word is "user" or "group".
func Word(kind wire.Party_Kind) string {
	if kind == wire.Party_GROUP {
		return "group"
	}
	return "user"
}

// Who is how a party is written among a folder's members.
func Who(party *wire.Party) string { return Word(party.Kind) + ":" + party.Name }

// ParseWho reads what Who wrote. It returns nil for anything else, such as a device's name.
func ParseWho(who string) *wire.Party {
	if name, ok := strings.CutPrefix(who, "user:"); ok {
		return wire.UserNamed(name)
	} else if name, ok := strings.CutPrefix(who, "group:"); ok {
		return wire.GroupNamed(name)
	}
	return nil
}

// A user's name ends up inside those of conflict copies.
var userPattern = regexp.MustCompile(`^[\pL\pN][\pL\pM\pN._+'@#-]*$`)

// CheckParty reports why a user or a group cannot be stored.
func CheckParty(party *wire.Party) error {
	switch name := party.Name; {
	case party.Kind != wire.Party_USER && party.Kind != wire.Party_GROUP:
		return fmt.Errorf("unknown kind of party %d", party.Kind)
	case name == "" || len(name) > maxNameBytes:
		return fmt.Errorf("a %s's name must have 1 to %d bytes", Word(party.Kind), maxNameBytes)
	case party.Kind == wire.Party_USER && !userPattern.MatchString(name):
		return fmt.Errorf("the user name %q must start with a letter or a digit, and have only those and . _ - + ' @ #", name)
	case !utf8.ValidString(name) || strings.ContainsFunc(name, unicode.IsControl) || strings.TrimSpace(name) != name:
		return fmt.Errorf("the group name %q must be UTF-8, with no control characters and no spaces around it", name)
	case len(party.DisplayName) > maxDetailBytes || len(party.ExternalId) > maxDetailBytes || len(party.Profile) > maxProfileBytes:
		return fmt.Errorf("a display name or an external id has at most %d bytes, and a profile %d", maxDetailBytes, maxProfileBytes)
	}
	return nil
}

var (
	unfit      = regexp.MustCompile(`[^A-Za-z0-9]+`)
	nodeEnding = regexp.MustCompile(`-[0-9a-f]{10}\.[0-9a-z]+$`)
)

// LoginPrefix and then LoginLetters of base 32 name a login to the web app.
const LoginPrefix, LoginLetters = "web-", 10

var loginPattern = regexp.MustCompile(fmt.Sprintf(`^%s[a-z2-7]{%d}$`, LoginPrefix, LoginLetters))

// IsLogin reports whether a device's name has that form.
func IsLogin(name string) bool { return loginPattern.MatchString(name) }

// IsNode reports whether a device's name is one that NodeName could give.
func IsNode(name string) bool { return nodeEnding.MatchString(name) }

// NodeName names a machine that a farm token enrols, such as "render17-3fa9c1d204.5b0e77aa".
// One that was forgotten gets its name back, but can ask for none that would pass for a person's device.
func NodeName(token string, request *wire.CertificateRequest) string {
	if IsNode(request.Former) {
		return request.Former
	}
	const hostBytes = 40
	host, _, _ := strings.Cut(request.Host, ".")
	if host = strings.Trim(unfit.ReplaceAllString(host[:min(len(host), hostBytes)], "-"), "-"); host == "" {
		host = "node"
	}
	sum := wire.Sum(request.PublicKey)
	return fmt.Sprintf("%s-%x.%s", host, sum[:5], token)
}
