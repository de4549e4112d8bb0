package files

import (
	"crypto/rand"
	"log/slog"
	"time"

	"vouch/internal/device/vfs"
	"vouch/internal/wire"
)

func (cfg Config) withDefaults() Config {
	if cfg.Processes == nil {
		cfg.Processes = vfs.Nobody
	}
	if cfg.Kernel == nil {
		cfg.Kernel = vfs.Nobody
	}
	if cfg.Observer == nil {
		cfg.Observer = nobody{}
	}
	if cfg.Clock == nil {
		cfg.Clock = time.Now
	}
	if cfg.Stopwatch == nil {
		cfg.Stopwatch = time.Now
	}
	if cfg.Contact == nil {
		cfg.Contact = func() int64 { return 0 }
	}
	if cfg.User == nil {
		cfg.User = func() string { return "" }
	}
	if cfg.Random == nil {
		cfg.Random = rand.Reader
	}
	if cfg.Logger == nil {
		cfg.Logger = slog.New(slog.DiscardHandler)
	}
	return cfg
}

// nobody stands in for an Observer.
type nobody struct{}

func (nobody) Learned(uint64, *wire.Revision) {}

func (nobody) Snapshotted(uint64, *wire.Cursor) {}

func (nobody) Shown(uint64, *wire.Revision) {}
