// Package signin learns who is at a browser from the studio's OpenID Connect provider, by the
// authorization-code flow with PKCE. Its subpackages enrol devices by that, and follow the provider's directory.
package signin

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/hashicorp/golang-lru/v2/expirable"
	"golang.org/x/oauth2"
	"golang.org/x/sync/singleflight"

	"vouch/internal/cluster"
	"vouch/internal/quiet"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

const (
	// CallbackPath is where the provider sends browsers back to.
	CallbackPath = "/signin/callback"
	// Patience is how long a person has to sign in.
	Patience = 10 * time.Minute
	// longestCookie is what RFC 6265 has every browser keep.
	longestCookie = 4096
)

// ErrNoProvider is the answer of a cluster that has none.
const ErrNoProvider = Refusal("sign-in is not set up here: ask an administrator for a token, or to run `vouch admin signin set`")

// Gate signs people in for one web site. It must be served at CallbackPath.
type Gate struct {
	admin             *cluster.Admin
	purposes          map[string]Outcome
	reading           singleflight.Group
	providers         *expirable.LRU[string, *oidc.Provider]
	strangers, people *budget
}

// Outcome answers the browser at the end of a sign-in, with the visitor or why there is none. note is as given to Begin.
type Outcome func(w http.ResponseWriter, r *http.Request, note string, visitor *wire.Visitor, err error)

// NewGate returns one that acts as the administrator.
func NewGate(admin *cluster.Admin) *Gate {
	return &Gate{
		admin: admin, purposes: map[string]Outcome{}, providers: expirable.NewLRU[string, *oidc.Provider](1, nil, time.Hour),
		strangers: newBudget(time.Minute), people: newBudget(time.Second),
	}
}

// Handle adds a purpose, in the audit log's words, before the gate serves.
func (g *Gate) Handle(purpose string, outcome Outcome) { g.purposes[purpose] = outcome }

// Settings reads them afresh. However many strangers ask, the cluster gets one question at a time.
func (g *Gate) Settings(ctx context.Context) (*wire.SignIn, error) {
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case result := <-g.reading.DoChan("", func() (any, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), quiet.Limit)
		defer cancel()
		return g.admin.Meta.SignIn(ctx)
	}):
		return result.Val.(*wire.SignIn), result.Err
	}
}

func (g *Gate) provider(ctx context.Context, settings *wire.SignIn) (_ provider, err error) {
	if settings.Provider == nil {
		return provider{}, ErrNoProvider
	}
	found, known := g.providers.Get(string(settings.SealKey)) // Each setting has a key of its own.
	if !known {
		if found, err = Discover(ctx, settings.Provider.Issuer); err == nil {
			g.providers.Add(string(settings.SealKey), found)
		}
	}
	return provider{settings.Provider, found}, err
}

// attempt is a sign-in under way. It lies in a cookie that its state names, so no other browser can finish it.
type attempt struct {
	Purpose, Note, Nonce, Verifier string
	Expiry                         time.Time
}

// IsSecure reports whether the browser used HTTPS, to this server or to a proxy before it.
func IsSecure(r *http.Request) bool {
	return r.TLS != nil || r.Header.Get("X-Forwarded-Proto") == "https"
}

// callbackOf may trust the request, since the provider takes only the addresses that are registered with it.
func callbackOf(r *http.Request) string {
	if IsSecure(r) {
		return "https://" + r.Host + CallbackPath
	}
	return "http://" + r.Host + CallbackPath
}

func cookieFor(r *http.Request, state string) *http.Cookie {
	cookie := &http.Cookie{Name: "vouch-signin-" + state, Path: "/", HttpOnly: true, Secure: IsSecure(r), SameSite: http.SameSiteLaxMode}
	if cookie.Secure {
		cookie.Name = "__Host-" + cookie.Name // A sibling site cannot plant one.
	}
	return cookie
}

// Begin sends the browser to the provider. The purpose's Outcome follows.
// Only a return address can make a note too long for a cookie, and the front page's then stands for it.
func (g *Gate) Begin(w http.ResponseWriter, r *http.Request, purpose, note string) {
	if err := g.begin(w, r, attempt{purpose, note, rand.Text(), oauth2.GenerateVerifier(), time.Now().Add(Patience)}); err != nil {
		g.purposes[purpose](w, r, note, nil, err)
	}
}

func (g *Gate) begin(w http.ResponseWriter, r *http.Request, a attempt) error {
	settings, err := g.Settings(r.Context())
	if err != nil {
		return err
	}
	p, err := g.provider(r.Context(), settings)
	if err != nil {
		return err
	}
	state := rand.Text()
	cookie := cookieFor(r, state)
	cookie.MaxAge = int(Patience.Seconds())
	if cookie.Value, err = Seal(settings.SealKey, cookie.Name, a); len(cookie.String()) > longestCookie {
		a.Note = "/"
		cookie.Value, err = Seal(settings.SealKey, cookie.Name, a)
	}
	if err != nil {
		return err
	}
	http.SetCookie(w, cookie)
	http.Redirect(w, r, p.client(callbackOf(r)).AuthCodeURL(state, oidc.Nonce(a.Nonce), oauth2.S256ChallengeOption(a.Verifier)), http.StatusSeeOther)
	return nil
}

