// Package pagekit is what the console and the web app share: the head of a page, the base styles, formatting, and a session's cookie.
package pagekit

import (
	"bytes"
	"embed"
	"html/template"
	"io/fs"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"github.com/dustin/go-humanize"

	"vouch/internal/cli/cliutil"
	"vouch/internal/rpc"
)

//go:embed parts kit
var assets embed.FS

var formats = template.FuncMap{
	"name":  func(name []byte) string { return cliutil.Text(string(name)) },
	"text":  cliutil.Text,
	"raw":   func(b []byte) string { return string(b) },
	"date":  func(ns int64) string { return time.Unix(0, ns).UTC().Format(time.DateTime) },
	"ago":   func(ns int64) string { return humanize.Time(time.Unix(0, ns)) },
	"size":  humanize.IBytes,
	"count": func(n uint64) string { return humanize.Comma(int64(n)) },
}

// Route serves the files that the template "head" names.
func Route(site *http.ServeMux) { site.Handle("GET /kit/", http.FileServerFS(assets)) }

// Renderer returns a function that answers with one of the templates in a site's pages/*.html, which
// define "assets" for their own styles and scripts. They are parsed at first use, since every command links them.
func Renderer(site fs.FS, funcs template.FuncMap) func(w http.ResponseWriter, status int, name string, data any) {
	pages := sync.OnceValue(func() *template.Template {
		parts := template.Must(template.New("").Funcs(formats).Funcs(funcs).ParseFS(assets, "parts/*.html"))
		return template.Must(parts.ParseFS(site, "pages/*.html"))
	})
	return func(w http.ResponseWriter, status int, name string, data any) {
		var body bytes.Buffer
		if err := pages().ExecuteTemplate(&body, name, data); err != nil {
			slog.Error("cannot render a page", "page", name, "error", err)
			http.Error(w, "the page could not be rendered", http.StatusInternalServerError)
			return
		}
		w.Header().Set("Content-Type", "text/html; charset=utf-8")
		w.Header().Set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'; form-action 'self'")
		w.Header().Set("Cache-Control", "no-store")
		w.WriteHeader(status)
		_, _ = body.WriteTo(w) // A browser that has left needs no answer.
	}
}

// Status is HTTP's word for an error of the cluster's.
func Status(err error) int {
	switch rpc.CodeOf(err) {
	case rpc.NotFound:
		return http.StatusNotFound
	case rpc.Exists:
		return http.StatusConflict
	case rpc.Invalid:
		return http.StatusBadRequest
	}
	return http.StatusServiceUnavailable
}
