package gateway

import (
	"cmp"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"vouch/internal/blocks/blockclient"
	"vouch/internal/gateway/cache"
	"vouch/internal/gateway/splicer"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

func (s *Server) registerParts(mux *rpc.Mux) {
	turns := splicer.NewTurns()
	wire.GatewayReadsLayers.Handle(mux, func(context.Context, *rpc.Conn, *wire.Empty) (*wire.Empty, error) { return new(wire.Empty), nil })
	wire.GatewayPutSplice.Handle(mux, serveFolder(s, wire.Permission_WRITE, func(ctx context.Context, c *session, request *wire.PutSpliceRequest) (*wire.Empty, error) {
		return splicer.InTurn(ctx, turns, c.device.peer.Name, func() (*wire.Empty, error) {
			whole, base, err := s.blocksFor(c).Join(ctx, request)
			if whole == nil {
				return new(wire.Empty), err
			} else if whole.Upload != 0 {
				return s.put(ctx, c, whole)
			}
			return new(wire.Empty), s.putQuietly(ctx, c, whole, base)
		})
	}))
	wire.GatewayGetSplice.Handle(mux, func(replied context.Context, conn *rpc.Conn, request *wire.GetSpliceRequest) (*wire.Splice, error) {
		if len(request.Hash) != wire.HashSize {
			return nil, errHashSize
		}
		key := cache.Key{Folder: request.Folder, Base: wire.Sum(slices.Concat(request.Hash, request.Sources))} // No block has such a one.
		block, err := s.serveContent(replied, conn, key, &wire.GetBlockRequest{Folder: request.Folder}, func(ctx context.Context, c *session) (*wire.Block, error) {
			return splicer.InTurn(ctx, turns, c.device.peer.Name, func() (*wire.Block, error) { return s.findSplice(ctx, c, key, request) })
		})
		reply := new(wire.Splice)
		return reply, cmp.Or(err, reply.UnmarshalVT(block.GetData()))
	})
	wire.GatewayGetPart.Handle(mux, func(replied context.Context, conn *rpc.Conn, request *wire.PartRequest) (part *wire.Part, err error) {
		if len(request.Hash) != wire.HashSize {
			return nil, errHashSize
		}
		uncached := cache.Key{Folder: request.Folder}
		_, err = s.serveContent(replied, conn, uncached, &wire.GetBlockRequest{Folder: request.Folder, Size: request.Length}, func(ctx context.Context, _ *session) (_ *wire.Block, err error) {
			part, err = s.blocks.GetPart(ctx, request)
			return &wire.Block{Data: part.GetData()}, err
		})
		return part, err
	})
}

// findSplice returns one encoded, and keeps it for the folder's other members.
func (s *Server) findSplice(ctx context.Context, c *session, key cache.Key, request *wire.GetSpliceRequest) (*wire.Block, error) {
	if block := s.cache.Get(key); block != nil {
		return block, nil
	}
	found, err := s.blocksFor(c).Find(ctx, request)
	if err != nil {
		return nil, err
	}
	data, err := found.MarshalVT()
	s.cache.Add(key, &wire.Block{Hash: request.Hash, Data: data}, s.countMembers(key.Folder))
	return &wire.Block{Data: data}, err
}

func (s *Server) putQuietly(ctx context.Context, c *session, request *wire.PutBlockRequest, base blockclient.Block) error {
	sh, err := s.servingShard(request.Folder)
	if err == nil {
		job := &storing{folder: request.Folder, epoch: sh.epoch.Load(), proof: s.blocks.Prove(request.Folder), lengths: map[wire.Hash]int{}, ahead: true, spliced: true, base: base}
		_, err = s.store(ctx, job, request.Blocks)
	}
	if err == nil {
		s.receipts.give(request.Folder, c.device, hashesOf(request.Blocks))
	}
	return err
}

func (s *Server) blocksFor(c *session) splicer.Blocks {
	return splicer.Blocks{
		MayRead: func(folder uint64) error { return s.permits(c.device, folder, wire.Permission_READ) },
		Fetch: func(ctx context.Context, folder uint64, hash wire.Hash) (*wire.Block, error) {
			return s.fetch(ctx, cache.Key{Folder: folder, Hash: hash}, wire.BlockSize)
		},
	}
}

// allReadLayers is false while another gateway is of the last release, or does not say.
func (s *Server) allReadLayers(ctx context.Context) bool {
	var asking errgroup.Group
	for _, peer := range s.relay.peerClients() {
		asking.Go(func() error {
			_, err := wire.GatewayReadsLayers.Do(ctx, peer, new(wire.Empty))
			return err
		})
	}
	return asking.Wait() == nil
}
