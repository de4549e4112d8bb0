package blocks

import (
	"cmp"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"vouch/internal/clock"
	"vouch/internal/collect"
	"vouch/internal/disk"
	"vouch/internal/rpc"
)

// Config describes one block server.
type Config struct {
	Name       string
	Dir        string  // May be empty, old or rotten at any start.
	FS         disk.FS // Dir, if nil.
	IndexFS    vfs.FS  // The real disk if nil.
	Seeds      []string
	VaultKey   string // The file, which need not exist.
	Dialer     rpc.Dialer
	Clock      clock.Clock  // time.Now if nil. Safety never rests on it.
	Logger     *slog.Logger // slog.Default() if nil.
	Registerer prometheus.Registerer

	// ScrubRate is how many bytes a second the scrub may read. Zero means 32 MiB.
	ScrubRate int64
	// ScrubPause is the rest between two rounds of the scrub. Zero means five minutes.
	ScrubPause time.Duration
	// RepairRate is how many bytes a second repair may fetch. Zero means 64 MiB.
	RepairRate int64
	// CollectEvery is the time between two collections. Zero means five minutes.
	CollectEvery time.Duration
	// Grace is how long a block may wait for its commit before collection takes
	// it, which costs its uploader a resend. Zero means one hour.
	Grace time.Duration
	// ReplaceAfter is how long a server may be unreachable before its blocks are
	// copied to others. Zero means one minute.
	ReplaceAfter time.Duration
}

func (cfg Config) withDefaults() Config {
	if cfg.Clock == nil {
		cfg.Clock = time.Now
	}
	cfg.IndexFS = cmp.Or(cfg.IndexFS, vfs.Default)
	cfg.Logger = cmp.Or(cfg.Logger, slog.Default())
	cfg.ScrubRate = cmp.Or(cfg.ScrubRate, 32<<20)
	cfg.RepairRate = cmp.Or(cfg.RepairRate, 64<<20)
	cfg.ScrubPause = cmp.Or(cfg.ScrubPause, 5*time.Minute)
	cfg.CollectEvery = cmp.Or(cfg.CollectEvery, 5*time.Minute)
	cfg.Grace = cmp.Or(cfg.Grace, collect.DefaultGrace)
	cfg.ReplaceAfter = cmp.Or(cfg.ReplaceAfter, time.Minute)
	return cfg
}
