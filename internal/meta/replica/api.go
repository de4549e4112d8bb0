// Package replica hosts many Raft groups over one Pebble database.
//
// Each group's state is a private, ordered key space that a Machine changes by
// applying commands. Snapshots are streamed copies of that key space, so a
// Machine never sees one: it is simply opened again on the new state.
package replica

import (
	"context"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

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
	// OpenMachine is called for each hosted group at start, and again whenever
	// its state is replaced by a snapshot or after damage. The state is valid
	// only during the call, and is empty in a new group.
	OpenMachine func(group uint32, state Reader) (Machine, error)
	Logger      *slog.Logger
	Registerer  prometheus.Registerer
}

// Machine is one group's deterministic logic. Its methods are called one at a
// time and must not wait on the Host. Different groups run in parallel.
type Machine interface {
	// Apply runs a committed command on every replica. The result goes to the
	// proposer and to Applied. A refusal is a result: an error means that the
	// stored state is unreadable, and the host rebuilds it from its peers.
	// The command is never modified, so the result may alias it.
	Apply(tx Tx, index uint64, command []byte) (result any, err error)
	// Applied gets a run of results, in log order, once View shows their
	// writes and before Propose or Barrier returns for them.
	Applied(results []any)
	// Leading(true) says that this server leads and has applied everything
	// committed by earlier leaders. Leading(false) follows when it stops.
	Leading(leading bool)
	// Close ends the machine, after Leading(false) if it led.
	Close()
}

// Reader reads one group's keys.
type Reader interface {
	// Get returns a copy of the key's value, or nil if the key is absent.
	Get(key []byte) ([]byte, error)
	// Scan visits keys in [lower, upper), ascending, until visit returns false.
	// A nil bound is open. The slices are valid only during the visit.
	Scan(lower, upper []byte, visit func(key, value []byte) bool) error
	// ScanBack is Scan, descending.
	ScanBack(lower, upper []byte, visit func(key, value []byte) bool) error
}

// Tx is a group's state during Apply. It reads its own writes, and copies the
// slices that it is given.
type Tx interface {
	Reader
	Set(key, value []byte)
	Delete(key []byte)
	DeleteRange(lower, upper []byte)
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

// Host runs this server's replicas. Its methods are safe for concurrent use.
type Host struct{}

// Open prepares a host. Nothing is served, and no Machine opened, until Run.
func Open(cfg Config) (*Host, error) { return &Host{}, nil }

// Run serves until ctx is cancelled, then closes everything.
func (h *Host) Run(ctx context.Context) error { return nil }

// SetMap tells the host the servers' addresses and where each group belongs.
// Leaders move replicas until each group is on its Group.Servers, and share
// leadership evenly among those that are not draining. A map no newer than the
// last is ignored. It never blocks, so a Machine may call it.
func (h *Host) SetMap(m *wire.ClusterMap) {}

// Propose commits a command and returns what Apply returned for it here. It
// fails with an *UnavailableError unless this server leads the group, or with
// the context's error. The caller must not modify the command afterwards.
func (h *Host) Propose(ctx context.Context, group uint32, command []byte) (any, error) {
	return nil, nil
}

// Barrier returns once a quorum has confirmed that this server leads the group
// and everything committed before the call is applied here, which makes a
// following View linearizable. Concurrent calls share one round of messages.
func (h *Host) Barrier(ctx context.Context, group uint32) error { return nil }

// View calls read with a consistent view of the group's applied state. It works
// on followers too, where it may be behind, but never before the replica has
// caught up after a start. Keep it short; it may not call the Host.
func (h *Host) View(group uint32, read func(Reader) error) error { return nil }

// Leader returns the group's leader as far as this server knows, or "".
func (h *Host) Leader(group uint32) string { return "" }

// Status describes the hosted groups, by id.
func (h *Host) Status() []GroupStatus { return nil }

// Ready returns nil once every group that belongs here has caught up with a
// leader, and otherwise says why not.
func (h *Host) Ready() error { return nil }
