// Package web is the cluster's front for people's browsers and for the identity provider. It is a client
// of the cluster, off the commit path, and keeps no state, so any number may run behind one name.
//
// Each feature is a package that takes a prefix here. The console is not among them: this site faces the Internet, and that need not.
package web

import (
	"context"
	"fmt"
	"net/http"

	"vouch/internal/cluster"
	"vouch/internal/quiet"
	"vouch/internal/signin"
	"vouch/internal/signin/login"
	"vouch/internal/signin/scim"
)

// Routes returns the whole site.
func Routes(admin *cluster.Admin) http.Handler {
	gate, signing, site := signin.NewGate(admin), http.NewServeMux(), http.NewServeMux()
	signing.Handle("GET "+signin.CallbackPath, gate)
	login.Serve(signing, admin, gate)
	site.Handle("/signin/", brief(signing, 64<<10))
	site.Handle(scim.Path+"/", brief(scim.New(admin, gate), scim.LargestRequest))
	site.HandleFunc("GET /{$}", func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintln(w, "This is Vouch. To enrol your computer, run `vouch login` with this address.")
	})
	return site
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
