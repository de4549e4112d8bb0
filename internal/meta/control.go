package meta

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"vouch/internal/identity"
	"vouch/internal/meta/control"
	"vouch/internal/meta/formats"
	"vouch/internal/meta/history"
	"vouch/internal/meta/kv"
	"vouch/internal/meta/replica"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

const maxNoteBytes, largeCommandBytes = 4096, 4096

// controlGroup is the control group's machine. It outlives the host's
// reopening of it, since it keeps nothing from before that but a signal for watchers.
type controlGroup struct {
	server  *Server
	reign   reign
	census  control.Census
	founded atomic.Bool
	checked atomic.Pointer[wire.Recovery] // What the state is known to have taken in.
	// large commands go one at a time, since gateways' leases wait for all that is in the log to be applied.
	large *semaphore.Weighted

	mu      sync.Mutex
	changed chan struct{}
}

func (s *Server) openControl(r kv.Reader) (replica.Machine, error) {
	m, err := control.Map(r)
	s.learn(m)
	s.control.reign.renew()
	s.control.census.Forget()
	return &s.control, err
}

func (g *controlGroup) Apply(tx kv.Tx, index uint64, encoded []byte) (any, error) {
	var command wire.ControlCommand
	if err := command.UnmarshalVT(encoded); err != nil {
		return nil, err
	}
	history.Note(tx, command.Reign, index)
	return control.Apply(tx, &command)
}

func (g *controlGroup) Applied(results []any) {
	for _, result := range results {
		g.server.learn(result.(*control.Result).Map)
	}
	g.wake()
}

func (g *controlGroup) Leading(bool) {
	g.reign.renew()
	g.census.Forget()
	g.wake()
}

func (g *controlGroup) Close() {}

func (g *controlGroup) wake() {
	g.mu.Lock()
	defer g.mu.Unlock()
	close(g.changed)
	g.changed = make(chan struct{})
}

func (g *controlGroup) nextChange() <-chan struct{} {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.changed
}

func (s *Server) registerControlCalls(mux *rpc.Mux) {
	wire.MetaWatch.Handle(mux, s.watch)
	wire.MetaChange.Handle(mux, s.change)
	wire.MetaTryChange.Handle(mux, s.tryChange)
	s.registerTrustCalls(mux)
	s.registerHeldCalls(mux)
	s.registerWipeCalls(mux)
	s.registerPeopleCalls(mux)
	s.registerSiteCalls(mux)
	s.registerDecisionCalls(mux)
	wire.MetaAccess.Handle(mux, s.access)
	wire.MetaAccesses.Handle(mux, s.accesses)
	wire.MetaReimpose.Handle(mux, s.reimpose)
	wire.MetaListDevices.Handle(mux, controlRead(s, func(r kv.Reader, request *wire.ListRequest) (*wire.DeviceList, error) {
		return control.Devices(r, request, s.now())
	}))
	wire.MetaListFolders.Handle(mux, controlRead(s, control.Folders))
	wire.MetaListMembers.Handle(mux, controlRead(s, control.Members))
	wire.MetaListIncidents.Handle(mux, controlRead(s, control.Incidents))
	wire.MetaListAudit.Handle(mux, controlRead(s, control.Audit))
	wire.MetaOverview.Handle(mux, s.overview)
	wire.MetaSightings.Handle(mux, func(ctx context.Context, conn *rpc.Conn, report *wire.Sightings) (*wire.Empty, error) {
		_, err := s.decide(ctx, conn, &wire.ControlCommand{Sightings: report})
		return &wire.Empty{}, err
	})
	wire.MetaIncidents.Handle(mux, s.recordIncidents)
	wire.MetaNote.Handle(mux, func(ctx context.Context, conn *rpc.Conn, note *wire.AuditNote) (*wire.Empty, error) {
		if size := len(note.Action) + max(0, len(note.Id)-wire.IDSize); size > maxNoteBytes {
			return nil, rpc.Errorf(rpc.Invalid, "a note of %d bytes is over the limit of %d", size, maxNoteBytes)
		}
		_, err := s.decide(ctx, conn, &wire.ControlCommand{Note: note})
		return &wire.Empty{}, err
	})
}

