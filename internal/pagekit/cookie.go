package pagekit

import (
	"net/http"
	"time"

	"vouch/internal/signin"
)

// Cookie carries a session's secret, which no script can read.
type Cookie struct {
	Name     string
	SameSite http.SameSite
	Life     time.Duration // Zero is until the browser closes.
}

func (c Cookie) nameFor(r *http.Request) string {
	if signin.IsSecure(r) {
		return "__Host-" + c.Name // A sibling site cannot plant one.
	}
	return c.Name
}

// Get returns the secret, or nothing.
func (c Cookie) Get(r *http.Request) string {
	if cookie, err := r.Cookie(c.nameFor(r)); err == nil {
		return cookie.Value
	}
	return ""
}

// Set gives the browser a secret.
func (c Cookie) Set(w http.ResponseWriter, r *http.Request, secret string) {
	http.SetCookie(w, &http.Cookie{
		Name: c.nameFor(r), Value: secret, Path: "/", HttpOnly: true, Secure: signin.IsSecure(r), SameSite: c.SameSite, MaxAge: int(c.Life.Seconds()),
	})
}
