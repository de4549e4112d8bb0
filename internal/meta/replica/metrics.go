package replica

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	leading                      prometheus.Gauge
	applied, snapshots, rebuilds prometheus.Counter
	syncSeconds                  prometheus.Histogram
}

func newMetrics(registerer prometheus.Registerer) metrics {
	with := promauto.With(registerer)
	counter := func(name, help string) prometheus.Counter {
		return with.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	return metrics{
		leading:   with.NewGauge(prometheus.GaugeOpts{Name: "vouch_raft_groups_led", Help: "Groups that this server leads."}),
		applied:   counter("vouch_raft_commands_applied_total", "Commands applied, in all groups."),
		snapshots: counter("vouch_raft_snapshots_installed_total", "Groups whose state was replaced by a leader's."),
		rebuilds:  counter("vouch_raft_rebuilds_total", "Times that the store was found damaged and rebuilt from peers."),
		syncSeconds: with.NewHistogram(prometheus.HistogramOpts{
			Name: "vouch_raft_sync_seconds", Help: "Time to make one batch of log writes durable.",
			Buckets: prometheus.ExponentialBuckets(0.000125, 2, 16),
		}),
	}
}
