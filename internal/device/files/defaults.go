package files

import (
	"crypto/rand"
	"log/slog"
	"time"

	"vouch/internal/wire"
)

func (cfg Config) withDefaults() Config {
	if cfg.Processes == nil {
		cfg.Processes = nobody{}
	}
	if cfg.Kernel == nil {
		cfg.Kernel = nobody{}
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

// nobody stands in for the optional parts of a Config.
type nobody struct{}

func (nobody) Describe(Process) (ProcessInfo, bool) { return ProcessInfo{Stamp: 1}, true }

func (nobody) Running() []Process { return nil }

func (nobody) Watch(Process) Watch { return Unwatched }

func (nobody) InvalidateName(Node, string) {}

func (nobody) InvalidateNode(Node) {}

func (nobody) InvalidateAttributes(Node) {}

func (nobody) DirectoryMoved(Node, Node, string) {}

func (nobody) DropPages(Node) {}

func (nobody) Expect([]Cached) func() { return func() {} }

func (nobody) Fence() func(uint64) bool { return func(uint64) bool { return true } }

func (nobody) Learned(uint64, *wire.Revision) {}

func (nobody) Snapshotted(uint64, *wire.Cursor) {}

func (nobody) Shown(uint64, *wire.Revision) {}
