package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"vouch/internal/meta/kv"
	"vouch/internal/meta/replica/consensus"
	"vouch/internal/meta/replica/store"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

const (
	defaultLogBytes = 256 << 20
	// After a failure the store is reopened, ever less eagerly if it fails
	// again soon: each return costs the other servers an election.
	firstRetry, lastRetry = 50 * time.Millisecond, 3 * time.Second
)

// Host runs this server's replicas. Its methods are safe for concurrent use.
type Host struct {
	cfg     Config
	disk    *store.Disk
	metrics metrics
	layout  atomic.Pointer[layout]
	run     atomic.Pointer[run]
	loading atomic.Pointer[loading]
	outage  atomic.Pointer[string] // Why there is no run.
	formats sync.Map               // The formats that each peer last spoke with.
	started bool                   // It has had a store.
	// memories are those of the last run's replicas, by group. They change only between runs.
	memories  map[uint32]*wire.RaftReport
	led       atomic.Bool // Every group here had a leader at the last tick, so peers have all that was set aside.
	closes    atomic.Bool // As in the last override of the control group.
	expecting atomic.Bool // A Submit is coming.
	replaced  sync.Mutex  // Guards the databases that were set aside.
}

// Open takes the data directory, which Run releases. Nothing is served, and no
// Machine opened, until Run.
func Open(cfg Config) (*Host, error) {
	cfg.FS = cmp.Or(cfg.FS, vfs.Default)
	cfg.Logger = cmp.Or(cfg.Logger, slog.Default())
	cfg.LogBytes = cmp.Or(cfg.LogBytes, defaultLogBytes)
	if cfg.Idle == nil {
		cfg.Idle = func() {}
	}
	disk, err := store.Lock(cfg.FS, cfg.Dir)
	if err != nil {
		return nil, err
	}
	h := &Host{cfg: cfg, disk: disk, metrics: newMetrics(cfg.Registerer)}
	h.outage.Store(new("the metadata store is opening"))
	h.layout.Store(&layout{})
	h.SetMap(cfg.Founding)
	return h, nil
}

// Register serves the calls that hosts make to each other.
func (h *Host) Register(mux *rpc.Mux) {
	wire.RaftMessages.Handle(mux, func(conn *rpc.Conn, batch *wire.RaftBatch) {
		says := formats{batch.Format, batch.ControlFormat}
		if said, _ := h.formats.Load(conn.Peer().Name); said != says {
			h.formats.Store(conn.Peer().Name, says)
		}
		h.SetMap(batch.Map)
		if r := h.run.Load(); r != nil {
			r.act(func() { r.linkTo(conn.Peer().Name).receive(conn, batch) })
		}
	})
	wire.OfferRaftSnapshot.Handle(mux, func(ctx context.Context, conn *rpc.Conn, header *wire.RaftSnapshotHeader) (*wire.Empty, error) {
		g, err := h.group(header.Group)
		if err != nil {
			return nil, err
		}
		return &wire.Empty{}, g.receiveSnapshot(ctx, conn, header)
	})
	wire.MetaLoad.Handle(mux, h.load)
	wire.OverrideRestartGate.Handle(mux, func(_ context.Context, _ *rpc.Conn, request *wire.RaftOverride) (*wire.RaftOverrideReply, error) {
		if len(request.Groups) == 0 { // It would let the shards take queued work before devices know of the loss.
			return nil, rpc.Errorf(rpc.Invalid, "this vouch is too old to recover these servers: upgrade it, and run the command again")
		}
		groups, err := h.override(request)
		return &wire.RaftOverrideReply{Groups: groups}, err
	})
}

