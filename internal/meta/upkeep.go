package meta

import (
	"context"
	"time"

	"vouch/internal/meta/control"
	"vouch/internal/wire"
)

const replicateInterval = time.Second

// replicate mends a cluster that grew under an earlier release.
func (s *Server) replicate(ctx context.Context) {
	if s.host.Leader(wire.ControlGroup) != s.cfg.Name || !control.LacksReplicas(s.peers.Map()) || s.controlFormat() < control.UpkeepFormat {
		return
	}
	if _, err := s.decideAs(ctx, s.cfg.Name, &wire.ControlCommand{Replicate: true}); err != nil && ctx.Err() == nil {
		s.cfg.Logger.Warn("adding replicas is put off", "error", err)
	}
}

// markRecovery tells the control group of a recovery, which only its terms show.
func (s *Server) markRecovery(ctx context.Context) error {
	era := s.host.Era(wire.ControlGroup)
	if era <= s.control.era.Load() {
		return nil
	}
	marked, err := confirmedView(ctx, s, wire.ControlGroup, control.Era)
	if err == nil && marked < era {
		command := &wire.ControlCommand{Format: s.controlFormat(), TimeNs: s.now().UnixNano(), Actor: s.cfg.Name}
		if command.Format < control.UpkeepFormat {
			return nil
		}
		s.peers.Learn(s.host.Map())
		command.Recovery = &wire.Recovery{Era: era, Map: s.peers.Map()}
		_, err = propose[control.Result](ctx, s, wire.ControlGroup, command)
	}
	if err == nil {
		s.control.era.Store(era)
	}
	return err
}
