package gateway

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	dto "github.com/prometheus/client_model/go"

	"vouch/internal/gateway/homes"
	"vouch/internal/rpc"
	"vouch/internal/weblink"
	"vouch/internal/wire"
)

var latencyBuckets = []float64{.001, .002, .005, .01, .02, .05, .1, .2, .5, 1, 2, 5, 10}

type metrics struct {
	ops, deliveries, fallbacks, unoffered, reconfirmations prometheus.Counter
	storedBytes, blockReads, supplied, greetings           prometheus.Counter
	servedBytes, refusals                                  *prometheus.CounterVec
	commitLatency, commitToPush                            prometheus.Histogram
	inlineSent, inlineShed, inlineBytes                    prometheus.Counter
	heldSeconds, wastedBytes                               *prometheus.CounterVec
	moves, sentAway, homesLeft                             *prometheus.CounterVec
	steps                                                  *prometheus.HistogramVec
}

func newMetrics(s *Server) *metrics {
	with := promauto.With(s.cfg.Registerer)
	opts := func(name, help string) prometheus.Opts {
		return prometheus.Opts{Name: "vouch_gateway_" + name, Help: help}
	}
	counter := func(name, help string) prometheus.Counter {
		return with.NewCounter(prometheus.CounterOpts(opts(name, help)))
	}
	counters := func(name, help, label string) *prometheus.CounterVec {
		return with.NewCounterVec(prometheus.CounterOpts(opts(name, help)), []string{label})
	}
	histogram := func(name, help string) prometheus.Histogram {
		return with.NewHistogram(prometheus.HistogramOpts{Name: "vouch_gateway_" + name, Help: help, Buckets: latencyBuckets})
	}
	gauge := func(name, help string, read func() int) {
		with.NewGaugeFunc(prometheus.GaugeOpts(opts(name, help)), func() float64 { return float64(read()) })
	}
	gauge("devices", "Connected devices.", func() int { return int(s.load.devices.Load()) })
	gauge("extra_connections", "Connections from devices whose main one is elsewhere.", func() int { return int(s.load.extras.Load()) })
	gauge("devices_behind", "Connected devices that have lacked a revision for over 10 s.", s.countBehind)
	gauge("commits_in_flight", "Commits not yet answered.", func() int { return int(s.load.commits.Load()) })
	gauge("commits_in_line", "Commits and fetches waiting for a turn.", func() int { return s.load.deliveries.State().Waiting + s.load.stores.State().Waiting })
	gauge("window_bytes", "How many may be on their way to devices.", s.load.deliveries.Size)
	gauge("full_shards", "Shards for which commits are waiting.", func() int { return s.load.deliveries.State().Shards })
	gauge("undelivered_bytes", "Updates and small blocks on their way to devices.", func() int { return s.load.deliveries.State().Held })
	with.NewGaugeFunc(prometheus.GaugeOpts(opts("lag_seconds", "How long work has been waiting because the gateway is past its capacity.")), func() float64 { return time.Duration(s.load.lag.Load()).Seconds() })
	gauge("stale_groups", "Metadata groups whose leader has gone silent.", func() int { _, stale := s.freshness(); return len(stale) })
	with.NewGaugeFunc(prometheus.GaugeOpts(opts("round_trip_seconds", "Of an empty question to the median shard. The planner gives a gateway less to do while this is unusually long.")), func() float64 { return s.lag().Seconds() })
	gauge("share_eighths", "How many eighths of its quiet folders the planner leaves this gateway.", func() int {
		s.mu.RLock()
		defer s.mu.RUnlock()
		return int(homes.Eighths(s.planning.Table(), s.address))
	})
	gauge("homes", "Gateways that serve as homes, as this one last heard.", func() int { return len(s.planning.Table().GetGateways()) })
	with.NewGaugeFunc(prometheus.GaugeOpts(opts("lease_age_seconds", "Since the control group last vouched for permissions. The lease ends at 4.5.")), func() float64 { return min(s.roster.confirmed.age(), time.Hour).Seconds() })
	m := &metrics{
		moves:           counters("moves_total", "Subscriptions that devices brought here, by why they left their last connection.", "reason"),
		sentAway:        counters("sent_away_total", "Orders to connections to leave this gateway.", "reason"),
		homesLeft:       counters("homes_left_total", "Gateways that this one, as the planner, stopped using as homes.", "reason"),
		ops:             counter("ops_total", "Ops in acknowledged commits."),
		deliveries:      counter("deliveries_total", "Revisions queued for devices, once for each device."),
		fallbacks:       counter("fallbacks_total", "Times that a subscriber was sent back to its cursor."),
		unoffered:       counter("unoffered_total", "Commits that were left unread, to be offered first."),
		reconfirmations: counter("reconfirmations_total", "Commits whose blocks a shard wanted confirmed again."),
		storedBytes:     counter("stored_bytes_total", "Bytes of blocks passed to the block servers, before copies."),
		greetings:       counter("greetings_total", "Main and extra connections accepted from devices."),
		blockReads:      counter("block_reads_total", "Blocks read from the block servers for devices."),
		supplied:        counter("supplied_blocks_total", "Lost blocks that a member supplied."),
		servedBytes:     counters("served_bytes_total", "Bytes of blocks that devices fetched.", "source"),
		refusals:        counters("refusals_total", "Requests refused with a time to retry.", "reason"),
		commitLatency:   histogram("commit_seconds", "From a commit's arrival to its acknowledgment."),
		inlineSent:      counter("riders_sent_total", "Updates with their content inline."),
		inlineShed:      counter("riders_shed_total", "Updates sent without some of their content, because the device or the gateway had no room."),
		inlineBytes:     counter("rider_bytes_total", "Bytes of content that went inline with updates."),
		wastedBytes:     counters("wasted_bytes_total", "Content that came for nothing: unoffered, refused for another reason, or read for a fetch that failed.", "work"),
		heldSeconds:     counters("held_seconds_total", "Time for which work had waited over 250 ms for its turn.", "work"),
		steps:           with.NewHistogramVec(prometheus.HistogramOpts{Name: "vouch_gateway_step_seconds", Help: "The steps of commits, deliveries and fetches.", Buckets: latencyBuckets}, []string{"step"}),
		commitToPush:    histogram("commit_to_push_seconds", "From the shard's time on a revision until it is queued for the last subscriber here. Includes clock error."),
	}
	m.refusals.WithLabelValues("commits") // Otherwise a gateway that has refused nothing reports no figure at all.
	m.heldSeconds.WithLabelValues("commits")
	return m
}

