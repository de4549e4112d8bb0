package app

import (
	"cmp"
	"context"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"vouch/internal/cluster"
	"vouch/internal/link"
	"vouch/internal/rpc"
	"vouch/internal/signin"
	"vouch/internal/web/guess"
	"vouch/internal/web/session"
	"vouch/internal/wire"
)

const purpose = "to the web app"

var errInvitation = rpc.Errorf(rpc.NotFound, "this invitation has been used, or has expired: ask an administrator for another")

// person is a login, as the control group vouched for it at the start of one request.
type person struct {
	*wire.Login
	secret  session.Secret
	gateway *link.Client
}

// handler's ctx is for questions, and its request's for transfers. It returns an error only if it has not answered.
type handler func(ctx context.Context, w http.ResponseWriter, r *http.Request, me *person) error

func (a *App) personal(handle handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		ctx, cancel := context.WithTimeout(r.Context(), pageTimeout)
		defer cancel()
		switch me, err := a.identify(ctx, r); {
		case err == nil:
			fail(w, r, me, handle(ctx, w, r, me))
		case rpc.CodeOf(err) != rpc.NotFound:
			fail(w, r, nil, err)
		case r.Method == http.MethodPut:
			refuseUpload(w, r, http.StatusUnauthorized, "you have been signed out", err)
		case r.Method == http.MethodPost:
			a.welcome(w, r, http.StatusUnauthorized, r.Referer(), "you were signed out, so nothing was changed")
		default:
			a.welcome(w, r, http.StatusUnauthorized, r.URL.RequestURI(), "")
		}
	})
}

func (a *App) identify(ctx context.Context, r *http.Request) (*person, error) {
	me := &person{secret: loginIn(r, a.admin)}
	if me.secret == "" {
		return nil, rpc.Errorf(rpc.NotFound, "there is no login")
	}
	err := a.secrets.Try(ctx, guess.Source(r.RemoteAddr), string(me.secret), func() (err error) {
		me.Login, err = session.Check(ctx, a.admin, me.secret)
		return err
	})
	if err == nil {
		slices.SortFunc(me.Grants, func(x, y *wire.Grant) int {
			return cmp.Compare(strings.ToLower(x.Folder.Name), strings.ToLower(y.Folder.Name))
		})
		me.gateway, err = a.gateways.Gateway(r.Context(), me.secret)
	}
	return me, err
}

// welcome is the front page of whoever is not signed in.
func (a *App) welcome(w http.ResponseWriter, r *http.Request, status int, next, problem string) {
	if r.URL.Path == "/" {
		status = http.StatusOK
	}
	settings, err := a.gate.Settings(r.Context())
	render(w, status, "welcome", view{"Title": "Sign in", "HasProvider": err != nil || settings.Provider != nil, "Next": ownPage(next), "Problem": problem})
}

var pagePath = regexp.MustCompile(`^/[a-z]+(/|$)`)

// ownPage keeps only what cannot lead to another site.
func ownPage(address string) string {
	if parsed, err := url.Parse(address); err == nil && pagePath.MatchString(parsed.Path) {
		return parsed.RequestURI()
	}
	return "/"
}

func (a *App) routeSignIn(site *http.ServeMux) {
	a.gate.Handle(purpose, a.signedIn)
	site.HandleFunc("GET /enter", func(w http.ResponseWriter, r *http.Request) {
		a.gate.Begin(w, r, purpose, ownPage(r.FormValue("next")))
	})
	site.HandleFunc(session.InvitationPath+"{secret}", func(w http.ResponseWriter, r *http.Request) { fail(w, r, nil, a.invitation(w, r)) })
	site.Handle("POST /leave", a.personal(func(ctx context.Context, w http.ResponseWriter, r *http.Request, me *person) error {
		if err := session.SignOut(ctx, a.admin, me.Device.Name); err != nil {
			return err
		}
		w.Header().Set("Clear-Site-Data", `"cache", "storage"`)
		setLogin(w, r, a.admin, "")
		return goTo(w, r, "/")
	}))
}

func goTo(w http.ResponseWriter, r *http.Request, address string) error {
	http.Redirect(w, r, address, http.StatusSeeOther)
	return nil
}

func (a *App) signedIn(w http.ResponseWriter, r *http.Request, next string, visitor *wire.Visitor, err error) {
	if err == nil {
		err = Admit(w, r, a.admin, visitor.User.Name, next)
	}
	if err != nil {
		text, status := signin.Explain(err)
		a.welcome(w, r, status, next, text)
	}
}

// Admit signs a browser in as a user whom the caller vouches for, and sends it on. It returns an error only if it has not answered.
func Admit(w http.ResponseWriter, r *http.Request, admin *cluster.Admin, user, next string) error {
	invitation, err := session.Invite(r.Context(), admin, user, signin.Patience)
	if err != nil {
		return err
	}
	return accept(w, r, admin, invitation, next)
}

func accept(w http.ResponseWriter, r *http.Request, admin *cluster.Admin, invitation session.Secret, next string) error {
	secret, err := session.SignIn(r.Context(), admin, invitation)
	if err != nil {
		return err
	}
	setLogin(w, r, admin, secret)
	return goTo(w, r, next)
}

// invitation takes a click, since mail and chat programs open the addresses that they are sent.
func (a *App) invitation(w http.ResponseWriter, r *http.Request) error {
	ctx, cancel := context.WithTimeout(r.Context(), pageTimeout)
	defer cancel()
	var user string
	secret := session.Secret(r.PathValue("secret"))
	switch err := a.secrets.Try(ctx, guess.Source(r.RemoteAddr), string(secret), func() (err error) {
		user, err = session.Invited(ctx, a.admin, secret)
		return err
	}); {
	case rpc.CodeOf(err) == rpc.NotFound:
		return errInvitation
	case err != nil:
		return err
	case r.Method == http.MethodPost:
		return accept(w, r.WithContext(ctx), a.admin, secret, "/")
	}
	render(w, http.StatusOK, "invitation", view{"Title": "Sign in", "User": user})
	return nil
}