// Run serves until ctx is cancelled, then closes everything. It outlasts a full
// or failing disk, and rebuilds a damaged store from its peers.
func (h *Host) Run(ctx context.Context) error {
	defer h.disk.Close()
	for pause := firstRetry; ; pause = min(2*pause, lastRetry) {
		began := time.Now()
		err := h.runOnce(ctx)
		if errors.Is(err, store.ErrUnreadable) && ctx.Err() == nil {
			h.outage.Store(new("the metadata store failed, and is being read again: " + err.Error()))
			err = errors.Join(err, h.disk.Reread(ctx))
		}
		if ctx.Err() != nil {
			return nil
		} else if errors.Is(err, store.ErrForeign) {
			return err
		}
		err = h.mend(err)
		h.cfg.Logger.Error("the metadata store failed", "error", err)
		h.outage.Store(new("the metadata store failed: " + err.Error()))
		if time.Since(began) > lastRetry {
			pause = firstRetry
		}
		select {
		case <-time.After(pause):
		case <-ctx.Done():
			return nil
		}
	}
}

// layout is a cluster map, digested.
type layout struct {
	*wire.ClusterMap
	placements map[uint32]consensus.Placement
	addresses  map[string]string // Removed servers too: they may still be members.
}

// SetMap tells the host the servers' addresses and where each group belongs.
// Leaders move replicas until each group is on its Group.Servers, and share
// leadership evenly among those that are not draining. Hosts pass the newest
// map on to each other. A map no newer than the last is ignored. It never
// blocks, so a Machine may call it.
func (h *Host) SetMap(m *wire.ClusterMap) {
	for old := h.layout.Load(); m != nil && (old.ClusterMap == nil || m.Version > old.Version); old = h.layout.Load() {
		next := &layout{m.CloneVT(), nil, map[string]string{}}
		next.placements = consensus.Place(next.ClusterMap)
		for name, address := range old.addresses {
			next.addresses[name] = address
		}
		for _, server := range m.Servers {
			next.addresses[server.Name] = server.Address
		}
		h.layout.CompareAndSwap(old, next)
	}
}

// Map returns the newest map that the host has been given, or nil. Do not modify it.
func (h *Host) Map() *wire.ClusterMap { return h.layout.Load().ClusterMap }

func (h *Host) group(id uint32) (*group, error) {
	r := h.run.Load()
	if r == nil {
		return nil, h.unavailable(id, "", *h.outage.Load())
	}
	if g := r.lookUp(id); g != nil {
		return g, nil
	}
	return nil, h.unavailable(id, "", notHosted)
}

const notHosted = "is not hosted here"

func (h *Host) unavailable(group uint32, leader, why string) error {
	return &UnavailableError{group, leader, fmt.Sprintf("group %d on %s: %s", group, h.cfg.Name, why)}
}

// View calls read with a consistent view of the group's applied state. It works
// on followers too, where it may be behind, but never before the replica has
// caught up after a start. Keep it short; it may not call the Host.
func (h *Host) View(group uint32, read func(kv.Reader) error) error {
	g, err := h.group(group)
	if err != nil {
		return err
	}
	return g.view(read)
}

// Leader returns the group's leader as far as this server knows, or "".
func (h *Host) Leader(group uint32) string {
	g, err := h.group(group)
	if err != nil {
		return ""
	}
	return g.status.Load().Leader
}

// formats are the newest that one server applies.
type formats struct{ shards, control uint32 }

func (f formats) of(group uint32) uint32 {
	if group == wire.ControlGroup {
		return f.control
	}
	return f.shards
}

// CommonFormat returns the newest format that every member of a group is known
// to apply. It is at least 1.
func (h *Host) CommonFormat(group uint32) uint32 {
	g, err := h.group(group)
	if err != nil {
		return 1
	}
	common, status := formats{h.cfg.Format, h.cfg.ControlFormat}.of(group), g.status.Load()
	for _, name := range slices.Concat(status.Voters, status.Learners) {
		if name != h.cfg.Name {
			said, _ := h.formats.Load(name)
			theirs, _ := said.(formats)
			common = min(common, theirs.of(group))
		}
	}
	return max(common, 1)
}

