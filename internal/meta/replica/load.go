package replica

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"vouch/internal/identity"
	"vouch/internal/meta/replica/consensus"
	"vouch/internal/meta/replica/store"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// A restored cluster's founders are each given the same states before they take any part in Raft.

// loadedAt is the position of those states. It is past Genesis, so a founder that later loses its disk is sent a snapshot.
var loadedAt = consensus.Position{Term: consensus.Genesis.Term, Index: consensus.Genesis.Index + 1}

// errOpened ends the wait of settings that were copied before the load. A restored cluster gets its gateways only afterwards.
var errOpened = errors.New("the cluster has been loaded without this disk")

// loading is a fresh store that awaits its groups.
type loading struct {
	ctx    context.Context
	store  *store.Store
	groups map[uint32]consensus.Stored
	done   chan struct{}

	mu      sync.Mutex // Held for the whole of a load.
	awaited map[uint32]bool
}

// awaitLoads returns once each group has its state, and moves them all to its position.
func (h *Host) awaitLoads(ctx context.Context, st *store.Store, groups map[uint32]consensus.Stored) error {
	ctx, cancel := context.WithCancel(ctx)
	l := &loading{ctx: ctx, store: st, groups: groups, done: make(chan struct{}), awaited: map[uint32]bool{}}
	defer l.mu.Unlock()
	defer l.mu.Lock() // The store must outlive the load in hand.
	defer cancel()
	for _, id := range slices.Sorted(maps.Keys(groups)) {
		stored := groups[id]
		stored.Applied, stored.Record.StartIndex = loadedAt, loadedAt.Index
		groups[id] = stored
		if has, err := st.HasState(id); err != nil {
			return err
		} else if !has {
			l.awaited[id] = true
		}
	}
	if len(l.awaited) == 0 {
		return nil
	}
	h.outage.Store(new("waiting for 'vouch admin restore load'"))
	h.loading.Store(l)
	for len(h.Map().Addresses(identity.Gateway)) == 0 {
		select {
		case <-time.After(consensus.TickInterval):
			continue
		case <-l.done:
		case <-st.Failed():
		case <-ctx.Done():
		}
		return errors.Join(ctx.Err(), st.Err())
	}
	return errOpened
}

// load is harmless to repeat, and never touches a store that has been founded.
func (h *Host) load(ctx context.Context, conn *rpc.Conn, request *wire.LoadRequest) (*wire.Empty, error) {
	restore, l := h.cfg.Founding.GetRestore(), h.loading.Load()
	switch {
	case restore == nil:
		return nil, rpc.Errorf(rpc.Invalid, "%s was not set up by 'vouch admin restore init', so it takes no backup", h.cfg.Name)
	case !bytes.Equal(restore.Backup, request.Backup):
		return nil, rpc.Errorf(rpc.Invalid, "%s was set up for another backup", h.cfg.Name)
	case h.run.Load() != nil:
		return &wire.Empty{}, nil
	case l == nil:
		return nil, h.unavailable(request.Group, "", *h.outage.Load())
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.awaited[request.Group] {
		return &wire.Empty{}, nil
	} else if l.ctx.Err() != nil {
		return nil, h.unavailable(request.Group, "", *h.outage.Load())
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(l.ctx, cancel)()
	state, err := l.store.Import(&wire.RaftSnapshotHeader{Group: request.Group, Term: loadedAt.Term, Index: loadedAt.Index, Members: l.groups[request.Group].Members})
	defer state.Discard()
	if err == nil {
		err = pull(ctx, conn, wire.NextLoadChunk, state)
	}
	if err == nil {
		err = state.Install()
	}
	if err != nil {
		return nil, err
	}
	if delete(l.awaited, request.Group); len(l.awaited) == 0 {
		close(l.done)
	}
	return &wire.Empty{}, nil
}
