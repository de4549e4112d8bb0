package app

import (
	"net/http"

	"vouch/internal/cluster"
	"vouch/internal/signin"
	"vouch/internal/web/session"
	"vouch/internal/wire"
)

// cookieSeconds outlasts any login, since the cluster decides when that ends.
const cookieSeconds = 400 * 24 * 60 * 60

// cookieName has the cluster in it, since browsers share cookies between ports.
func cookieName(r *http.Request, admin *cluster.Admin) string {
	name := "vouch-web-" + wire.Sum(admin.Dialer.Credentials.Cluster()).String()[:8]
	if signin.IsSecure(r) {
		return "__Host-" + name // A sibling site cannot plant one.
	}
	return name
}

func loginIn(r *http.Request, admin *cluster.Admin) session.Secret {
	if cookie, err := r.Cookie(cookieName(r, admin)); err == nil {
		return session.Secret(cookie.Value)
	}
	return ""
}

func setLogin(w http.ResponseWriter, r *http.Request, admin *cluster.Admin, secret session.Secret) {
	http.SetCookie(w, &http.Cookie{
		Name: cookieName(r, admin), Value: string(secret), Path: "/", HttpOnly: true, Secure: signin.IsSecure(r), SameSite: http.SameSiteLaxMode, MaxAge: cookieSeconds,
	})
}
