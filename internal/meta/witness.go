package meta

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"vouch/internal/identity"
	"vouch/internal/meta/control"
	"vouch/internal/meta/formats"
	"vouch/internal/meta/history"
	"vouch/internal/meta/kv"
	"vouch/internal/meta/replica/consensus"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// reign names a machine's present spell as leader.
type reign struct{ id atomic.Uint64 }

func (r *reign) renew() { r.id.Store(rand.Uint64() | 1) }

// reignOf returns zero while some replica of the group would not record it.
func (s *Server) reignOf(group, format uint32) uint64 {
	if group == wire.ControlGroup && format >= formats.ControlReigns {
		return s.control.reign.id.Load()
	} else if m := s.shard(group); m != nil && format >= formats.Reigns {
		return m.reign.id.Load()
	}
	return 0
}

func (s *Server) markAt(group uint32, reign, index uint64) *wire.HistoryMark {
	status := s.host.Group(group)
	return &wire.HistoryMark{Reign: reign, Index: index, Term: status.Term, Voters: status.Voters, Restore: s.host.Map().GetRestore().GetNumber()}
}

// testimony is what a group's state makes of a witness's request.
type testimony struct {
	mark              *wire.HistoryMark
	hasSeen, hasAsked bool
}

func (s *Server) weighWitness(request *wire.WitnessRequest) (testimony, error) {
	format := s.controlFormat
	if request.Group != wire.ControlGroup {
		format = func() uint32 { return s.commandFormat(request.Group) }
	}
	mark := s.markAt(request.Group, s.reignOf(request.Group, format()), 0)
	return view(s, request.Group, func(r kv.Reader) (t testimony, err error) {
		t.mark = mark
		if t.hasSeen, err = history.Has(r, request.Seen); err != nil {
			return t, err
		} else if t.hasAsked, err = history.Has(r, request.Asked); err != nil {
			return t, err
		}
		mark.Index, err = history.Last(r, mark.Reign)
		return t, err
	})
}

// witness gives out a group's newest mark, or stops the group if it has lost the caller's.
func (s *Server) witness(ctx context.Context, conn *rpc.Conn, request *wire.WitnessRequest) (*wire.WitnessReply, error) {
	t, err := s.weighWitness(request)
	if err != nil {
		s.host.Witness(request.Group, request.Seen)
	}
	if err != nil || !t.hasSeen || !t.hasAsked || t.mark.Index == 0 || s.host.Leader(request.Group) != s.cfg.Name { // Only a lack needs a quorum's word.
		if err := s.host.Barrier(ctx, request.Group); err != nil {
			return nil, redirect(err)
		} else if t, err = s.weighWitness(request); err != nil {
			return nil, err
		}
	}
	if !t.hasSeen && !history.Excuses(t.mark, request.Seen) {
		return nil, s.halt(request.Group, conn.Peer().Name, request.Seen)
	} else if request.Group == wire.ControlGroup && conn.Peer().Role == identity.Block {
		s.witnesses.hear(conn.Peer().Name, request.Seen != nil)
		if !s.isVouchedFor() && request.Seen == nil { // It would take a mark from this history, and then vouch by it.
			return &wire.WitnessReply{Lacks: !t.hasAsked}, nil
		}
	}
	switch {
	case t.mark.Reign == 0:
		return &wire.WitnessReply{Lacks: !t.hasAsked}, nil
	case t.mark.Index != 0:
		return &wire.WitnessReply{Mark: t.mark, Lacks: !t.hasAsked}, nil
	case request.Group == wire.ControlGroup: // A mark needs a command of this reign.
		_, err = s.decideAs(ctx, s.cfg.Name, &wire.ControlCommand{})
	default:
		_, err = s.command(ctx, request.Group, &wire.ShardCommand{})
	}
	if err != nil {
		return nil, err
	}
	return s.witness(ctx, conn, request)
}

// witnesses are the block servers that have seen nothing which this server lacks.
type witnesses struct {
	heard        sync.Map // By name: whether it had seen anything at all.
	some, enough atomic.Bool
}

func (w *witnesses) hear(name string, hadMark bool) {
	w.heard.LoadOrStore(name, hadMark)
	w.some.Store(true)
}

// outnumber reports whether all of some block servers have been heard, or more vouch than are silent. An empty disk does neither.
func (w *witnesses) outnumber(servers []*wire.Server) bool {
	vouch, silent := 0, 0
	for _, server := range servers {
		if hadMark, heard := w.heard.Load(server.Name); heard && hadMark.(bool) {
			vouch++
		} else if !heard && server.Role == string(identity.Block) {
			silent++
		}
	}
	return silent == 0 || vouch > silent
}

// isVouchedFor is false while a sole voter's history may be from before the cluster grew.
// One that has yet to be used, or to be opened after a restore, has no witness to wait for.
func (s *Server) isVouchedFor() bool {
	w, m := &s.witnesses, s.peers.Map()
	if w.enough.Load() || len(s.host.Group(wire.ControlGroup).Voters) > 1 || len(m.Addresses(identity.Block)) == 0 {
		return true
	}
	unused, _ := view(s, wire.ControlGroup, control.Unused)
	if w.some.Load() && (unused || m.Restore != nil && len(m.Addresses(identity.Gateway)) == 0) || w.outnumber(m.Servers) {
		w.enough.Store(true)
	}
	return w.enough.Load()
}

// checkWitnessed keeps a sole voter from acknowledging an administrator's command before block servers have vouched
// for its history, or a recovery has. Block servers can always be added, in case all are lost.
func (s *Server) checkWitnessed(command *wire.ControlCommand) error {
	if command.Note.GetGoingBack() {
		s.witnesses.enough.Store(true)
	}
	added := command.Change.GetPutServers()
	if s.isVouchedFor() || len(added) > 0 && len(added) == command.Change.Items() && !slices.ContainsFunc(added, func(a *wire.Server) bool { return a.Role != string(identity.Block) }) {
		return nil
	}
	return rpc.Errorf(rpc.Unavailable, "%s %s, and more do so than are down: start them. If they are gone for good, see `vouch admin cluster recover --help`", s.cfg.Name, wire.Unvouched)
}

func (s *Server) halt(group uint32, witness string, seen *wire.HistoryMark) error {
	loss := consensus.Loss{Witness: witness, Term: seen.Term, Index: seen.Index, Voters: seen.Voters}
	if group == wire.ControlGroup {
		var err error
		if loss.Empty, err = view(s, group, control.Unused); err != nil {
			return err
		}
	}
	s.cfg.Logger.Warn("a group has lost commits, and stops", "group", group, "witness", witness)
	s.host.Halt(group, loss)
	return rpc.Errorf(rpc.Unavailable, "group %d on %s has lost commits that %s has seen", group, s.cfg.Name, witness)
}
