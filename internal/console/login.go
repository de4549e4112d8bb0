package console

import (
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"github.com/hashicorp/golang-lru/v2/expirable"
	"golang.org/x/time/rate"

	"vouch/internal/config"
	"vouch/internal/disk"
)

// PasswordFile lies in the administrator's directory.
const PasswordFile = "console-password"

const (
	minPassword = 12
	sessionLife = 12 * time.Hour
)

// Password returns the console's password, drawing one the first time.
func Password(adminDir string) (string, error) {
	path := filepath.Join(adminDir, PasswordFile)
	raw, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		raw = []byte(rand.Text() + "\n")
		err = disk.WritePrivateFile(path, raw)
	}
	if err != nil {
		return "", err
	}
	text, err := config.Text(raw)
	password := strings.TrimSpace(string(text))
	if err == nil && len(password) < minPassword {
		err = fmt.Errorf("%s must hold at least %d characters; delete it to get a random password", path, minPassword)
	}
	return password, err
}

// door keeps out everyone who has not given the password.
type door struct {
	password [sha256.Size]byte
	cookie   string // Browsers share cookies between ports, so each console names its own.
	sessions *expirable.LRU[string, struct{}]
	attempts *rate.Limiter
}

func newDoor(password string) *door {
	return &door{
		password: sha256.Sum256([]byte(password)),
		cookie:   "vouch-" + rand.Text()[:8],
		sessions: expirable.NewLRU[string, struct{}](1000, nil, sessionLife),
		attempts: rate.NewLimiter(2, 10),
	}
}

func (d *door) session(r *http.Request) string {
	if cookie, err := r.Cookie(d.cookie); err == nil {
		return cookie.Value
	}
	return ""
}

func (d *door) guard(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if _, known := d.sessions.Get(d.session(r)); !known {
			render(w, http.StatusUnauthorized, "login", loginFor(r))
			return
		}
		next.ServeHTTP(w, r)
	})
}

// loginForm leads on to Next.
type loginForm struct{ Next, Message string }

// loginFor never makes a change that was asked for before logging in. It leads back to that form instead.
func loginFor(r *http.Request) loginForm {
	if r.Method == http.MethodGet {
		return loginForm{Next: ownPage(r.URL.RequestURI())}
	}
	return loginForm{ownPage(r.Referer()), "You were logged out, so nothing was changed. Log in, and press the button again."}
}

// ownPage keeps only what can name one of the console's pages.
func ownPage(address string) string {
	parsed, err := url.Parse(address)
	if err != nil || !pagePath.MatchString(parsed.Path) {
		return "/"
	}
	return (&url.URL{Path: parsed.Path, RawQuery: parsed.RawQuery}).String()
}

var pagePath = regexp.MustCompile(`^/[a-z]*$`)

func (d *door) login(w http.ResponseWriter, r *http.Request) {
	next := ownPage(r.PostFormValue("next"))
	given := sha256.Sum256([]byte(strings.TrimSpace(r.PostFormValue("password"))))
	switch {
	case !d.attempts.Allow():
		render(w, http.StatusTooManyRequests, "login", loginForm{next, "Too many attempts. Wait a moment."})
	case subtle.ConstantTimeCompare(given[:], d.password[:]) != 1:
		slog.Warn("wrong console password", "from", r.RemoteAddr)
		render(w, http.StatusUnauthorized, "login", loginForm{next, "That is not the password."})
	default:
		session := rand.Text()
		d.sessions.Add(session, struct{}{})
		http.SetCookie(w, &http.Cookie{Name: d.cookie, Value: session, Path: "/", HttpOnly: true, Secure: r.TLS != nil, SameSite: http.SameSiteStrictMode})
		http.Redirect(w, r, next, http.StatusSeeOther)
	}
}

func (d *door) logout(w http.ResponseWriter, r *http.Request) {
	d.sessions.Remove(d.session(r))
	http.Redirect(w, r, "/", http.StatusSeeOther)
}
