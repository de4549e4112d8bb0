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

	"vouch/internal/cluster"
	"vouch/internal/config"
	"vouch/internal/disk"
	"vouch/internal/signin"
	"vouch/internal/wire"
)

// These lie in the administrator's directory.
const (
	PasswordFile       = "console-password"
	ViewerPasswordFile = "console-viewer-password"
)

const (
	minPassword = 12
	sessionLife = 12 * time.Hour
)

// Password returns the console's password, drawing one the first time.
func Password(adminDir string) (string, error) {
	return readPassword(filepath.Join(adminDir, PasswordFile))
}

// viewerPassword returns one that nobody knows if the file cannot be had, as in a directory that is read-only.
func viewerPassword(adminDir string) string {
	password, err := readPassword(filepath.Join(adminDir, ViewerPasswordFile))
	if err != nil {
		slog.Warn("the console has no password for viewers", "error", err)
		return rand.Text()
	}
	return password
}

func readPassword(path string) (string, error) {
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

// door keeps out everyone who has neither given a password nor signed in.
type door struct {
	admin                    *cluster.Admin
	gate                     *signin.Gate
	password, viewerPassword string
	cookie                   string // Browsers share cookies between ports, so each console names its own.
	sessions                 *expirable.LRU[string, *session]
	attempts                 *rate.Limiter
}

func newDoor(admin *cluster.Admin, password string) *door {
	return &door{
		admin: admin, gate: signin.NewGate(admin), password: password, viewerPassword: viewerPassword(admin.Dir),
		cookie:   "vouch-" + rand.Text()[:8],
		sessions: expirable.NewLRU[string, *session](1000, nil, sessionLife),
		attempts: rate.NewLimiter(2, 10),
	}
}

func (d *door) session(r *http.Request) string {
	if cookie, err := r.Cookie(d.cookie); err == nil {
		return cookie.Value
	}
	return ""
}

// route adds what needs no session.
func (d *door) route(public *http.ServeMux) {
	d.gate.Handle(purpose, d.signedIn)
	public.HandleFunc("POST /login", d.login)
	public.HandleFunc("GET /signin", d.signIn)
	public.Handle("GET "+signin.CallbackPath, d.gate)
	public.HandleFunc("GET /role.css", d.roleStyle)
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
	is := func(password string) bool {
		sum := sha256.Sum256([]byte(password))
		return subtle.ConstantTimeCompare(given[:], sum[:]) == 1
	}
	role := wire.Visitor_ADMINISTRATOR
	switch {
	case !d.attempts.Allow():
		d.ask(w, r, http.StatusTooManyRequests, loginForm{next, "Too many attempts. Wait a moment."})
		return
	case is(d.viewerPassword):
		role = wire.Visitor_VIEWER
	case !is(d.password):
		slog.Warn("wrong console password", "from", r.RemoteAddr)
		d.ask(w, r, http.StatusUnauthorized, loginForm{next, "That is not the password."})
		return
	}
	d.admit(w, r, newSession(nil, role))
	http.Redirect(w, r, next, http.StatusSeeOther)
}

func (d *door) admit(w http.ResponseWriter, r *http.Request, s *session) {
	id := rand.Text()
	d.sessions.Add(id, s)
	http.SetCookie(w, &http.Cookie{Name: d.cookie, Value: id, Path: "/", HttpOnly: true, Secure: signin.IsSecure(r), SameSite: http.SameSiteStrictMode})
}

func (d *door) logout(w http.ResponseWriter, r *http.Request) {
	d.sessions.Remove(d.session(r))
	http.Redirect(w, r, "/", http.StatusSeeOther)
}
