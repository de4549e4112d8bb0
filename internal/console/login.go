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
	"os"
	"path/filepath"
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
			render(w, http.StatusUnauthorized, "login", "")
			return
		}
		next.ServeHTTP(w, r)
	})
}

func (d *door) login(w http.ResponseWriter, r *http.Request) {
	given := sha256.Sum256([]byte(strings.TrimSpace(r.PostFormValue("password"))))
	switch {
	case !d.attempts.Allow():
		render(w, http.StatusTooManyRequests, "login", "Too many attempts. Wait a moment.")
	case subtle.ConstantTimeCompare(given[:], d.password[:]) != 1:
		slog.Warn("wrong console password", "from", r.RemoteAddr)
		render(w, http.StatusUnauthorized, "login", "That is not the password.")
	default:
		session := rand.Text()
		d.sessions.Add(session, struct{}{})
		http.SetCookie(w, &http.Cookie{Name: d.cookie, Value: session, Path: "/", HttpOnly: true, Secure: r.TLS != nil, SameSite: http.SameSiteStrictMode})
		http.Redirect(w, r, "/", http.StatusSeeOther)
	}
}

func (d *door) logout(w http.ResponseWriter, r *http.Request) {
	d.sessions.Remove(d.session(r))
	http.Redirect(w, r, "/", http.StatusSeeOther)
}
