package meta

import (
	"context"

	"vouch/internal/meta/control"
	"vouch/internal/meta/formats"
	"vouch/internal/meta/kv"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

func (s *Server) registerDecisionCalls(mux *rpc.Mux) {
	wire.MetaDecisions.Handle(mux, controlRead(s, control.Decisions))
	wire.MetaKeeping.Handle(mux, s.keeping)
	wire.MetaRestrict.Handle(mux, s.restrict)
	wire.MetaOrder.Handle(mux, func(ctx context.Context, conn *rpc.Conn, order *wire.Order) (*wire.Empty, error) {
		if len(order.Id) != wire.IDSize || order.Folder == nil || order.End == nil {
			return nil, rpc.Errorf(rpc.Invalid, "an order needs an id, a folder and a position")
		}
		return &wire.Empty{}, s.decideIfLogged(ctx, conn, &wire.ControlCommand{Order: order})
	})
}

// decideIfLogged does nothing until every replica keeps the log.
func (s *Server) decideIfLogged(ctx context.Context, conn *rpc.Conn, command *wire.ControlCommand) (err error) {
	if s.controlFormat() >= formats.Decisions {
		_, err = s.decide(ctx, conn, command)
	}
	return err
}

// keeping only answers, unless it is told something.
func (s *Server) keeping(ctx context.Context, conn *rpc.Conn, told *wire.Keeping) (*wire.Keeping, error) {
	if len(told.Directories) > 0 || told.Cleared {
		if err := s.decideIfLogged(ctx, conn, &wire.ControlCommand{Kept: told}); err != nil {
			return nil, err
		}
	}
	return readControl(ctx, s, func(r kv.Reader) (*wire.Keeping, error) { return control.Keeping(r, s.now()) })
}

// restrict makes again those restrictions that the cluster has lost, and returns them.
func (s *Server) restrict(ctx context.Context, conn *rpc.Conn, kept *wire.Restrictions) (*wire.Restrictions, error) {
	lost, err := readControl(ctx, s, func(r kv.Reader) (*wire.Restrictions, error) { return control.Forgotten(r, kept, kept.Keeper) })
	if err == nil && (len(lost.All) > 0 || lost.LostNs != 0) {
		if s.controlFormat() < formats.Restrictions {
			return nil, rpc.Errorf(rpc.Unavailable, "lost restrictions need every metadata server upgraded and running")
		}
		_, err = s.decide(ctx, conn, &wire.ControlCommand{Reimpose: lost})
	}
	return lost, err
}
