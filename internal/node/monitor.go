package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/pprof"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"vouch/internal/quiet/quiethttp"
)

// monitor serves health, readiness, metrics and profiles until ctx ends. Profiles and the
// private metrics go only to this server's own user and to root. Others get the public ones instead.
func monitor(ctx context.Context, listener net.Listener, ready func() error, metrics, private, public *prometheus.Registry) error {
	metrics.MustRegister(
		collectors.NewGoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "vouch_ready", Help: "1 once the server has caught up and is serving."}, func() float64 {
			if ready() != nil {
				return 0
			}
			return 1
		}),
	)
	mux := http.NewServeMux()
	mux.HandleFunc("GET /metrics", func(w http.ResponseWriter, r *http.Request) {
		shown := prometheus.Gatherers{metrics, public}
		if some, _ := private.Gather(); len(some) > 0 && fromOwner(r) { // Asking is dear on a gateway, which has none.
			shown[1] = private
		}
		promhttp.HandlerFor(shown, promhttp.HandlerOpts{}).ServeHTTP(w, r)
	})
	mux.HandleFunc("GET /debug/pprof/", ownerOnly(pprof.Index))
	mux.HandleFunc("GET /debug/pprof/profile", ownerOnly(pprof.Profile))
	mux.HandleFunc("GET /health", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "running") })
	mux.HandleFunc("GET /ready", func(w http.ResponseWriter, _ *http.Request) {
		if err := ready(); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ready")
	})
	return quiethttp.Serve(ctx, listener, mux)
}

// CheckReady asks a server's /ready address, and returns its reason if it is not.
func CheckReady(ctx context.Context, url string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		reason, _ := io.ReadAll(response.Body) // Even part of a reason helps.
		return errors.New(strings.TrimSpace(string(reason)))
	}
	return nil
}

// AwaitReady polls a server's /ready address until it answers 200 or ctx ends.
func AwaitReady(ctx context.Context, url string) error {
	var reason error
	for {
		err := CheckReady(ctx, url)
		if err == nil {
			return nil
		}
		if ctx.Err() != nil {
			return fmt.Errorf("%s is not ready: %w", url, errors.Join(context.Cause(ctx), reason))
		}
		reason = err
		time.Sleep(20 * time.Millisecond)
	}
}
