// Package weblink is what devices, gateways and the web front agree on about links: their addresses,
// their passwords, and how a request for one is answered. The control group keeps them, and says which work.
package weblink

import (
	"cmp"
	"crypto/hmac"
	"crypto/pbkdf2"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"path"
	"regexp"
	"slices"
	"strings"
	"time"

	"golang.org/x/text/unicode/norm"

	"vouch/internal/wire"
)

// Prefix comes before a link's secret in its address.
const Prefix = "/s/"

// BrowserBuild is what a login tells its gateway in place of a client's version.
const BrowserBuild = "browser"

const passwordRounds, saltBytes = 200_000, 26

var secretPattern, namePattern = regexp.MustCompile(`^[a-z2-7]{26}$`), regexp.MustCompile(`^link-[0-9a-f]{12}$`)

// IsSecret reports whether a text has the form of one.
func IsSecret(text string) bool { return secretPattern.MatchString(text) }

// NameOf returns what stands for a link in logs, which must not have its secret.
func NameOf(secret string) string { return "link-" + wire.Sum([]byte(secret)).String()[:12] }

// New returns a link to add, with a secret of 130 bits. valid may be ForGood or Usual, and the password empty.
func New(folder uint64, path []byte, valid time.Duration, password string) *wire.Link {
	link := &wire.Link{Secret: strings.ToLower(rand.Text()[:26]), Folder: folder, Path: path, ValidNs: int64(valid)}
	if password != "" {
		link.PasswordSum = passwordSum([]byte(rand.Text()[:saltBytes]), password)
	}
	return link
}

// IsPassword is slow on purpose.
func IsPassword(link *wire.Link, password string) bool {
	return hmac.Equal(passwordSum(link.PasswordSum[:min(len(link.PasswordSum), saltBytes)], password), link.PasswordSum)
}

// passwordSum begins with its salt, which no visitor knows. Keyboards differ in how they compose accents, and sums do not.
func passwordSum(salt []byte, password string) []byte {
	sum, err := pbkdf2.Key(sha256.New, norm.NFC.String(password), salt, passwordRounds, sha256.Size)
	if err != nil { // Only for sizes other than these.
		panic(err)
	}
	return slices.Concat(salt, sum)
}

// NameIn takes a link's name, or its address as people paste it.
func NameIn(text string) (name string, found bool) {
	text = strings.TrimSpace(text)
	if namePattern.MatchString(text) {
		return text, true
	}
	_, rest, _ := strings.Cut(text, Prefix)
	secret := rest[:strings.IndexAny(rest+"/", "/?#")]
	return NameOf(secret), IsSecret(secret)
}

// Row is a link as it is listed.
type Row struct {
	URL      string `json:"url,omitempty"` // An administrator is not told.
	Path     string `json:"path"`
	Expires  string `json:"expires"`  // RFC 3339, or empty for never.
	Revision string `json:"revision"` // Empty if it follows the newest.
	Password bool   `json:"password"`
	Works    bool   `json:"works"` // Not while its file is deleted, nor once its revision has gone.
	Name     string `json:"name"`  // As in the logs.
	Author   string `json:"author"`
}

// Rows describes links to people.
func Rows(links *wire.Links) (rows []Row) {
	for _, link := range links.GetAll() {
		row := Row{
			Path: path.Join(link.FolderName, string(link.Path)), Revision: hex.EncodeToString(link.Revision),
			Expires: Expiry(link), Password: len(link.PasswordSum) > 0, Works: link.Works, Name: link.Name, Author: link.User,
		}
		if link.Secret != "" {
			row.URL = links.Address + Prefix + link.Secret
		}
		if !strings.Contains(link.Owner, ":") {
			row.Author = wire.Author(link.User, link.Owner)
		}
		rows = append(rows, row)
	}
	return rows
}

// Expiry is in RFC 3339, or empty for never.
func Expiry(link *wire.Link) string {
	if link.ValidNs == 0 {
		return ""
	}
	return time.Unix(0, link.AddedNs).Add(time.Duration(link.ValidNs)).UTC().Format(time.RFC3339)
}

// Headings go above Cells.
var Headings = []string{"URL", "PATH", "REVISION", "EXPIRES", "STATE", "AUTHOR", "NAME"}

// Cells is a row of a table.
func (r Row) Cells() []string {
	expires, state := r.Expires, "open"
	if expires == "" {
		expires = "never"
	}
	if !r.Works {
		state = "out of reach"
	} else if r.Password {
		state = "password"
	}
	return []string{r.URL, r.Path, cmp.Or(r.Revision[:min(len(r.Revision), 12)], "newest"), expires, state, r.Author, r.Name}
}
