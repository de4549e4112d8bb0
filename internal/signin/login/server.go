// Package login gets a device its enrolment token from a person's sign-in. Both ends are here.
//
// The command opens a browser at startPath, with the hash of a secret. After the sign-in the browser takes a code to
// the command's port on loopback, so a link that was sent to a victim gives its sender nothing. The code and the secret buy one token.
package login

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"regexp"
	"strconv"
	"strings"
	"time"

	"golang.org/x/oauth2"

	"vouch/internal/cluster"
	"vouch/internal/identity"
	"vouch/internal/rpc"
	"vouch/internal/signin"
	"vouch/internal/wire"
)

const (
	// checkPath answers with greeting if sign-in is set up.
	checkPath, greeting = "/signin/check", "vouch sign-in 1"
	startPath           = "/signin/device"
	redeemPath          = "/signin/token"

	purpose = "to enrol a device"
)

type server struct {
	admin *cluster.Admin
	gate  *signin.Gate
}

// Serve adds its routes to a site.
func Serve(mux *http.ServeMux, admin *cluster.Admin, gate *signin.Gate) {
	s := server{admin, gate}
	gate.Handle(purpose, s.signedIn)
	mux.HandleFunc("GET "+startPath, s.start)
	mux.Handle("GET "+checkPath, plain(s.check))
	mux.Handle("POST "+redeemPath, plain(s.redeem))
}

type plain func(*http.Request) (string, error)

func (answer plain) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	text, err := answer(r)
	if err != nil {
		signin.Fail(w, err)
		return
	}
	w.Header().Set("Content-Type", "text/plain; charset=utf-8")
	fmt.Fprintln(w, text)
}

func (s server) check(r *http.Request) (string, error) {
	settings, err := s.gate.Settings(r.Context())
	if err == nil && settings.Provider == nil {
		err = signin.ErrNoProvider
	}
	return greeting, err
}

var challengePattern = regexp.MustCompile(`^[\w-]{43}$`)

func (s server) start(w http.ResponseWriter, r *http.Request) {
	port, err := strconv.ParseUint(r.FormValue("port"), 10, 16)
	if err != nil || !challengePattern.MatchString(r.FormValue("challenge")) {
		http.Error(w, "Open the whole address that vouch login printed.", http.StatusBadRequest)
		return
	}
	s.gate.Begin(w, r, purpose, fmt.Sprint(port, " ", r.FormValue("challenge")))
}

// code is what the browser takes to the command, sealed.
type code struct {
	Challenge string
	Entrance  []byte
}

func (s server) codeFor(ctx context.Context, visitor *wire.Visitor, challenge string) (string, error) {
	settings, err := s.gate.Settings(ctx)
	if err != nil {
		return "", err
	}
	entrance := &wire.Entrance{Proof: rand.Text(), ExpiryNs: time.Now().Add(signin.Patience).UnixNano(), User: &wire.Party{Id: visitor.User.Id}, Account: visitor.Account}
	encoded, _ := entrance.MarshalVT() // It cannot fail.
	return signin.Seal(settings.SealKey, redeemPath, code{challenge, encoded})
}

func (s server) signedIn(w http.ResponseWriter, r *http.Request, note string, visitor *wire.Visitor, err error) {
	port, challenge, _ := strings.Cut(note, " ")
	var sealed string
	if err == nil {
		sealed, err = s.codeFor(r.Context(), visitor, challenge)
	}
	if port == "0" {
		plain(func(*http.Request) (string, error) {
			return "Paste this code into vouch login, if you ran that yourself.\nGive it to nobody else: it opens all your folders.\n\n" + sealed, err
		}).ServeHTTP(w, r)
		return
	}
	answer := url.Values{"code": {sealed}}
	if err != nil {
		text, _ := signin.Explain(err)
		answer = url.Values{"error": {text}}
	}
	http.Redirect(w, r, fmt.Sprintf("http://127.0.0.1:%s/%s?%s", port, challenge, answer.Encode()), http.StatusSeeOther)
}

// redeem answers with a line for the user's name, and one for the token.
func (s server) redeem(r *http.Request) (string, error) {
	settings, err := s.gate.Settings(r.Context())
	if err != nil {
		return "", err
	}
	given, entrance := code{}, new(wire.Entrance)
	if !signin.Unseal(settings.SealKey, redeemPath, r.PostFormValue("code"), &given) || entrance.UnmarshalVT(given.Entrance) != nil ||
		oauth2.S256ChallengeFromVerifier(r.PostFormValue("verifier")) != given.Challenge {
		return "", s.gate.RefuseStranger(r, purpose, errors.New("that is not the whole code for this run of vouch login"))
	}
	if err := s.gate.Enter(r, purpose, entrance); err != nil {
		return "", err
	}
	user, err := s.admin.Meta.Party(r.Context(), entrance.User)
	if err != nil {
		return "", err
	}
	was := former{name: r.PostFormValue("device")}
	for _, proof := range r.PostForm["proof"] {
		if len(was.keys) == maxKeys {
			break
		} else if key := identity.Prover(purpose, given.Challenge, proof); key != nil {
			was.keys = append(was.keys, key)
		}
	}
	if identity.CheckName(was.name) == nil {
		if was.wipes, err = s.admin.Meta.Wipes(r.Context(), was.name); err != nil {
			return "", err
		}
	}
	name, keep, err := chooseDevice(user, was, stemOf(user.Party.Name, r.PostFormValue("host"), r.PostFormValue("state")))
	if err != nil {
		return "", s.gate.RefuseStranger(r, purpose, err)
	}
	tokens, err := s.admin.Invite(r.Context(), &wire.Change{Keep: keep, ProvenKeys: was.keys}, user.Party.Name, []string{name}, signin.Patience)
	if rpc.CodeOf(err) == rpc.Invalid {
		return "", s.gate.RefuseStranger(r, purpose, err)
	} else if err != nil {
		return "", err
	}
	return user.Party.Name + "\n" + tokens[0], nil
}