func (m *metrics) refused(reason string) { m.refusals.WithLabelValues(reason).Inc() }

func (m *metrics) wasted(work string, bytes int) {
	m.wastedBytes.WithLabelValues(work).Add(float64(bytes))
}

func (m *metrics) committed(ops int, took time.Duration) {
	m.ops.Add(float64(ops))
	m.commitLatency.Observe(took.Seconds())
}

func (m *metrics) delivered(revisions int, age time.Duration) {
	m.deliveries.Add(float64(revisions))
	m.commitToPush.Observe(max(0, age.Seconds()))
}

func (m *metrics) waited(step string, took time.Duration) {
	m.steps.WithLabelValues(step).Observe(took.Seconds())
}

func (m *metrics) inlined(whole, shed, bytes int) {
	m.inlineSent.Add(float64(whole))
	m.inlineShed.Add(float64(shed))
	m.inlineBytes.Add(float64(bytes))
}

func (m *metrics) echoed(bytes int, took time.Duration) {
	step := "delivery_small"
	if bytes > wire.MaxInlineBlockBytes+echoBytes {
		step = "delivery_large"
	}
	m.waited(step, took)
}

func (m *metrics) served(block *wire.Block, source string) {
	m.servedBytes.WithLabelValues(source).Add(float64(len(block.Data)))
}

func read(metric prometheus.Metric) *dto.Metric {
	var value dto.Metric
	_ = metric.Write(&value) // Counters and histograms cannot fail.
	return &value
}

func histogramOf(metric prometheus.Histogram) (h *wire.Histogram, total uint64) {
	value := read(metric).GetHistogram()
	h = &wire.Histogram{UpperBoundsS: latencyBuckets}
	for _, bucket := range value.GetBucket() {
		h.Counts, total = append(h.Counts, bucket.GetCumulativeCount()-total), bucket.GetCumulativeCount()
	}
	h.Counts = append(h.Counts, value.GetSampleCount()-total)
	return h, value.GetSampleCount()
}

func (s *Server) stats(_ context.Context, _ *rpc.Conn, request *wire.GatewayStatsRequest) (*wire.GatewayStats, error) {
	stats := &wire.GatewayStats{Deliveries: uint64(read(s.metrics.deliveries).GetCounter().GetValue())}
	_, stats.StaleShards = s.freshness()
	stats.Unreached = s.blocks.LongUnreached()
	stats.OverQuotaFolders = s.overQuota()
	stats.Peak = s.planning.Peak.Read(s.cfg.Limits.greeted(true))
	stats.CommitLatency, stats.Commits = histogramOf(s.metrics.commitLatency)
	stats.Timed = s.stopwatch.Order(request.TimeOneIn)
	slices.Sort(request.Devices)
	for c, is := range s.conditions() {
		describe := func() *wire.ConnectedDevice {
			return &wire.ConnectedDevice{
				Device: c.device.peer.Name, Build: c.hello.Load().GetBuild(), BehindMs: is.behind.Milliseconds(), LackingFiles: is.lacking,
			}
		}
		if hello := c.hello.Load(); hello.Extra || hello.GetBuild() == weblink.BrowserBuild {
			if is.behind == 0 && hello.Extra { // Its main gateway speaks for the device.
				continue
			}
		} else if stats.ConnectedDevices++; is.known {
			stats.LagKnownDevices++
		}
		if hello := c.hello.Load(); hello.TellsHeld && !hello.Extra {
			stats.HeldKnownDevices++
		}
		if is.behind > 0 {
			stats.BehindDevices, stats.Behind = stats.BehindDevices+1, append(stats.Behind, describe())
		}
		if _, asked := slices.BinarySearch(request.Devices, c.device.peer.Name); asked {
			stats.Asked = append(stats.Asked, describe())
		}
	}
	stats.Sighted = s.sightings.of(request.Devices)
	slices.SortFunc(stats.Behind, func(a, b *wire.ConnectedDevice) int { return cmp.Compare(b.BehindMs, a.BehindMs) })
	stats.Behind = stats.Behind[:min(len(stats.Behind), int(request.Limit))]
	return stats, nil
}
