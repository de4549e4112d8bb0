package meta

import (
	"context"
	"math"
	"sync"
	"sync/atomic"

	"vouch/internal/meta/changes"
	"vouch/internal/meta/folder"
	"vouch/internal/meta/formats"
	"vouch/internal/meta/kv"
	"vouch/internal/meta/replica"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// changeLogs are those of the groups that this server hosts.
type changeLogs struct {
	byGroup sync.Map
	bytes   atomic.Int64 // Of the shards'.
}

// recorded is a machine whose changes are remembered for the vault.
type recorded struct {
	replica.Machine
	log *changes.Log
	tx  changes.Tx
}

func (l *changeLogs) record(open func(uint32, kv.Reader) (replica.Machine, error)) func(uint32, kv.Reader) (replica.Machine, error) {
	return func(group uint32, state kv.Reader) (replica.Machine, error) {
		total := &l.bytes
		if group == wire.ControlGroup { // Nothing tells its replicas what has been copied.
			total = nil
		}
		log, err := changes.NewLog(state, total)
		if err != nil {
			return nil, err
		}
		l.byGroup.Store(group, log)
		machine, err := open(group, state)
		return &recorded{Machine: machine, log: log}, err
	}
}

func (m *recorded) Apply(tx kv.Tx, index uint64, command []byte) (any, error) {
	m.tx.Tx = tx
	result, err := m.Machine.Apply(&m.tx, index, command)
	m.log.Add(index, &m.tx)
	if shard, is := result.(*folder.Result); is && err == nil {
		if v := shard.State.Vault; !v.Attached() {
			m.log.Forget(index)
		} else if v.Point != nil {
			m.log.Forget(v.Point.Index)
		}
	}
	return result, err
}

func (m *recorded) Close() {
	m.log.Forget(math.MaxUint64)
	m.Machine.Close()
}

func (s *Server) readState(ctx context.Context, _ *rpc.Conn, request *wire.StateRequest) (*wire.StatePage, error) {
	return viewInTurn(ctx, s, request.Group, func(r kv.Reader) (*wire.StatePage, error) {
		stored, _ := s.changes.byGroup.Load(request.Group)
		page, err := stored.(*changes.Log).Read(r, s.reignOf(request.Group, formats.Vault), request)
		switch {
		case err != nil:
			return nil, err
		case page.Mark.Index == 0: // The block servers' questions bring one within a second.
			return nil, rpc.Errorf(rpc.Unavailable, "group %d has had no command from this leader yet", request.Group)
		case request.Group == wire.ControlGroup:
			return page, nil
		}
		state, err := folder.State(r)
		page.Vault = state.GetVault()
		return page, err
	})
}
