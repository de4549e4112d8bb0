// Package meta is the metadata server. It runs the control group and the
// shards on a replica host, and answers the calls that metaclient makes.
package meta

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"vouch/internal/disk"
	"vouch/internal/machine"
	"vouch/internal/meta/formats"
	"vouch/internal/meta/kv"
	"vouch/internal/meta/metaclient"
	"vouch/internal/meta/replica"
	"vouch/internal/meta/signing"
	"vouch/internal/meta/tunnel"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// Server is one metadata server.
type Server struct {
	cfg       Config
	host      *replica.Host
	peers     *metaclient.Client // Also holds the newest map that this server knows.
	keys      *signing.Keys
	metrics   *metrics
	control   controlGroup
	changes   changeLogs
	rewinds   rewinds
	rounds    rounds
	mapFile   mapFile
	witnesses witnesses
	readers   *semaphore.Weighted
	// outgoing holds the replies and events of a round, so that each gateway gets one packet.
	outgoing rpc.Gatherer
	// mapConfirmed is closed once a quorum has vouched for the map.
	mapConfirmed chan struct{}
	clock        checkedClock

	mu     sync.Mutex
	shards map[uint32]*shardMachine
}

// Open prepares a server. Nothing is served until Run.
func Open(cfg Config) (*Server, error) {
	if cfg.Clock == nil {
		cfg.Clock = time.Now
	}
	cfg.Logger = cmp.Or(cfg.Logger, slog.Default())
	s := &Server{cfg: cfg, metrics: newMetrics(cfg.Registerer), shards: map[uint32]*shardMachine{}, mapConfirmed: make(chan struct{})}
	s.keys = signing.Open(cfg.SettingsDir, cfg.Dialer.Credentials, cfg.Authority)
	s.control.server, s.control.changed, s.control.large = s, make(chan struct{}), semaphore.NewWeighted(1)
	s.readers = semaphore.NewWeighted(int64(runtime.GOMAXPROCS(0)))
	s.mapFile.write = disk.WritePrivateFile
	s.rounds.submit, s.rounds.overdue = s.submit, s.outgoing.Flush
	var err error
	s.host, err = replica.Open(replica.Config{
		Name: cfg.Name, Dir: cfg.Dir, SettingsDir: cfg.SettingsDir, FS: cfg.FS, Founding: cfg.Founding, Restore: cfg.Restore, Dialer: cfg.Dialer,
		Format: formats.Shard, ControlFormat: formats.Control, OpenMachine: s.changes.record(s.openMachine), Idle: s.outgoing.Flush,
		Logger: cfg.Logger, Registerer: cfg.Registerer,
	})
	if err != nil {
		return nil, err
	}
	s.peers = metaclient.New(metaclient.Config{Seeds: cfg.Seeds, Dialer: cfg.Dialer})
	s.peers.Learn(cfg.Founding)
	if cfg.SettingsDir != "" {
		saved := s.savedMap()
		s.mapFile.saved = saved.GetVersion()
		s.learn(saved)
	}
	return s, nil
}

// Register adds the server's calls to mux.
func (s *Server) Register(mux *rpc.Mux) {
	s.host.Register(mux)
	wire.MetaLocate.Handle(mux, s.locate)
	wire.MetaReport.Handle(mux, s.status)
	wire.MetaActivity.Handle(mux, s.activity)
	wire.MetaExport.Handle(mux, s.export)
	wire.MetaClock.Handle(mux, func(context.Context, *rpc.Conn, *wire.Empty) (*wire.ClockReply, error) {
		return &wire.ClockReply{TimeNs: s.cfg.Clock().UnixNano()}, nil
	})
	tunnel.Offer(mux, s.cfg.Dialer, s.peers.Map)
	s.registerShardCalls(mux)
	s.registerLockCalls(mux)
	s.registerUsageCalls(mux)
	s.registerDeedCalls(mux)
	s.registerControlCalls(mux)
}

// Run serves until ctx ends, then closes everything.
func (s *Server) Run(ctx context.Context) error {
	defer s.mapFile.writers.Wait()
	defer s.peers.Close()
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return s.host.Run(ctx) })
	tasks.Go(func() error { return s.followMap(ctx) })
	tasks.Go(func() error { return every(ctx, choreInterval, s.doChores) })
	tasks.Go(func() error { return every(ctx, countInterval, s.countActivity) })
	tasks.Go(func() error { return every(ctx, countInterval, s.recallActivity) })
	tasks.Go(func() error { return every(ctx, alarmInterval, s.storeMassChanges) })
	tasks.Go(func() error { return every(ctx, mendedInterval, s.forgetMended) })
	tasks.Go(func() error { return every(ctx, keyInterval, s.followKey) })
	tasks.Go(func() error { return every(ctx, clockInterval, s.checkClock) })
	tasks.Go(func() error { return every(ctx, recountInterval, s.countEarlierFormats()) })
	tasks.Go(func() error { return every(ctx, uploadsInterval, s.forgetOldUploads) })
	tasks.Go(func() error { return every(ctx, endInterval, s.lapseAccess()) })
	tasks.Go(func() error { return every(ctx, replicateInterval, s.replicate) })
	tasks.Go(func() error { return every(ctx, replicateInterval, s.findSCIMMaker) })
	tasks.Go(func() error { return every(ctx, shareMapInterval, s.shareMap) })
	return tasks.Wait()
}