// ServeHTTP takes the browser back from the provider.
func (g *Gate) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	settings, err := g.Settings(r.Context())
	if err != nil {
		Fail(w, err)
		return
	}
	var a attempt
	cookie := cookieFor(r, r.FormValue("state"))
	if given, err := r.Cookie(cookie.Name); err != nil || !Unseal(settings.SealKey, cookie.Name, given.Value, &a) || g.purposes[a.Purpose] == nil {
		Fail(w, g.RefuseStranger(r, "of no known purpose", errors.New("this is a replay, has expired, or was begun in another browser: start again")))
		return
	}
	cookie.MaxAge = -1
	http.SetCookie(w, cookie)
	visitor, err := g.finish(r, settings, a)
	g.purposes[a.Purpose](w, r, a.Note, visitor, err)
}

func (g *Gate) finish(r *http.Request, settings *wire.SignIn, a attempt) (*wire.Visitor, error) {
	ctx := oidc.ClientContext(r.Context(), Client)
	p, err := g.provider(ctx, settings)
	switch issuer := r.FormValue("iss"); {
	case err != nil:
		return nil, err
	case issuer != "" && issuer != p.Issuer:
		return nil, g.RefuseStranger(r, a.Purpose, fmt.Errorf("the answer has the wrong issuer, %s", issuer))
	case r.FormValue("error") != "":
		return nil, g.RefuseStranger(r, a.Purpose, fmt.Errorf("the provider said %s: %s", r.FormValue("error"), r.FormValue("error_description")))
	}
	tokens, err := p.client(callbackOf(r)).Exchange(ctx, r.FormValue("code"), oauth2.VerifierOption(a.Verifier))
	if refused, ok := errors.AsType[*oauth2.RetrieveError](err); ok && refused.ErrorCode == "invalid_grant" {
		return nil, g.RefuseStranger(r, a.Purpose, fmt.Errorf("the provider takes the code for a replay, or for expired: %w", err))
	} else if err != nil {
		return nil, g.RefuseStranger(r, a.Purpose, fmt.Errorf("the provider gave no token: %w", err))
	}
	who, err := p.identify(ctx, tokens, a.Nonce)
	if err != nil {
		return nil, g.refuse(r, g.people, a.Purpose, err)
	}
	user, err := g.userFor(ctx, settings, who)
	if err != nil {
		return nil, g.judge(r, a.Purpose, err)
	}
	replaces := who.match(user) == proved || p.isPairwise()
	if err := g.Enter(r, a.Purpose, &wire.Entrance{Proof: a.Nonce, ExpiryNs: a.Expiry.UnixNano(), User: user, Account: who.account, Purpose: a.Purpose, ReplacesCarried: replaces}); err != nil {
		return nil, err
	}
	visitor, err := g.admin.Meta.Visitor(ctx, user)
	if err == nil && visitor.Account.GetSubject() != who.account.Subject {
		return nil, g.refuse(r, g.people, a.Purpose, fmt.Errorf("the user %q has just been disabled", who.name))
	}
	return visitor, err
}

// userFor goes by the name only for an account that is new, since names change and pass to others.
func (g *Gate) userFor(ctx context.Context, settings *wire.SignIn, who person) (*wire.Party, error) {
	known, err := g.admin.Meta.UserOf(ctx, who.account)
	if rpc.CodeOf(err) != rpc.NotFound {
		return &wire.Party{Id: known.GetId()}, err
	}
	named, err := g.admin.Meta.Visitor(ctx, wire.UserNamed(who.name))
	switch user := cmp.Or(named.GetUser(), wire.UserNamed(who.name)); {
	case err != nil && (rpc.CodeOf(err) != rpc.NotFound || len(settings.ScimTokenSum) > 0): // With SCIM it may be a leaver.
		return nil, err
	case who.match(user) == contradicted:
		return nil, rpc.Errorf(rpc.Invalid, "nothing but its name says that the account is %q: it needs that user's verified address or externalId, or a --user-claim that people cannot edit", who.name)
	case err != nil:
		return user, g.admin.Meta.ChangeAccess(ctx, &wire.AccessStep{Verb: wire.AccessStep_ENSURE, Party: user})
	default:
		return user, nil
	}
}

// Enter uses up a proof, and audits a refusal.
func (g *Gate) Enter(r *http.Request, purpose string, entrance *wire.Entrance) error {
	return g.judge(r, purpose, g.admin.Meta.ChangeSignIn(r.Context(), &wire.SignInChange{Entrance: entrance}))
}

func (g *Gate) judge(r *http.Request, purpose string, answer error) error {
	if code := rpc.CodeOf(answer); answer != nil && (code == rpc.Invalid || code == rpc.NotFound) {
		return g.refuse(r, g.people, purpose, answer)
	}
	return answer
}

// Explain returns what a stranger may be told of an error, and its status.
func Explain(err error) (string, int) {
	if refusal, ok := errors.AsType[Refusal](err); ok {
		return string(refusal), http.StatusForbidden
	}
	slog.Warn("cannot answer", "error", err)
	return "the cluster or the provider does not answer: try again, and tell an administrator if that lasts", http.StatusServiceUnavailable
}

// Fail answers with that, as plain text.
func Fail(w http.ResponseWriter, err error) {
	text, status := Explain(err)
	http.Error(w, text, status)
}
