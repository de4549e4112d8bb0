package login

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"

	"golang.org/x/oauth2"

	"vouch/internal/identity"
	"vouch/internal/quiet/quiethttp"
	"vouch/internal/signin"
)

// Request is one run of `vouch login`.
type Request struct {
	URL    string // Of the web front.
	Host   string
	State  string // Its directory.
	Device string // The name that it already has, if any.
	// Visit has the person open an address.
	Visit func(address string)
	// Paste, if set, returns the code from a browser on another machine.
	Paste func() (string, error)
}

type answer struct {
	code string
	err  error
}

// Token returns an enrolment token, once the person has signed in.
func Token(ctx context.Context, request Request) (user, token string, _ error) {
	front := strings.TrimRight(request.URL, "/")
	if !strings.Contains(front, "://") {
		front = "https://" + front
	}
	if err := signin.CheckURL(front); err != nil {
		return "", "", err
	}
	ctx, cancel := context.WithTimeoutCause(ctx, signin.Patience, fmt.Errorf("nobody signed in within %v", signin.Patience))
	defer cancel()
	if said, err := ask(ctx, http.MethodGet, front+checkPath, nil); err != nil {
		return "", "", err
	} else if said != greeting {
		return "", "", errNoFront
	}
	verifier, answers, port := oauth2.GenerateVerifier(), make(chan answer, 1), 0
	challenge := oauth2.S256ChallengeFromVerifier(verifier)
	if request.Paste == nil {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return "", "", err
		}
		port = listener.Addr().(*net.TCPAddr).Port
		go quiethttp.Serve(ctx, listener, receiver(challenge, answers)) //nolint:errcheck // The wait then times out.
	}
	if request.Visit(fmt.Sprintf("%s%s?port=%d&challenge=%s", front, startPath, port, challenge)); request.Paste != nil {
		go func() {
			code, err := request.Paste()
			answers <- answer{strings.TrimSpace(code), err}
		}()
	}
	select {
	case <-ctx.Done():
		return "", "", context.Cause(ctx)
	case given := <-answers:
		if given.err != nil {
			return "", "", given.err
		}
		form := url.Values{"code": {given.code}, "verifier": {verifier}, "host": {request.Host}, "state": {request.State}, "device": {request.Device}}
		form["proof"] = identity.Proofs(request.State, purpose, challenge)
		said, err := ask(ctx, http.MethodPost, front+redeemPath, form)
		user, token, _ = strings.Cut(said, "\n")
		return user, token, err
	}
}

// receiver takes the browser's one visit. Other pages cannot guess its path.
func receiver(challenge string, answers chan<- answer) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /"+challenge, func(w http.ResponseWriter, r *http.Request) {
		given, text := answer{code: r.FormValue("code")}, "You are signed in to Vouch. Close this tab, and go back to the terminal."
		if given.code == "" {
			given.err, text = signin.Refusal(r.FormValue("error")), "You are not signed in to Vouch: "+r.FormValue("error")
		}
		w.Header().Set("Content-Type", "text/plain; charset=utf-8")
		w.Header().Set("Content-Length", fmt.Sprint(len(text)))
		fmt.Fprint(w, text)
		_ = http.NewResponseController(w).Flush() // Before the command can end.
		select {
		case answers <- given:
		default:
		}
	})
	return mux
}

var errNoFront = errors.New("that is not the address of a cluster's web front: ask an administrator for it")

func ask(ctx context.Context, method, address string, form url.Values) (string, error) {
	const longest = 1 << 20
	request, err := http.NewRequestWithContext(ctx, method, address, strings.NewReader(form.Encode()))
	if err != nil {
		return "", err
	}
	request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	response, err := signin.Client.Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, longest))
	switch text := strings.TrimSpace(string(body)); response.StatusCode {
	case http.StatusOK:
		return text, err
	case http.StatusForbidden, http.StatusServiceUnavailable:
		return "", signin.Refusal(fmt.Sprintf("%.400s", text))
	}
	return "", fmt.Errorf("%w (it answered %d)", errNoFront, response.StatusCode)
}
