package backup

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"vouch/internal/blocks/pack"
	"vouch/internal/identity"
	"vouch/internal/meta/pages"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// export stores a group's state as it is now, without its blocks.
func (r *run) export(ctx context.Context, s store, unchanged Group) (state Group, _ error) {
	err := persist(ctx, func() error {
		m, err := ask(ctx, r.Meta.FetchMap)
		if err != nil {
			return err
		}
		var failure error
		for _, server := range mayLead(m, s.group) {
			if state, err = r.exportFrom(ctx, s, m, server, unchanged); err == nil {
				return nil
			} else if !mayPass(err) {
				return err
			} else if failure == nil || rpc.CodeOf(failure) == rpc.NotLeader {
				failure = err
			}
		}
		return failure
	})
	return state, err
}

// mayLead lists the metadata servers, beginning with those where the map wants a group. It may have yet to move there.
func mayLead(m *wire.ClusterMap, group uint32) []string {
	servers := slices.Clone(m.Groups[group].Servers)
	for _, server := range m.Servers {
		if server.Role == string(identity.Meta) && !slices.Contains(servers, server.Name) {
			servers = append(servers, server.Name)
		}
	}
	return servers
}

func (r *run) exportFrom(ctx context.Context, s store, m *wire.ClusterMap, server string, unchanged Group) (Group, error) {
	in := &intake{run: r, store: s, awaited: map[wire.Hash]bool{}}
	var mux rpc.Mux
	wire.OfferPages.Handle(&mux, in.offered)
	wire.StorePages.Handle(&mux, in.sent)
	reply, err := callBack(ctx, r.Cluster, m, server, &mux, wire.MetaExport, &wire.ExportRequest{Group: s.group, Unless: unchanged.Mark})
	in.mu.Lock()
	defer in.mu.Unlock()
	switch in.ended = true; {
	case in.failure != nil:
		return Group{}, permanent{in.failure}
	case rpc.CodeOf(err) == rpc.Invalid:
		return Group{}, fmt.Errorf("a backup needs every metadata server upgraded: %w", err)
	case err != nil:
		return Group{}, err
	case bytes.Equal(reply.Mark, unchanged.Mark):
		return unchanged, nil
	case len(in.awaited) > 0:
		return Group{}, rpc.Errorf(rpc.Unavailable, "%s sent pages that do not match their hashes", server)
	}
	in.lister.End()
	err = in.storeLists()
	return Group{Lists: in.lists, Mark: reply.Mark}, err
}

// intake receives one export.
type intake struct {
	*run
	store store

	mu      sync.Mutex
	ended   bool // A late call must not touch the store.
	failure error
	awaited map[wire.Hash]bool
	lister  pages.Cutter
	lists   []byte
}

func (in *intake) step(do func() error) error {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.ended {
		return context.Canceled
	}
	in.failure = cmp.Or(in.failure, do())
	return in.failure
}

func (in *intake) offered(_ context.Context, _ *rpc.Conn, offer *wire.PageOffer) (*wire.PagesWanted, error) {
	wanted, hashes := &wire.PagesWanted{}, wire.SplitHashes(offer.Hashes)
	if len(hashes) != len(offer.FirstKeys) {
		return nil, rpc.Errorf(rpc.Invalid, "an offer has %d hashes and %d keys", len(hashes), len(offer.FirstKeys))
	}
	return wanted, in.step(func() error {
		for i, hash := range hashes {
			if has, err := in.store.has(wire.BlockKey{Hash: hash}); err != nil {
				return err
			} else if !has {
				wanted.Indexes, in.awaited[hash] = append(wanted.Indexes, uint32(i)), true
			}
			in.lister.Add(offer.FirstKeys[i], hash[:])
		}
		return in.storeLists()
	})
}

func (in *intake) sent(_ context.Context, _ *rpc.Conn, sent *wire.PageData) (*wire.Empty, error) {
	return &wire.Empty{}, in.step(func() error {
		blocks := make([]pack.Block, len(sent.Pages))
		for i, data := range sent.Pages {
			blocks[i] = pack.Block{Key: wire.BlockKey{Hash: wire.Sum(data)}, Data: data}
			delete(in.awaited, blocks[i].Key.Hash)
		}
		return in.add(in.store, blocks)
	})
}

func (in *intake) storeLists() error {
	var blocks []pack.Block
	for _, list := range in.lister.Take() {
		in.lists = append(in.lists, list.Hash[:]...)
		if _, err := in.store.Read(wire.BlockKey{Hash: list.Hash}); err != nil {
			blocks = append(blocks, pack.Block{Key: wire.BlockKey{Hash: list.Hash}, Data: list.Data})
		}
	}
	return in.add(in.store, blocks)
}
