package app

import (
	"bytes"
	"embed"
	"encoding/hex"
	"html/template"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"github.com/dustin/go-humanize"

	"vouch/internal/cli/cliutil"
	"vouch/internal/web/save"
	"vouch/internal/wire"
)

//go:embed pages static
var assets embed.FS

// view is a page's data: the template names what it needs.
type view map[string]any

// pages are parsed at first use, since every command links them.
var pages = sync.OnceValue(func() *template.Template {
	return template.Must(template.New("").Funcs(template.FuncMap{
		"text":     cliutil.Text,
		"name":     func(name []byte) string { return cliutil.Text(string(name)) },
		"raw":      func(b []byte) string { return string(b) },
		"hex":      hex.EncodeToString,
		"bytes":    humanize.Bytes,
		"doubt":    doubtOf,
		"sentence": sentence,
		"author":   author,
		"moment":   func(r *wire.Revision) save.Moment { return save.MomentOf(r.Cursor()) },
		"iso":      func(ns int64) string { return time.Unix(0, ns).UTC().Format(time.RFC3339) },
		"date":     func(ns int64) string { return time.Unix(0, ns).UTC().Format(time.DateTime) },
		"ago":      func(ns int64) string { return humanize.Time(time.Unix(0, ns)) },
	}).ParseFS(assets, "pages/*.html"))
})

func render(w http.ResponseWriter, status int, name string, v view) {
	var body bytes.Buffer
	if err := pages().ExecuteTemplate(&body, name, v); err != nil {
		slog.Error("cannot render a page", "page", name, "error", err)
		http.Error(w, "the page could not be rendered", http.StatusInternalServerError)
		return
	}
	w.Header().Set("Content-Type", "text/html; charset=utf-8")
	w.Header().Set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'; form-action 'self'")
	w.Header().Set("X-Content-Type-Options", "nosniff")
	w.Header().Set("Cache-Control", "no-store")
	w.WriteHeader(status)
	_, _ = body.WriteTo(w) // A browser that has left needs no answer.
}
