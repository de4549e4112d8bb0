package console

import (
	"context"
	"fmt"
	"net/http"
	"sync/atomic"

	"vouch/internal/cluster"
	"vouch/internal/rpc"
	"vouch/internal/signin"
	"vouch/internal/wire"
)

const purpose = "to the console"

// session is one browser's stay.
type session struct {
	visitor *wire.Visitor // As at signing in. Nil for a password.
	role    atomic.Int32  // The last that was heard.
}

func newSession(visitor *wire.Visitor, role wire.Visitor_Role) *session {
	s := &session{visitor: visitor}
	s.role.Store(int32(role))
	return s
}

// roleOf asks at each request, so that a leaver is out at once. In an outage, when the console is needed most, the last answer still allows looking.
func (d *door) roleOf(r *http.Request, s *session) (wire.Visitor_Role, error) {
	if s.visitor != nil {
		patience := pageTimeout
		if onlyLooks(r) {
			patience = outageTimeout
		}
		ctx, cancel := context.WithTimeout(context.WithoutCancel(r.Context()), patience) // A visitor who hangs up makes no outage.
		defer cancel()
		switch now, err := d.admin.Meta.Visitor(ctx, s.visitor.User); {
		case err == nil && now.Account.GetSinceNs() == s.visitor.Account.SinceNs:
			s.role.Store(int32(now.Role))
		case err == nil, rpc.CodeOf(err) == rpc.NotFound:
			s.role.Store(int32(wire.Visitor_NONE))
		case !onlyLooks(r):
			return wire.Visitor_NONE, err
		}
	}
	return wire.Visitor_Role(s.role.Load()), nil
}

func onlyLooks(r *http.Request) bool {
	return r.Method == http.MethodGet || r.Method == http.MethodHead || r.URL.Path == "/logout"
}

func (d *door) guard(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		s, known := d.sessions.Get(d.session(r))
		if !known {
			s = &session{}
		}
		role, err := d.roleOf(r, s)
		if role == wire.Visitor_ADMINISTRATOR && s.visitor != nil && !onlyLooks(r) {
			r = r.WithContext(cluster.OnBehalfOf(r.Context(), s.visitor.User))
			err = d.noteAuthor(r, s.visitor.User)
		}
		switch {
		case err != nil:
			renderError(w, err)
		case role == wire.Visitor_NONE:
			d.sessions.Remove(d.session(r))
			d.ask(w, r, http.StatusUnauthorized, loginFor(r))
		case role == wire.Visitor_VIEWER && !onlyLooks(r):
			render(w, http.StatusForbidden, "error", "You may only look, so nothing was changed.")
		default:
			next.ServeHTTP(w, r)
		}
	})
}

// noteAuthor precedes a change, which the audit log puts down to the console's own administrator.
func (d *door) noteAuthor(r *http.Request, user *wire.Party) error {
	ctx, cancel := context.WithTimeout(r.Context(), pageTimeout)
	defer cancel()
	_ = r.ParseForm() // The action meets the same error.
	return d.admin.Meta.Note(ctx, fmt.Sprintf("user %q asks the console for %.50q with %.300s", user.Name, r.URL.Path, r.Form.Encode()))
}

// lastRole is a viewer's for a session that has ended.
func (d *door) lastRole(r *http.Request) wire.Visitor_Role {
	if s, known := d.sessions.Get(d.session(r)); known && wire.Visitor_Role(s.role.Load()) == wire.Visitor_ADMINISTRATOR {
		return wire.Visitor_ADMINISTRATOR
	}
	return wire.Visitor_VIEWER
}

// roleStyle spares a viewer the buttons that guard would refuse.
func (d *door) roleStyle(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Type", "text/css")
	w.Header().Set("Cache-Control", "no-store")
	if d.lastRole(r) == wire.Visitor_VIEWER {
		fmt.Fprint(w, `main form[method=post]:not(.tells), .tells :is(button, input) { display: none !important } .brand::after { content: " (viewer)" }`)
	}
}

// ask shows the login page. The password must work in an outage, so that page does not wait long for the cluster.
func (d *door) ask(w http.ResponseWriter, r *http.Request, status int, form loginForm) {
	ctx, cancel := context.WithTimeout(r.Context(), outageTimeout)
	defer cancel()
	settings, err := d.gate.Settings(ctx)
	render(w, status, "login", struct {
		loginForm
		HasProvider bool
	}{form, err != nil || settings.Provider != nil})
}

func (d *door) signIn(w http.ResponseWriter, r *http.Request) {
	d.gate.Begin(w, r, purpose, ownPage(r.FormValue("next")))
}

func (d *door) signedIn(w http.ResponseWriter, r *http.Request, next string, visitor *wire.Visitor, err error) {
	if err == nil && visitor.Role == wire.Visitor_NONE {
		err = d.gate.RefuseStranger(r, purpose, fmt.Errorf("%s is in neither of the console's groups", visitor.User.Name))
	}
	if err != nil {
		text, status := signin.Explain(err)
		d.ask(w, r, status, loginForm{next, "You are not signed in: " + text + "."})
		return
	}
	d.admit(w, r, newSession(visitor, visitor.Role))
	render(w, http.StatusOK, "onward", next) // A redirection would count as the provider's, and so lack the cookie.
}
