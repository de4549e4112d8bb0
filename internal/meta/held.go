package meta

import (
	"context"

	"vouch/internal/meta/control"
	"vouch/internal/meta/formats"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

func (s *Server) registerHeldCalls(mux *rpc.Mux) {
	wire.MetaTellHeld.Handle(mux, s.tellHeld)
	wire.MetaHeld.Handle(mux, controlRead(s, control.Held))
	wire.MetaAccept.Handle(mux, func(ctx context.Context, conn *rpc.Conn, order *wire.AcceptOrder) (*wire.Empty, error) {
		return &wire.Empty{}, s.decideHeld(ctx, conn, &wire.ControlCommand{Accept: order})
	})
}

// tellHeld costs a command only if there is news, since every device tells when it connects.
func (s *Server) tellHeld(ctx context.Context, conn *rpc.Conn, told *wire.HeldFiles) (*wire.AcceptOrder, error) {
	if len(told.Files) > min(int(told.Count), wire.MaxHeldFiles) {
		return nil, rpc.Errorf(rpc.Invalid, "a list of held files has no more than it counts, and at most %d", wire.MaxHeldFiles)
	}
	stored, err := controlRead(s, control.Held)(ctx, conn, &wire.AccessRequest{Device: told.Device})
	if err != nil {
		return nil, err
	}
	told.Unshared = told.Unshared && s.controlFormat() >= formats.Web
	merged := control.MergeHeld(stored, told, s.now().UnixNano())
	if !merged.EqualVT(stored) {
		err = s.decideHeld(ctx, conn, &wire.ControlCommand{Held: told})
	}
	return control.Ordered(merged), err
}

func (s *Server) decideHeld(ctx context.Context, conn *rpc.Conn, command *wire.ControlCommand) error {
	return s.decideFrom(ctx, conn, formats.HeldFiles, "held files are not known", command)
}

// decideFrom refuses a command until the control group has a format.
func (s *Server) decideFrom(ctx context.Context, conn *rpc.Conn, needed uint32, refusal string, command *wire.ControlCommand) error {
	// Only the leader knows the format.
	format, err := readControl(ctx, s, control.StoredFormat)
	if err != nil {
		return err
	} else if max(format, s.controlFormat()) < needed {
		return rpc.Errorf(rpc.Invalid, "%s until every metadata server is upgraded and running", refusal)
	}
	_, err = s.decide(ctx, conn, command)
	return err
}
