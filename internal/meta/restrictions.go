package meta

import (
	"context"

	"vouch/internal/meta/control"
	"vouch/internal/meta/formats"
	"vouch/internal/meta/kv"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

const restrictionsSubject = "restrictions 1"

// signRestrictions vouches for a list that will come back through devices. Nil has the device keep what it has.
func (s *Server) signRestrictions(list *wire.SignedRestrictions) *wire.SignedRestrictions {
	if len(list.GetRestrictions()) == 0 {
		return list
	}
	key, err := s.keys.Current()
	if err != nil {
		return nil
	}
	list.Signature = key.Attest(restrictionsSubject, list.Restrictions)
	return list
}

func (s *Server) reimpose(ctx context.Context, conn *rpc.Conn, kept *wire.SignedRestrictions) (*wire.Empty, error) {
	key, err := s.keys.Current()
	if err != nil {
		return nil, err
	}
	list, signer := &wire.Restrictions{}, key.Attester(restrictionsSubject, kept.Restrictions, kept.Signature)
	if signer == 0 || list.UnmarshalVT(kept.Restrictions) != nil {
		s.cfg.Logger.Warn("a device's list of restrictions is damaged", "device", kept.Keeper)
		return nil, rpc.Errorf(rpc.Invalid, "those restrictions are damaged")
	}
	list, err = readControl(ctx, s, func(r kv.Reader) (*wire.Restrictions, error) {
		if signer < key.Number() {
			return control.Hearsay(r, list, kept.Keeper, uint32(signer), s.cfg.Clock())
		}
		return control.Forgotten(r, list, kept.Keeper)
	})
	if err != nil || len(list.All) == 0 {
		return &wire.Empty{}, err
	} else if s.controlFormat() < formats.Restrictions {
		return nil, rpc.Errorf(rpc.Unavailable, "this device knows of lost restrictions, which need every metadata server upgraded and running")
	}
	s.cfg.Logger.Warn("a device has handed back restrictions that were lost", "count", len(list.All))
	_, err = s.decide(ctx, conn, &wire.ControlCommand{Reimpose: list})
	return &wire.Empty{}, err
}
