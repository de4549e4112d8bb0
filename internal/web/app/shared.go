package app

import (
	"cmp"
	"context"
	"crypto/hmac"
	"errors"
	"net/http"
	"strings"

	"vouch/internal/rpc"
	"vouch/internal/signin"
	"vouch/internal/web/download"
	"vouch/internal/web/guess"
	"vouch/internal/web/scope"
	"vouch/internal/weblink"
	"vouch/internal/wire"
)

var (
	errNoLink     = rpc.Errorf(rpc.NotFound, "this link is mistyped, has expired or has been taken back: ask whoever sent it for another")
	errNoPassword = errors.New("this link needs a password")
)

func (a *App) openLink(ctx context.Context, secret string) (*wire.Link, error) {
	if !weblink.IsSecret(secret) {
		return nil, errNoLink
	}
	switch links, err := a.admin.Meta.Links(ctx, &wire.LinkRequest{Open: secret}); rpc.CodeOf(err) {
	case rpc.OK:
		return links.All[0], nil
	case rpc.NotFound:
		return nil, errNoLink
	default:
		return nil, err
	}
}

// serveLink answers for a secret and a path within its file. It returns an error only if it has not answered.
func (a *App) serveLink(w http.ResponseWriter, r *http.Request, rest string) error {
	ctx, cancel := context.WithTimeout(r.Context(), pageTimeout)
	defer cancel()
	var link *wire.Link
	secret, within, _ := strings.Cut(rest, "/")
	source := guess.Source(r.RemoteAddr)
	if err := a.secrets.Try(ctx, source, secret, func() (err error) {
		link, err = a.openLink(ctx, secret)
		return err
	}); errors.Is(err, guess.ErrTooMany) { // A link's refusals are 401 or 404, and this one may be good.
		w.Header().Set("Retry-After", "60")
		render(w, http.StatusUnauthorized, "error", view{"Title": "Wait", "Text": err.Error()})
		return nil
	} else if err != nil {
		return err
	}
	switch err := a.unlock(w, r, link); {
	case err != nil:
		askPassword(w, r, err)
		return nil
	case r.Method == http.MethodPost && len(link.PasswordSum) > 0:
		return goTo(w, r, r.URL.RequestURI())
	case r.Method != http.MethodGet && r.Method != http.MethodHead:
		return rpc.Errorf(rpc.NotFound, "a link can only be read")
	}
	p := place{base: weblink.Prefix + secret, Recipient: download.Recipient{
		Scope: scope.OfLink(a.admin.Meta, link), User: link.User, Device: link.Name, Source: source,
		StillAllowed: func(ctx context.Context) error {
			_, err := a.openLink(ctx, secret)
			return err
		},
	}}
	found, err := p.Browse(ctx, &wire.BrowseRequest{})
	if p.title = cmp.Or(string(found.GetFound().GetRevision().GetPlace().GetName()), link.FolderName); err == nil && within != "" {
		found, err = p.Browse(ctx, &wire.BrowseRequest{Path: []byte(within)})
	}
	if err != nil {
		return err
	}
	if file, query := p.item(found.Found), r.URL.Query(); query.Has("download") || query.Has("thumbnail") || file.IsFile() && within != "" && !wantsPage(r) {
		return a.send(w, r, p, file)
	}
	name, v, err := p.page(ctx, r, found, wire.BrowseRequest_CHILDREN)
	if err == nil {
		v["Expires"], v["Fixed"] = weblink.Expiry(link), len(link.Revision) > 0
		render(w, http.StatusOK, name, v)
	}
	return err
}

// unlock takes a password from a program's header or from the form. A browser then gets a cookie that only the cluster can make.
func (a *App) unlock(w http.ResponseWriter, r *http.Request, link *wire.Link) error {
	pass := &http.Cookie{
		Name: "vouch-link", Value: wire.Sum(link.PasswordSum).String(), Path: weblink.Prefix + link.Secret,
		HttpOnly: true, Secure: signin.IsSecure(r), SameSite: http.SameSiteLaxMode,
	}
	if given, err := r.Cookie(pass.Name); len(link.PasswordSum) == 0 || err == nil && hmac.Equal([]byte(given.Value), []byte(pass.Value)) {
		return nil
	}
	_, password, _ := r.BasicAuth()
	if password = cmp.Or(r.PostFormValue("password"), password); password == "" {
		return errNoPassword
	}
	err := a.passwords.Check(guess.Source(r.RemoteAddr), link, password)
	if err == nil && r.Method == http.MethodPost {
		http.SetCookie(w, pass)
	}
	return err
}

// askPassword gives a browser no challenge, which would hide the form behind its own.
func askPassword(w http.ResponseWriter, r *http.Request, why error) {
	if errors.Is(why, guess.ErrTooMany) {
		w.Header().Set("Retry-After", "60")
	}
	if !wantsPage(r) {
		w.Header().Set("WWW-Authenticate", `Basic realm="Vouch", charset="UTF-8"`)
	}
	v := view{"Title": "Password"}
	if !errors.Is(why, errNoPassword) {
		v["Problem"] = why.Error()
	}
	render(w, http.StatusUnauthorized, "password", v)
}
