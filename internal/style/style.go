// Package style is the look that the console and the web app share.
package style

import (
	"embed"
	"net/http"
)

//go:embed base.css
var files embed.FS

// Route serves it beside a site's own static files.
func Route(mux *http.ServeMux) {
	mux.HandleFunc("GET /static/base.css", func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Cache-Control", "max-age=300")
		http.ServeFileFS(w, r, files, "base.css")
	})
}