func (s *Server) recordIncidents(ctx context.Context, conn *rpc.Conn, report *wire.IncidentReport) (*wire.Empty, error) {
	var damage []*wire.Incident
	for _, incident := range report.Incidents {
		if incident.LostNs == 0 {
			damage = append(damage, incident)
		} else if err := s.hearOfRollback(ctx, conn, &wire.Rollback{Device: incident.Device, LostNs: incident.LostNs}); err != nil {
			return nil, err
		}
	}
	for part := range slices.Chunk(damage, wire.MaxCommitOps) {
		if _, err := s.decide(ctx, conn, &wire.ControlCommand{Incidents: &wire.IncidentReport{Incidents: part}}); err != nil {
			return nil, err
		}
	}
	return &wire.Empty{}, nil
}

// hearOfRollback costs one command, however many devices tell of the same one.
func (s *Server) hearOfRollback(ctx context.Context, conn *rpc.Conn, told *wire.Rollback) error {
	isNew, err := readControl(ctx, s, func(r kv.Reader) (bool, error) { return control.IsNewRollback(r, told) })
	if err != nil || !isNew {
		return err
	}
	s.cfg.Logger.Warn("a device says that the servers have lost what they acknowledged", "device", told.Device)
	if s.controlFormat() >= formats.Upkeep {
		_, err = s.decide(ctx, conn, &wire.ControlCommand{Rollback: told})
	}
	return err
}

func (s *Server) overview(ctx context.Context, _ *rpc.Conn, _ *wire.Empty) (*wire.Overview, error) {
	overview, err := readControl(ctx, s, func(r kv.Reader) (*wire.Overview, error) { return control.Overview(r, s.now()) })
	if err == nil {
		overview.Alarms.Stored = s.controlFormat() >= formats.Alarms
		if s.controlFormat() < formats.HeldFiles {
			overview.Alarms.Holding = nil
		}
	}
	return overview, err
}

// prepare comes before each use of the control group.
func (s *Server) prepare(ctx context.Context) error {
	if err := s.found(ctx); err != nil {
		return err
	}
	return s.markRecovery(ctx)
}

// found puts the founding map into the control group, ahead of its first use.
func (s *Server) found(ctx context.Context) error {
	if s.control.founded.Load() {
		return nil
	}
	m, err := confirmedView(ctx, s, wire.ControlGroup, control.Map)
	if err == nil && m == nil {
		if s.cfg.Founding == nil {
			return errors.New("the control group is empty, and this server did not found the cluster")
		}
		command := &wire.ControlCommand{Format: s.controlFormat(), TimeNs: s.now().UnixNano(), Actor: s.cfg.Name, Found: s.cfg.Founding}
		if s.cfg.Founding.Trust != nil { // No older build can be among its founders.
			command.Format = max(command.Format, formats.Trust)
		}
		_, err = propose[control.Result](ctx, s, wire.ControlGroup, command)
	}
	s.control.founded.Store(err == nil)
	return err
}

// controlFormat is commandFormat for the control group.
func (s *Server) controlFormat() uint32 {
	stored, _ := view(s, wire.ControlGroup, control.StoredFormat) // If that fails, so will the command.
	return max(stored, s.host.CommonFormat(wire.ControlGroup))
}

// checkFormat refuses a change that the command's format would apply wrongly.
func (s *Server) checkFormat(ctx context.Context, command *wire.ControlCommand) error {
	switch {
	case command.Format < formats.Returns && command.Change.GetKeep() == wire.Change_RETURNING:
		return rpc.Errorf(rpc.Invalid, "no device can log in again until every metadata server is upgraded and running")
	case command.Format >= formats.Inheritance:
		return nil
	case command.MassChanges != nil, command.Sightings != nil, len(command.Change.GetClearDevices())+len(command.Change.GetFreezeDevices())+len(command.Change.GetThawDevices()) > 0:
		return rpc.Errorf(rpc.Invalid, "that needs every metadata server upgraded and running")
	case len(command.Change.GetAddDevices()) == 0:
		return nil
	}
	name, err := readControl(ctx, s, func(r kv.Reader) (string, error) { return control.NeedsFormat2(r, command.Change) })
	if name != "" {
		return rpc.Errorf(rpc.Invalid, "the name %s cannot be used again until every metadata server is upgraded and running", name)
	}
	return err
}

