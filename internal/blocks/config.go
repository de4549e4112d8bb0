package blocks

import (
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"vouch/internal/clock"
	"vouch/internal/rpc"
)

// Config describes one block server.
type Config struct {
	Name       string
	Dir        string // May be empty, old or rotten at any start.
	Seeds      []string
	Dialer     rpc.Dialer
	Clock      clock.Clock  // time.Now if nil. Safety never rests on it.
	Logger     *slog.Logger // slog.Default() if nil.
	Registerer prometheus.Registerer

	// ScrubRate is how many bytes a second the scrub may read. Zero means 32 MiB.
	ScrubRate int64
	// Grace is how long a block may wait for its commit before collection takes
	// it, which costs its uploader a resend. Zero means one hour.
	Grace time.Duration
	// ReplaceAfter is how long a server may be unreachable before its blocks are
	// copied to others. Zero means one minute.
	ReplaceAfter time.Duration
}
