package meta

import (
	"context"
	"time"

	"vouch/internal/meta/control"
	"vouch/internal/meta/formats"
	"vouch/internal/meta/kv"
	"vouch/internal/meta/metaclient"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

const (
	endInterval = 250 * time.Millisecond
	// absenceInterval lets nodes show themselves to a new leader before any is forgotten, since the servers may be what was away.
	absenceInterval = 15 * time.Minute
)

func (s *Server) registerPeopleCalls(mux *rpc.Mux) {
	s.registerSignInCalls(mux)
	s.registerWebCalls(mux)
	s.registerPastCalls(mux)
	wire.MetaChangeAccess.Handle(mux, s.changeAccess)
	wire.MetaListParties.Handle(mux, controlRead(s, control.Parties))
	wire.MetaParty.Handle(mux, controlRead(s, control.Party))
	wire.MetaListTokens.Handle(mux, controlRead(s, control.FarmTokens))
	wire.MetaListDeleted.Handle(mux, controlRead(s, func(r kv.Reader, request *wire.ListRequest) (*wire.FolderList, error) {
		return control.DeletedFolders(r, request, s.commitTime())
	}))
}

func (s *Server) changeAccess(ctx context.Context, conn *rpc.Conn, change *wire.AccessChange) (*wire.Empty, error) {
	return s.decideAboutPeople(ctx, conn, &wire.ControlCommand{Access: change})
}

func (s *Server) decideAboutPeople(ctx context.Context, conn *rpc.Conn, command *wire.ControlCommand) (*wire.Empty, error) {
	if _, err := readControl(ctx, s, control.StoredFormat); err != nil { // Only the leader knows the format.
		return nil, err
	} else if s.controlFormat() < formats.People {
		return nil, metaclient.ErrNoPeople
	}
	_, err := s.decide(ctx, conn, command)
	return &wire.Empty{}, err
}

// lapseAccess returns the leader's chore of ending grants and forgetting nodes.
func (s *Server) lapseAccess() func(context.Context) {
	looked := s.cfg.Clock()
	return func(ctx context.Context) {
		if s.host.Leader(wire.ControlGroup) != s.cfg.Name {
			looked = s.cfg.Clock()
			return
		}
		now, lapse := s.commitTime(), &wire.Lapse{}
		due, err := view(s, wire.ControlGroup, func(r kv.Reader) (bool, error) { return control.AnyEnded(r, now) })
		if err == nil && s.cfg.Clock().Sub(looked) > absenceInterval {
			lapse.Nodes, err = view(s, wire.ControlGroup, func(r kv.Reader) ([]string, error) { return control.AbsentNodes(r, now) })
			if len(lapse.Nodes) == 0 {
				looked = s.cfg.Clock()
			}
		}
		if err == nil && (due || len(lapse.Nodes) > 0) {
			_, _ = s.decideAs(ctx, s.cfg.Name, &wire.ControlCommand{Lapse: lapse}) // The next round tries again.
		}
	}
}