// unproven lists the servers that are not known to apply every format that this one does. Any other would fail its whole store.
func (h *Host) unproven(group uint32, servers []string) (names []string) {
	own := formats{h.cfg.Format, h.cfg.ControlFormat}.of(group)
	for _, name := range servers {
		said, _ := h.formats.Load(name)
		if theirs, spoke := said.(formats); name != h.cfg.Name && (!spoke || theirs.of(group) < own) {
			names = append(names, name)
		}
	}
	return names
}

// Group describes one group, and is empty if that is not hosted here.
func (h *Host) Group(id uint32) GroupStatus {
	if g, err := h.group(id); err == nil {
		return *g.status.Load()
	}
	return GroupStatus{}
}

// Halt stops this server's replica of a group that has lost commits, until an Override.
func (h *Host) Halt(group uint32, loss consensus.Loss) {
	if g, err := h.group(group); err == nil {
		g.run.act(func() {
			g.replica.Halt(loss)
			g.touch()
		})
	}
}

// Witness tells a replica that is not serving of an entry that its group once committed.
func (h *Host) Witness(group uint32, seen *wire.HistoryMark) {
	if g, err := h.group(group); err == nil && seen != nil && seen.Restore == h.Map().GetRestore().GetNumber() {
		g.run.act(func() {
			g.replica.Witness(&wire.RaftWitnessed{Term: seen.Term, Index: seen.Index})
			g.touch()
		})
	}
}

// Closes reports whether the control group's recovery was asked to keep devices out.
func (h *Host) Closes() bool { return h.closes.Load() }

// Era returns how far recoveries have taken a group, as consensus.Era counts.
func (h *Host) Era(group uint32) uint64 { return consensus.Era(h.Group(group).Term) }

// Status describes the hosted groups, by id.
func (h *Host) Status() []GroupStatus {
	var all []GroupStatus
	if r := h.run.Load(); r != nil {
		for _, g := range *r.groups.Load() {
			if status := g.status.Load(); status.Problem != notHosted {
				all = append(all, *status)
			}
		}
	}
	return all
}

// Ready returns nil once every group that belongs here has caught up with a
// leader, and otherwise says why not.
func (h *Host) Ready() error {
	r := h.run.Load()
	if r == nil {
		return errors.New(*h.outage.Load())
	}
	if r.placedBy.Load() != h.layout.Load() || h.layout.Load().ClusterMap == nil {
		return errors.New("still learning the cluster map")
	}
	if h.Map().Server(h.cfg.Name).GetAwaited() {
		return errors.New("has no groups until the control group's leader has reached it at its address")
	}
	if r.stuck.Load() {
		return errors.New("the disk has not finished a write or a read for several seconds")
	}
	for _, g := range *r.groups.Load() {
		if problem := g.status.Load().Problem; problem != "" && problem != notHosted {
			return fmt.Errorf("group %d %s", g.id, problem)
		}
	}
	return nil
}

// Override makes every group that the restart gate has stopped here go on with
// the remaining servers, and lists them. Acknowledged commits that only
// the others held are lost.
func (h *Host) Override(remaining ...string) (groups []uint32, err error) {
	return h.override(&wire.RaftOverride{Servers: remaining})
}

func (h *Host) override(request *wire.RaftOverride) (groups []uint32, err error) {
	h.replaced.Lock()
	defer h.replaced.Unlock()
	if slices.Contains(request.Groups, wire.ControlGroup) {
		h.closes.Store(request.Closes)
	}
	r := h.run.Load()
	if r == nil || !r.act(func() {
		for _, g := range *r.groups.Load() {
			if (request.Groups == nil || slices.Contains(request.Groups, g.id)) && g.replica.Override(request.Servers, time.Now()) {
				groups = append(groups, g.id)
			}
		}
	}) {
		return nil, errors.New(*h.outage.Load())
	}
	h.cfg.Logger.Warn("an administrator overrode the restart gate", "groups", groups, "remaining", request.Servers)
	if len(groups) > 0 { // What goes on now may lack what those have.
		if err := h.disk.KeepReplaced(); err != nil {
			h.cfg.Logger.Warn("cannot keep the metadata store that was replaced", "error", err)
		}
	}
	return groups, nil
}
