// Package web is the cluster's front for people's browsers and for the identity provider. It is a client
// of the cluster, off the commit path, and keeps no state, so any number may run behind one name.
//
// Each feature is a package that takes a prefix here. The console is not among them: this site faces the Internet, and that need not.
package web

import (
	"context"
	"log/slog"
	"net/http"
	"time"

	"vouch/internal/clock"
	"vouch/internal/cluster"
	"vouch/internal/quiet"
	"vouch/internal/rpc"
	"vouch/internal/signin"
	"vouch/internal/signin/login"
	"vouch/internal/signin/scim"
	"vouch/internal/web/app"
	"vouch/internal/wire"
)

// Routes returns the whole site, which serves until ctx ends.
func Routes(ctx context.Context, admin *cluster.Admin) http.Handler {
	gate, signing, site := signin.NewGate(admin), http.NewServeMux(), http.NewServeMux()
	signing.Handle("GET "+signin.CallbackPath, gate)
	login.Serve(signing, admin, gate)
	site.Handle("/signin/", brief(signing, 64<<10))
	site.Handle(scim.Path+"/", brief(scim.New(admin, gate), scim.LargestRequest))
	pages := app.New(ctx, admin, gate)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if _, pattern := site.Handler(r); pattern != "" {
			site.ServeHTTP(w, r)
		} else {
			pages.ServeHTTP(w, r)
		}
	})
}

// Announce tells the cluster where the front is. It goes on trying through an outage or an upgrade.
func Announce(ctx context.Context, admin *cluster.Admin, address *wire.WebAddress) {
	for pause := 100 * time.Millisecond; ; pause = min(2*pause, 5*time.Second) {
		err := admin.Meta.ChangeWeb(ctx, &wire.WebChange{Address: address})
		if err == nil || rpc.CodeOf(err) == rpc.Denied || !clock.Sleep(ctx, pause) {
			return
		} else if pause > time.Second {
			slog.Warn("the cluster has yet to learn this front's address", "error", err)
		}
	}
}

// brief is for requests that move no files, and whose answers are no pages.
func brief(next http.Handler, largest int64) http.Handler {
	return http.MaxBytesHandler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		ctx, cancel := context.WithTimeout(r.Context(), 2*quiet.Limit)
		defer cancel()
		w.Header().Set("Cache-Control", "no-store")
		w.Header().Set("Referrer-Policy", "no-referrer")
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Content-Security-Policy", "default-src 'none'; frame-ancestors 'none'")
		next.ServeHTTP(w, r.WithContext(ctx))
	}), largest)
}