func controlRead[Request, Reply any](s *Server, read func(kv.Reader, Request) (Reply, error)) func(context.Context, *rpc.Conn, Request) (Reply, error) {
	return func(ctx context.Context, _ *rpc.Conn, request Request) (none Reply, _ error) {
		if err := s.prepare(ctx); err != nil {
			return none, err
		}
		return viewInTurn(ctx, s, wire.ControlGroup, func(r kv.Reader) (Reply, error) { return read(r, request) })
	}
}

func readControl[Reply any](ctx context.Context, s *Server, read func(kv.Reader) (Reply, error)) (none Reply, _ error) {
	if err := s.prepare(ctx); err != nil {
		return none, err
	}
	return confirmedView(ctx, s, wire.ControlGroup, read)
}

// decide commits a command in the caller's name. A refusal is an error.
func (s *Server) decide(ctx context.Context, caller *rpc.Conn, command *wire.ControlCommand) (*control.Result, error) {
	if caller.Peer().Role == identity.Admin || command.Trust != nil {
		command.Caller = wire.SubjectOf(caller.Peer())
	}
	return s.decideAs(ctx, caller.Peer().Name, command)
}

func (s *Server) decideAs(ctx context.Context, actor string, command *wire.ControlCommand) (*control.Result, error) {
	if err := s.prepare(ctx); err != nil {
		return nil, err
	}
	if command.Caller != nil {
		if err := s.checkWitnessed(command); err != nil {
			return nil, err
		}
	}
	command.Format, command.TimeNs, command.Actor = s.controlFormat(), s.now().UnixNano(), actor
	command.Reign = s.reignOf(wire.ControlGroup, command.Format)
	if err := s.checkFormat(ctx, command); err != nil {
		return nil, err
	}
	if command.SizeVT() >= largeCommandBytes {
		if err := s.control.large.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		defer s.control.large.Release(1)
	}
	result, err := propose[control.Result](ctx, s, wire.ControlGroup, command)
	if err != nil {
		return nil, err
	}
	return result, result.Refusal
}

func (s *Server) watch(ctx context.Context, conn *rpc.Conn, request *wire.WatchRequest) (*wire.WatchReply, error) {
	changes := func(r kv.Reader) (*wire.WatchReply, error) { return control.Changes(r, request) }
	wait, cancel := context.WithTimeout(ctx, wire.WatchWait)
	defer cancel()
	for !request.AtOnce && wait.Err() == nil && s.host.Leader(wire.ControlGroup) == s.cfg.Name {
		changed := s.control.nextChange()
		reply, err := view(s, wire.ControlGroup, changes)
		if err != nil || reply.Version == 0 || reply.Map != nil || reply.Version != request.AfterVersion && request.AfterVersion != math.MaxUint64 {
			break
		}
		select {
		case <-changed:
		case <-wait.Done():
		}
	}
	reply, err := readControl(ctx, s, changes)
	if m := cmp.Or(reply.GetMap(), s.peers.Map()); err == nil && conn.Peer().Role == identity.Gateway && m.GetVersion() != request.SignedVersion {
		reply.Gateways = s.signGateways(m)
	}
	return reply, err
}

func (s *Server) tryChange(ctx context.Context, conn *rpc.Conn, change *wire.Change) (*wire.Empty, error) {
	command := &wire.ControlCommand{Format: s.controlFormat(), TimeNs: s.now().UnixNano(), Actor: conn.Peer().Name, Change: change}
	return readControl(ctx, s, func(r kv.Reader) (*wire.Empty, error) { return &wire.Empty{}, control.Try(r, command) })
}

func (s *Server) change(ctx context.Context, conn *rpc.Conn, change *wire.Change) (*wire.ChangeReply, error) {
	if err := change.Check(); err != nil {
		return nil, rpc.Errorf(rpc.Invalid, "%v", err)
	}
	if err := s.checkRemovals(ctx, change.RemoveServers); err != nil {
		return nil, err
	}
	result, err := s.decide(ctx, conn, &wire.ControlCommand{Change: change})
	if err != nil {
		return nil, err
	}
	s.cfg.Logger.Info("cluster changed", "by", conn.Peer().Name, "items", change.Items())
	return result.Reply, nil
}
