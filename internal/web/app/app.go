// Package app is the web app: people's own folders after they sign in, and the files that links give to anyone.
// Every request asks the control group afresh what its login or its link may do.
package app

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"strings"
	"time"

	"golang.org/x/sync/semaphore"

	"vouch/internal/access"
	"vouch/internal/cluster"
	"vouch/internal/doubt"
	"vouch/internal/rpc"
	"vouch/internal/signin"
	"vouch/internal/style"
	"vouch/internal/web/download"
	"vouch/internal/web/guess"
	"vouch/internal/web/save"
	"vouch/internal/web/session"
	"vouch/internal/web/thumbnail"
	"vouch/internal/weblink"
	"vouch/internal/wire"
)

const (
	// pageTimeout outlasts an election. Transfers have no limit but their silence.
	pageTimeout = 20 * time.Second
	formBytes   = 64 << 10
)

// App is one front's.
type App struct {
	admin      *cluster.Admin
	gate       *signin.Gate
	gateways   *session.Pool
	sender     *download.Sender
	thumbnails *thumbnail.Maker
	secrets    *guess.Secrets
	passwords  *guess.Passwords
	uploads    *semaphore.Weighted
}

// New returns the app, which serves until ctx ends.
func New(ctx context.Context, admin *cluster.Admin, gate *signin.Gate) http.Handler {
	a := &App{
		admin: admin, gate: gate, gateways: session.NewPool(ctx, admin), sender: download.NewSender(admin.Blocks, admin.Meta),
		thumbnails: thumbnail.NewMaker(), secrets: guess.NewSecrets(), passwords: guess.NewPasswords(), uploads: semaphore.NewWeighted(uploadBytes),
	}
	site := http.NewServeMux()
	site.HandleFunc("GET /static/{name}", func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Cache-Control", "max-age=300")
		http.ServeFileFS(w, r, assets, r.URL.Path)
	})
	style.Route(site)
	a.routeSignIn(site)
	site.Handle("GET /{$}", a.personal(a.home))
	site.Handle("GET /f/{folder}/{path...}", a.personal(a.browse))
	site.Handle("PUT /f/{folder}/{path...}", a.personal(a.upload))
	site.Handle("POST /f/{folder}/{path...}", a.personal(a.change))
	site.Handle("GET /search", a.personal(a.search))
	site.Handle("GET /attention", a.personal(a.attention))
	site.Handle("POST /receipts", a.personal(a.checkReceipts))
	site.Handle("POST /held", a.personal(a.settleHeld))
	site.Handle("GET /links", a.personal(a.links))
	site.Handle("POST /links", a.personal(a.removeLink))
	site.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		fail(w, r, nil, rpc.Errorf(rpc.NotFound, "there is no such page"))
	})
	return http.NewCrossOriginProtection().Handler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Referrer-Policy", "same-origin") // A link's address is its secret.
		w.Header().Set("X-Robots-Tag", "noindex")
		if r.Method != http.MethodPut || !strings.HasPrefix(r.URL.Path, "/f/") {
			r.Body = http.MaxBytesReader(w, r.Body, formBytes)
		}
		if rest, isLink := strings.CutPrefix(r.URL.Path, weblink.Prefix); isLink { // The mux would answer ".." with a redirection.
			fail(w, r, nil, a.serveLink(w, r, rest))
		} else {
			w.Header().Set("Cross-Origin-Resource-Policy", "same-origin")
			site.ServeHTTP(w, r)
		}
	}))
}

// explain returns what anyone may be told of an error, and its status.
func explain(err error) (text string, status int) {
	_, isQuestion := errors.AsType[save.Question](err)
	switch code := rpc.CodeOf(err); {
	case errors.Is(err, guess.ErrTooMany):
		return err.Error(), http.StatusTooManyRequests
	case code == rpc.Denied:
		return "you may not do that in this folder", http.StatusForbidden
	case isBraked(err):
		return "this browser has replaced or deleted so many files that the brake has stopped it", http.StatusConflict
	case isQuestion, code == rpc.Deferred, code == rpc.Exists:
		return err.Error(), http.StatusConflict
	case code == rpc.NoSpace:
		return "the servers are full", http.StatusInsufficientStorage
	case code == rpc.NotFound:
		return err.Error(), http.StatusNotFound
	case code == rpc.Invalid:
		return err.Error(), http.StatusBadRequest
	}
	slog.Warn("cannot answer a browser", "error", err)
	return "the servers cannot do that just now: try again, and tell an administrator if it lasts", http.StatusServiceUnavailable
}

// fail does nothing if there is no error. me is nil for a stranger.
func fail(w http.ResponseWriter, r *http.Request, me *person, err error) {
	if err == nil {
		return
	} else if r.Context().Err() != nil {
		panic(http.ErrAbortHandler) // Silence would be sent as a success.
	}
	text, status := explain(err)
	switch {
	case r.Method == http.MethodPut:
		refuseUpload(w, r, status, text, err)
	case wantsPage(r):
		page := view{"Title": http.StatusText(status), "Me": me, "Text": text, "Braked": isBraked(err)}
		if _, isQuestion := errors.AsType[save.Question](err); isQuestion {
			page["Asked"] = r.PostForm
		}
		render(w, status, "error", page)
	default:
		http.Error(w, sentence(text), status)
	}
}

// wantsPage tells a browser that is going somewhere from a program or a player.
func wantsPage(r *http.Request) bool { return strings.Contains(r.Header.Get("Accept"), "text/html") }

func sentence(clause string) string {
	if clause != "" && 'a' <= clause[0] && clause[0] <= 'z' {
		clause = strings.ToUpper(clause[:1]) + clause[1:]
	}
	return strings.TrimSuffix(clause, ".") + "."
}

// author is wire.Author, but spares people the name of a browser.
func author(user, device string) string {
	if user != "" && access.IsLogin(device) {
		return user + " on the web"
	}
	return wire.Author(user, device)
}

// doubtOf does the same for doubt.Of.
func doubtOf(r *wire.Revision) string {
	user, device := r.Doubt.GetReplacedUser(), r.Doubt.GetReplaced()
	return strings.Replace(doubt.Of(r), wire.Author(user, device), author(user, device), 1)
}
