package meta

import (
	"context"
	"time"

	"vouch/internal/identity"
	"vouch/internal/meta/control"
	"vouch/internal/meta/formats"
	"vouch/internal/meta/kv"
	"vouch/internal/wire"
)

const replicateInterval = time.Second

// replicate gives groups to the awaited servers that answer, and mends a cluster that grew under an earlier release.
func (s *Server) replicate(ctx context.Context) {
	if s.host.Leader(wire.ControlGroup) != s.cfg.Name || s.controlFormat() < formats.Upkeep {
		return
	}
	m := s.peers.Map()
	answered := s.answering(ctx, m)
	if len(answered) == 0 && !control.LacksReplicas(m) && !control.IsMisplaced(m, s.controlFormat()) {
		return
	}
	if _, err := s.decideAs(ctx, s.cfg.Name, &wire.ControlCommand{Replicate: true, Answered: answered}); err != nil && ctx.Err() == nil {
		s.cfg.Logger.Warn("adding replicas is put off", "error", err)
	}
}

// answering lists the awaited servers that run.
func (s *Server) answering(ctx context.Context, m *wire.ClusterMap) (names []string) {
	for _, server := range m.GetServers() {
		if server.Awaited && s.ping(ctx, server) == nil {
			names = append(names, server.Name)
		}
	}
	return names
}

func (s *Server) ping(ctx context.Context, server *wire.Server) error {
	ctx, cancel := context.WithTimeout(ctx, clockTimeout)
	defer cancel()
	if server.Role == string(identity.Block) {
		peer := s.cfg.Dialer.To(server.Name).Client(server.Address, identity.Block, nil)
		defer peer.Close()
		_, err := wire.BlockStatus.Do(ctx, peer, &wire.BlockStatusRequest{})
		return err
	}
	peer, err := s.peers.Server(server.Name)
	if err == nil {
		_, err = wire.MetaClock.Do(ctx, peer, &wire.Empty{})
	}
	return err
}

// markRecovery tells the control group that it has gone back, which only its terms and the maps that servers keep can show.
func (s *Server) markRecovery(ctx context.Context) error {
	seen := &wire.Recovery{Era: s.host.Era(wire.ControlGroup), Map: s.host.Map(), Closes: s.host.Closes()}
	if checked := s.control.checked.Load(); seen.Era == checked.GetEra() && seen.Map == checked.GetMap() {
		return nil
	}
	back, err := confirmedView(ctx, s, wire.ControlGroup, func(r kv.Reader) (bool, error) { return control.WentBack(r, seen) })
	if err == nil && back {
		command := &wire.ControlCommand{Format: s.controlFormat(), TimeNs: s.now().UnixNano(), Actor: s.cfg.Name, Recovery: seen}
		if command.Format < formats.Upkeep {
			return nil
		}
		s.cfg.Logger.Warn("the control group has gone back to an earlier state, and may have lost changes")
		_, err = propose[control.Result](ctx, s, wire.ControlGroup, command)
	}
	if err == nil {
		s.control.checked.Store(seen)
	}
	return err
}
