// Package console serves the administrator's web pages. It is a client of the
// cluster like any admin command, so it is off the commit path.
package console

import (
	"bytes"
	"context"
	"crypto/rand"
	"embed"
	"html/template"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/dustin/go-humanize"
	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/hashicorp/golang-lru/v2/expirable"

	"vouch/internal/access"
	"vouch/internal/cli/cliutil"
	"vouch/internal/cluster"
	"vouch/internal/health"
	"vouch/internal/quiet/quiethttp"
	"vouch/internal/rpc"
	"vouch/internal/style"
	"vouch/internal/wire"
)

//go:embed pages static
var assets embed.FS

const (
	pageSize    = 100
	pageTimeout = 15 * time.Second
	// outageTimeout replaces that while the control group is known not to answer.
	outageTimeout = 2 * time.Second
)

// pages are parsed at first use, since every command links them.
var pages = sync.OnceValue(func() *template.Template {
	return template.Must(template.New("").Funcs(template.FuncMap{
		"name":     func(name []byte) string { return cliutil.Text(string(name)) },
		"text":     cliutil.Text,
		"date":     func(ns int64) string { return time.Unix(0, ns).UTC().Format("2006-01-02 15:04:05") },
		"ago":      func(ns int64) string { return humanize.Time(time.Unix(0, ns)) },
		"size":     humanize.IBytes,
		"count":    func(n uint64) string { return humanize.Comma(int64(n)) },
		"seconds":  func(ms int64) time.Duration { return (time.Duration(ms) * time.Millisecond).Round(time.Second) },
		"before":   justBefore,
		"moment":   moment,
		"saved":    savedAt,
		"standing": health.Standing,
		"held":     health.DescribeHeld,
		"who":      access.Who,
		"party":    access.ParseWho,
		"random":   rand.Text,
		"raw":      func(b []byte) string { return string(b) },
	}).ParseFS(assets, "pages/*.html"))
})

type console struct {
	admin    *cluster.Admin
	door     *door
	watch    *watcher
	previews map[wire.Visitor_Role]*expirable.LRU[string, *preview] // So that a viewer's cannot push out an administrator's.
	sent     *lru.Cache[string, struct{}]
	revoking sync.Mutex
}

// Serve runs the console on listener until ctx ends.
func Serve(ctx context.Context, listener net.Listener, admin *cluster.Admin, password string) error {
	c := &console{
		admin: admin, door: newDoor(admin, password), watch: newWatcher(admin),
		previews: map[wire.Visitor_Role]*expirable.LRU[string, *preview]{},
	}
	for _, role := range []wire.Visitor_Role{wire.Visitor_VIEWER, wire.Visitor_ADMINISTRATOR} {
		c.previews[role] = expirable.NewLRU[string, *preview](8, nil, time.Hour)
	}
	c.sent, _ = lru.New[string, struct{}](keptForms) // It only fails for a bad size.
	go c.watch.run(ctx)
	return quiethttp.Serve(ctx, listener, c.routes())
}

func (c *console) routes() http.Handler {
	private := http.NewServeMux()
	private.Handle("GET /{$}", page("overview", c.overview))
	private.Handle("GET /live", page("live", c.overview))
	private.Handle("GET /devices", page("devices", c.devices))
	private.Handle("GET /device", page("device", c.device))
	private.Handle("POST /revoke", action(c.revoke))
	private.Handle("POST /decide", action(c.decide))
	private.Handle("POST /freeze", action(c.freeze))
	private.Handle("POST /accept", action(c.accept))
	private.Handle("POST /clear", action(c.clear))
	private.Handle("GET /folders", page("folders", c.folders))
	private.Handle("GET /folder", page("folder", c.folder))
	private.Handle("GET /history", page("history", c.history))
	private.Handle("GET /rewind", action(c.previewRewind))
	private.Handle("GET /preview", page("rewind", c.previewPage))
	private.Handle("POST /rewind", action(c.rewind))
	private.Handle("GET /rewound", page("rewound", c.rewound))
	private.Handle("GET /sites", page("sites", c.sites))
	c.routePeople(private)
	private.Handle("GET /audit", page("audit", c.audit))
	private.Handle("GET /login", http.RedirectHandler("/", http.StatusSeeOther))
	private.HandleFunc("POST /logout", c.door.logout)

	public := http.NewServeMux()
	public.Handle("GET /static/", http.FileServerFS(assets))
	style.Route(public)
	c.door.route(public)
	public.Handle("/", c.door.guard(c.brieflyInOutage(c.admit(private))))
	return http.NewCrossOriginProtection().Handler(http.MaxBytesHandler(public, 64<<10))
}

// brieflyInOutage spares the person a long wait for a page that will fail. A change gets its full time.
func (c *console) brieflyInOutage(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if latest := c.watch.latest.Load(); r.Method == http.MethodGet && latest != nil && latest.FleetErr != nil {
			ctx, cancel := context.WithTimeout(r.Context(), outageTimeout)
			defer cancel()
			r = r.WithContext(ctx)
		}
		next.ServeHTTP(w, r)
	})
}

// page renders the named template with what load returns.
func page(name string, load func(context.Context, *http.Request) (any, error)) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		ctx, cancel := context.WithTimeout(r.Context(), pageTimeout)
		defer cancel()
		if data, err := load(ctx, r); err != nil {
			renderError(w, outcomeOf(r, err))
		} else {
			render(w, http.StatusOK, name, data)
		}
	})
}

// action sends the browser on to the address that act returns, so that a reload only reads.
func action(act func(context.Context, *http.Request) (next string, _ error)) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		ctx, cancel := context.WithTimeout(r.Context(), pageTimeout)
		defer cancel()
		if next, err := act(ctx, r); err != nil {
			renderError(w, outcomeOf(r, err))
		} else {
			http.Redirect(w, r, next, http.StatusSeeOther)
		}
	})
}

func renderError(w http.ResponseWriter, err error) {
	render(w, statusOf(err), "error", health.Cause(err))
}

func statusOf(err error) int {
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

func render(w http.ResponseWriter, status int, name string, data any) {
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
