// Package weblink is what devices, gateways and the web front agree on about links: their addresses,
// their passwords, and how a request for one is answered. The control group keeps them, and says which work.
package weblink

import (
	"crypto/hmac"
	"crypto/pbkdf2"
	"crypto/rand"
	"crypto/sha256"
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

var secretPattern = regexp.MustCompile(`^[a-z2-7]{26}$`)

// IsSecret reports whether a text has the form of one.
func IsSecret(text string) bool { return secretPattern.MatchString(text) }

// New returns a link to add, with a secret of 130 bits. Zero and the empty password mean none.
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

// SecretIn finds the secret in a link's address, as people paste it.
func SecretIn(address string) (secret string, found bool) {
	_, rest, _ := strings.Cut(strings.TrimSpace(address), Prefix)
	secret = rest[:strings.IndexAny(rest+"/", "/?#")]
	return secret, IsSecret(secret)
}

// Row is a link as it is listed.
type Row struct {
	URL      string `json:"url"`
	Path     string `json:"path"`
	Expires  string `json:"expires"` // RFC 3339, or empty for never.
	Password bool   `json:"password"`
	Works    bool   `json:"works"` // Not while its file is deleted, or its author lacks the folder.
	Name     string `json:"name"`  // As in the logs.
	Author   string `json:"author"`
}

// Rows describes links to people.
func Rows(links *wire.Links) (rows []Row) {
	for _, link := range links.GetAll() {
		row := Row{
			URL: links.Address + Prefix + link.Secret, Path: path.Join(link.FolderName, string(link.Path)),
			Expires: Expiry(link), Password: len(link.PasswordSum) > 0, Works: link.Works, Name: link.Name(), Author: link.User,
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
var Headings = []string{"URL", "PATH", "EXPIRES", "STATE", "AUTHOR", "LOGGED AS"}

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
	return []string{r.URL, r.Path, expires, state, r.Author, r.Name}
}
