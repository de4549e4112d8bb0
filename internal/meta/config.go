package meta

import (
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"vouch/internal/clock"
	"vouch/internal/identity"
	"vouch/internal/meta/lapse"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// Config describes one metadata server.
type Config struct {
	Name string
	Dir  string // May be empty, old or rotten at any start.
	FS   vfs.FS // The real disk if nil.
	// SettingsDir outlives Dir. A marker there tells a wiped disk from a first start.
	SettingsDir string
	// Founding is the map that the cluster began with, as control.Found makes
	// it. It is nil on a server added later, which learns the map from Seeds.
	Founding *wire.ClusterMap
	// Restore is the number of the restore that began the cluster, if one did, on a server added later.
	Restore    uint64
	Seeds      []string
	Authority  *identity.Authority // The signing key in SettingsDir. If nil or replaced, peers supply it.
	Dialer     rpc.Dialer
	Clock      clock.Clock  // time.Now if nil.
	LockLapse  lapse.Limits // lapse.Default if zero.
	Logger     *slog.Logger // slog.Default() if nil.
	Registerer prometheus.Registerer
}