// Ready returns nil once the server has caught up, and otherwise says why not.
func (s *Server) Ready() error { return s.host.Ready() }

func every(ctx context.Context, interval time.Duration, work func(context.Context)) error {
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			work(ctx)
		case <-ctx.Done():
			return nil
		}
	}
}

// followMap is how a server outside the control group learns where it belongs.
func (s *Server) followMap(ctx context.Context) error {
	for first := true; ctx.Err() == nil; first = false {
		request := &wire.WatchRequest{AfterVersion: math.MaxUint64, MapVersion: s.peers.Map().GetVersion(), AtOnce: first}
		if _, err := s.peers.Watch(ctx, request); err != nil && ctx.Err() == nil {
			return err
		}
		if s.learn(s.peers.Map()); first {
			close(s.mapConfirmed)
		}
	}
	return nil
}

func (s *Server) learn(m *wire.ClusterMap) {
	if m != nil {
		s.saveMap(m) // Before the keys that it lists are acted on.
		s.peers.Learn(m)
		s.host.SetMap(m)
	}
}

func (s *Server) openMachine(group uint32, state kv.Reader) (replica.Machine, error) {
	if group == wire.ControlGroup {
		return s.openControl(state)
	}
	return s.openShard(group, state)
}

func (s *Server) locate(_ context.Context, _ *rpc.Conn, request *wire.LocateRequest) (*wire.LocateReply, error) {
	reply := &wire.LocateReply{}
	if m := s.peers.Map(); m.GetVersion() > request.MapVersion {
		reply.Map = m
	}
	group := s.groupStatus(request.Group)
	reply.Leader, reply.Term = group.Leader, group.Term
	if group.Leader == "" && (group.Problem != "" || len(group.Voters) != 0) {
		reply.Problem = s.cfg.Name + ": " + cmp.Or(group.Problem, "no leader: a majority of the group's servers must be up and in touch")
	}
	return reply, nil
}

// groupStatus is empty for a group that is not hosted here.
func (s *Server) groupStatus(group uint32) replica.GroupStatus {
	for _, status := range s.host.Status() {
		if status.Group == group {
			return status
		}
	}
	return replica.GroupStatus{}
}

func (s *Server) status(context.Context, *rpc.Conn, *wire.Empty) (*wire.MetaStatus, error) {
	status := &wire.MetaStatus{Server: s.cfg.Name, TimeNs: s.cfg.Clock().UnixNano(), Machine: machine.Boot()}
	if err := s.Ready(); err != nil {
		status.Problem = err.Error()
	}
	for _, g := range s.host.Status() {
		status.Groups = append(status.Groups, &wire.GroupStatus{
			Group: g.Group, Leader: g.Leader, Voters: g.Voters, Learners: g.Learners,
			Term: g.Term, Commit: g.Commit, Applied: g.Applied, Problem: g.Problem,
		})
	}
	return status, nil
}

// redirect turns the host's refusal into one that tells a client where to go.
func redirect(err error) error {
	if refusal, ok := errors.AsType[*replica.UnavailableError](err); ok && refusal.Leader != "" {
		return &rpc.Error{Code: rpc.NotLeader, Message: err.Error(), Leader: refusal.Leader}
	}
	return err
}

// propose commits a command and returns what its machine made of it.
func propose[Result any](ctx context.Context, s *Server, group uint32, command interface{ MarshalVT() ([]byte, error) }) (*Result, error) {
	encoded, err := command.MarshalVT()
	if err != nil {
		return nil, err
	}
	result, err := s.host.Propose(ctx, group, encoded)
	if err != nil {
		return nil, redirect(err)
	}
	return result.(*Result), nil
}

// view reads this replica's state, which may be behind.
func view[Reply any](s *Server, group uint32, read func(kv.Reader) (Reply, error)) (reply Reply, err error) {
	err = s.host.View(group, func(r kv.Reader) error {
		reply, err = read(r)
		return err
	})
	return reply, redirect(err)
}

// confirmedView reads state that shows everything acknowledged before the call.
func confirmedView[Reply any](ctx context.Context, s *Server, group uint32, read func(kv.Reader) (Reply, error)) (reply Reply, err error) {
	if err := s.host.Barrier(ctx, group); err != nil {
		return reply, redirect(err)
	}
	return view(s, group, read)
}

// longRead is when a read gives up its turn and goes on without one, so that short ones never wait long for it.
const longRead = 50 * time.Millisecond

// viewInTurn is confirmedView for reads that come in crowds, as when a leader changes or devices return.
// Only one for each processor is let run, or Raft, commits and leases would queue behind them all at every step.
func viewInTurn[Reply any](ctx context.Context, s *Server, group uint32, read func(kv.Reader) (Reply, error)) (reply Reply, err error) {
	if err := s.host.Barrier(ctx, group); err != nil {
		return reply, redirect(err)
	}
	if err := s.readers.Acquire(ctx, 1); err != nil {
		return reply, err
	}
	release := sync.OnceFunc(func() { s.readers.Release(1) })
	defer release()
	defer time.AfterFunc(longRead, release).Stop()
	return view(s, group, func(r kv.Reader) (Reply, error) { return read(kv.Until(ctx, r)) })
}
