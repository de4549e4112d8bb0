package setup

import (
	"crypto/rand"
	"io"
	"log/slog"
	"sync"
	"time"

	"vouch/internal/device/vfs"
	"vouch/internal/wire"
)

// WithDefaults fills in what is optional. Its Random may be read concurrently.
func (cfg Config) WithDefaults() Config {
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
	if cfg.Redoes == nil {
		cfg.Redoes = func(uint64, int64) bool { return false }
	}
	if cfg.Random == nil {
		cfg.Random = rand.Reader
	}
	cfg.Random = &lockedReader{source: cfg.Random}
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

type lockedReader struct {
	mu     sync.Mutex
	source io.Reader
}

func (r *lockedReader) Read(p []byte) (int, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.source.Read(p)
}
