package blocks

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"vouch/internal/wire"
)

type metrics struct {
	storedBytes, reads, readBytes, probed, scrubbedBytes prometheus.Counter
	copied, handedOver, collected, wanted, recalled      prometheus.Counter
	storeSeconds                                         prometheus.Histogram
}

func newMetrics(registerer prometheus.Registerer, figures func() (*wire.BlockStatusReply, uint64)) *metrics {
	const prefix = "vouch_blocks_"
	factory := promauto.With(registerer)
	counter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: prefix + name, Help: help})
	}
	if registerer != nil {
		registerer.MustRegister(prometheus.CollectorFunc(func(out chan<- prometheus.Metric) {
			status, rotFound := figures()
			send := func(name, help string, kind prometheus.ValueType, value uint64) {
				out <- prometheus.MustNewConstMetric(prometheus.NewDesc(prefix+name, help, nil, nil), kind, float64(value))
			}
			send("copies", "Blocks that this server holds.", prometheus.GaugeValue, status.GetCopies())
			send("live_bytes", "Bytes of packs that are in use.", prometheus.GaugeValue, status.GetLiveBytes())
			send("pack_bytes", "Bytes of packs, in use or not.", prometheus.GaugeValue, status.GetStoredBytes())
			send("free_bytes", "Room on the data disk.", prometheus.GaugeValue, status.GetFreeBytes())
			send("missing_copies", "This server's share of the copies yet to be made, estimated.", prometheus.GaugeValue, status.GetMissingCopies())
			send("lost", "This server's share of the blocks with no good copy, estimated.", prometheus.GaugeValue, status.GetLostBlocks())
			send("rotten_total", "Copies found damaged.", prometheus.CounterValue, rotFound)
		}))
	}
	return &metrics{
		storedBytes:   counter("stored_bytes_total", "Bytes received from gateways."),
		reads:         counter("reads_total", "Blocks served."),
		readBytes:     counter("read_bytes_total", "Bytes served."),
		probed:        counter("probed_total", "Blocks that others asked about."),
		scrubbedBytes: counter("scrubbed_bytes_total", "Bytes that the scrub has checked."),
		copied:        counter("repaired_total", "Copies that this server's repair had made."),
		handedOver:    counter("handed_over_total", "Copies dropped because they belong elsewhere."),
		collected:     counter("collected_total", "Copies deleted as garbage."),
		wanted:        counter("wanted_total", "Requests to devices for a block that no server could supply."),
		recalled:      counter("recalled_total", "Blocks read back from the vault."),
		storeSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: prefix + "store_seconds", Help: "Time to check a batch and make it durable.",
			Buckets: prometheus.ExponentialBuckets(0.00025, 2, 16),
		}),
	}
}
