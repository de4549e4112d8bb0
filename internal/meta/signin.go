package meta

import (
	"context"
	"crypto/rand"

	"vouch/internal/meta/control"
	"vouch/internal/meta/formats"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

func (s *Server) registerSignInCalls(mux *rpc.Mux) {
	wire.MetaSignIn.Handle(mux, s.signIn)
	wire.MetaVisitor.Handle(mux, controlRead(s, control.Visitor))
	wire.MetaUserOf.Handle(mux, controlRead(s, control.UserOf))
	wire.MetaRoster.Handle(mux, controlRead(s, control.Roster))
	wire.MetaChangeSignIn.Handle(mux, func(ctx context.Context, conn *rpc.Conn, change *wire.SignInChange) (*wire.Empty, error) {
		return s.decideAboutPeople(ctx, conn, &wire.ControlCommand{SignIn: change})
	})
}

// signIn derives the sealing key, which lets its holder enrol as anyone. So it is in no log or backup, and ends with the authority.
func (s *Server) signIn(ctx context.Context, conn *rpc.Conn, request *wire.Empty) (*wire.SignIn, error) {
	settings, err := controlRead(s, control.SignIn)(ctx, conn, request)
	if err != nil || settings.Provider == nil {
		return settings, err
	}
	key, err := s.keys.Current()
	if err != nil {
		return nil, err
	}
	settings.SealKey = key.Secret("sign-in seal", settings.SealKey)
	return settings, nil
}

// findSCIMMaker ties a token of an earlier format to its administrator, who may have been removed already.
func (s *Server) findSCIMMaker(ctx context.Context) {
	if s.host.Leader(wire.ControlGroup) != s.cfg.Name || s.controlFormat() < formats.Leavers {
		return
	}
	if maker, _ := view(s, wire.ControlGroup, control.SCIMMaker); maker != nil { // Any failure is tried again.
		change := &wire.SignInChange{Id: []byte(rand.Text()[:wire.IDSize]), ScimMaker: maker}
		_, _ = s.decideAs(ctx, s.cfg.Name, &wire.ControlCommand{SignIn: change})
	}
}
