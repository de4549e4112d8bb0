// Package replica hosts many Raft groups over one Pebble database.
//
// Each group's state is a private, ordered key space that a Machine changes by
// applying commands. Snapshots are streamed copies of that key space, so a
// Machine never sees one: it is simply opened again on the new state.
package replica

import (
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"vouch/internal/meta/kv"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// Config describes one host.
type Config struct {
	Name string // This server's name in the cluster map.
	Dir  string // May be empty, old or rotten at any start.
	FS   vfs.FS // The real disk if nil.
	// Founding is the map that the cluster began with. It is nil on a server
	// added later, which hosts nothing until SetMap assigns it a group.
	Founding *wire.ClusterMap
	// Restore is the number of the restore that began the cluster, if one did, on a server added later.
	Restore uint64
	// SettingsDir outlives Dir. A marker there tells a wiped disk from a first
	// start, so that a majority of wiped disks stops a group instead of emptying it.
	SettingsDir string
	Dialer      rpc.Dialer
	// LogBytes is how much of each group's log is kept for a member that is
	// behind, which otherwise needs a snapshot. Zero means 256 MiB.
	LogBytes uint64
	// Format is the newest format of commands that this server's shards can apply,
	// and ControlFormat the same for the control group.
	Format, ControlFormat uint32
	// OpenMachine is called for each hosted group at start, and again whenever
	// its state is replaced by a snapshot or after damage. The state is valid
	// only during the call, and is empty in a new group.
	OpenMachine func(group uint32, state kv.Reader) (Machine, error)
	// Idle, if set, is called after each spell of applying, so that machines can send what they have gathered.
	Idle       func()
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Machine is one group's deterministic logic. Its methods are called one at a
// time and must not wait on the Host. Different groups run in parallel.
type Machine interface {
	// Apply runs a committed command on every replica. The result goes to the
	// proposer and to Applied. A refusal is a result: an error means that the
	// state is unreadable, and the host reopens it, or rebuilds it if damaged.
	// The command is never modified, so the result may alias it.
	Apply(tx kv.Tx, index uint64, command []byte) (result any, err error)
	// Applied gets a run of results, in log order, once View shows their
	// writes and before Propose or Barrier returns for them.
	Applied(results []any)
	// Leading(true) says that this server leads and has applied everything
	// committed by earlier leaders. Leading(false) follows when it stops.
	Leading(leading bool)
	// Close ends the machine, after Leading(false) if it led.
	Close()
}

// UnavailableError says that this server cannot answer for a group just now.
// A command that fails with it may still commit, so retries must be idempotent.
type UnavailableError struct {
	Group  uint32
	Leader string // The server to ask instead, if one is known.
	Reason string
}

func (e *UnavailableError) Error() string { return e.Reason }

// GroupStatus is one hosted group, as this server sees it.
type GroupStatus struct {
	Group           uint32
	Leader          string // Empty if unknown.
	Voters          []string
	Learners        []string
	Term            uint64
	Commit, Applied uint64
	Problem         string // Why this replica is not serving; empty if it is.
}
