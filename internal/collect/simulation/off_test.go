//go:build !race

package simulation

import (
	"context"
	"sync"

	"vouch/internal/collect"
	"vouch/internal/meta/folder"
	"vouch/internal/meta/history"
	"vouch/internal/wire"
)

// lateDelete is one that is on its way.
type lateDelete struct {
	key   wire.BlockKey
	floor uint64
	mark  *wire.HistoryMark
}

func (w *site) wouldObey(d *lateDelete) bool {
	has, err := history.Has(w.keys, d.mark)
	stamp, stored := w.stamps[d.key]
	return err == nil && has && stored && stamp < d.floor
}

// mirrored shows a site's one copy of each block as that of three servers.
type mirrored struct {
	collect.Metadata
	collect.Servers
	w  *site
	mu sync.Mutex
}

func (m *mirrored) FetchMap(context.Context) (*wire.ClusterMap, error) {
	return &wire.ClusterMap{Groups: []*wire.Group{{Id: shardID}}, Servers: []*wire.Server{{Name: "a", Role: "block"}, {Name: "b", Role: "block"}, {Name: "c", Role: "block"}}}, nil
}

func (m *mirrored) Epoch(ctx context.Context, _ uint32) (uint64, error) {
	page, err := m.w.QueryVault(ctx, &wire.VaultQuery{})
	return page.GetEpoch(), err
}

func (m *mirrored) Retained(_ context.Context, _ uint32, after wire.BlockKey) ([]wire.BlockKey, bool, error) {
	page, err := call(m.w.scheduler, func() (*wire.KeysReply, error) { return folder.Retained(m.w.keys, after) })
	return wire.SplitKeys(page.GetKeys()), false, err
}

func (m *mirrored) Probe(_ context.Context, _ *wire.Server, request *wire.ProbeRequest) (*wire.ProbeReply, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	reply := &wire.ProbeReply{States: make([]wire.CopyState, len(request.Stamps))}
	for i, key := range wire.SplitKeys(request.Keys) {
		if reply.States[i] = wire.CopyState_ABSENT; m.w.has(key) {
			reply.States[i], m.w.stamps[key] = wire.CopyState_GOOD, max(m.w.stamps[key], request.Stamps[i])
		}
	}
	return reply, nil
}

func (w *site) has(key wire.BlockKey) bool {
	_, stored := w.stamps[key]
	return stored
}

// tryOff goes as far as `vault off` does before it tells the shard. No rollback excuses a block here.
func (w *site) tryOff() {
	m, reign, policy := &mirrored{w: w}, w.reign, w.state().Policy
	if s := w.state(); s.ColdObjects > 0 || s.LocalFor() != 0 {
		return
	} else if unheld, _, err := (collect.Collector{Meta: m, Blocks: m}).Unheld(w.ctx); unheld > 0 || err != nil {
		return
	} else if reign != w.reign || policy != w.state().Policy {
		return
	}
	w.seen.offs++
	for _, key := range w.retained() {
		doomed := false
		for d := range w.deletes {
			doomed = doomed || d.key == key && w.wouldObey(d)
		}
		if doomed || !w.has(key) {
			w.breaks("the vault could be given up, and the servers have no safe copy of %s", key)
		}
	}
}
