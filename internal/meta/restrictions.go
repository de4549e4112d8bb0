package meta

import (
	"context"

	"vouch/internal/identity"
	"vouch/internal/meta/control"
	"vouch/internal/meta/formats"
	"vouch/internal/meta/kv"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

const restrictionsSubject = "restrictions 1"

// access signs the restrictions, which come back through devices.
func (s *Server) access(ctx context.Context, conn *rpc.Conn, request *wire.AccessRequest) (*wire.AccessReply, error) {
	request.NowNs = s.now().UnixNano()
	reply, err := controlRead(s, func(r kv.Reader, request *wire.AccessRequest) (*wire.AccessReply, error) {
		if err := control.CheckOpen(r); err != nil && conn.Peer().Role == identity.Gateway {
			return nil, err
		}
		return control.Access(r, request)
	})(ctx, conn, request)
	if err != nil || len(reply.Restrictions.Restrictions) == 0 {
		return reply, err
	}
	if key, err := s.keys.Current(); err == nil {
		reply.Restrictions.Signature = key.Attest(restrictionsSubject, reply.Restrictions.Restrictions)
	} else {
		reply.Restrictions = nil // The device keeps what it has.
	}
	return reply, nil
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
