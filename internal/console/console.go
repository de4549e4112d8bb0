// Package console serves the administrator's web pages. It is a client of the
// cluster like any admin command, so it is off the commit path.
package console

import (
	"context"
	"crypto/rand"
	"embed"
	"html/template"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/expirable"

	"vouch/internal/access"
	"vouch/internal/cluster"
	"vouch/internal/health"
	"vouch/internal/pagekit"
	"vouch/internal/quiet/quiethttp"
)

//go:embed pages static
var assets embed.FS

const (
	pageSize    = 100
	pageTimeout = 15 * time.Second
	// outageTimeout replaces that while the control group is known not to answer.
	outageTimeout = 2 * time.Second
)

var render = pagekit.Renderer(assets, template.FuncMap{
	"seconds":  func(ms int64) time.Duration { return (time.Duration(ms) * time.Millisecond).Round(time.Second) },
	"before":   justBefore,
	"moment":   moment,
	"saved":    savedAt,
	"standing": health.Standing,
	"held":     health.DescribeHeld,
	"who":      access.Who,
	"party":    access.ParseWho,
	"random":   rand.Text,
})

type console struct {
	admin    *cluster.Admin
	door     *door
	watch    *watcher
	previews *expirable.LRU[string, *preview]
	revoking sync.Mutex
}

// Serve runs the console on listener until ctx ends.
func Serve(ctx context.Context, listener net.Listener, admin *cluster.Admin, password string) error {
	c := &console{
		admin: admin, door: newDoor(admin, password), watch: newWatcher(admin),
		previews: expirable.NewLRU[string, *preview](8, nil, time.Hour),
	}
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
	private.Handle("GET /rewind", page("rewind", c.previewRewind))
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
	pagekit.Route(public)
	c.door.route(public)
	public.Handle("/", c.door.guard(c.brieflyInOutage(private)))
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
			renderError(w, err)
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
			renderError(w, err)
		} else {
			http.Redirect(w, r, next, http.StatusSeeOther)
		}
	})
}

func renderError(w http.ResponseWriter, err error) {
	render(w, pagekit.Status(err), "error", health.Cause(err))
}
