package gateway

import (
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"vouch/internal/blockcodec"
	"vouch/internal/blocks/blockclient"
	"vouch/internal/gateway/cache"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

const (
	supplyWave     = 8
	supplyPatience = 5 * time.Second
)

// askEveryMember looks for a lost block here, then on the other gateways. It
// does not store it, or a reader could write by asking for a block of its own.
func (s *Server) askEveryMember(ctx context.Context, request *wire.GetBlockRequest) (*wire.Block, error) {
	block, err := s.askMembers(ctx, request)
	if err == nil {
		return block, nil
	}
	block = firstBlock(ctx, slices.Collect(maps.Values(s.relay.peerClients())), func(ctx context.Context, peer *rpc.Client) *wire.Block {
		// A gateway that is paused or cut off has no members to ask.
		if !answers(ctx, peer) {
			return nil
		}
		block, _ := wire.GatewaySupply.Do(ctx, peer, request)
		return block
	})
	if block == nil {
		return nil, cmp.Or(ctx.Err(), errLost(request))
	}
	return block, nil
}

func answers(ctx context.Context, peer *rpc.Client) bool {
	ctx, cancel := context.WithTimeout(ctx, supplyPatience)
	defer cancel()
	_, err := wire.GatewayStanding.Do(ctx, peer, &wire.Empty{})
	return err == nil
}

// firstBlock asks all the sources at once, and returns nil if none has the block.
func firstBlock[Source any](ctx context.Context, sources []Source, ask func(context.Context, Source) *wire.Block) *wire.Block {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	blocks := make(chan *wire.Block, len(sources))
	for _, source := range sources {
		go func() { blocks <- ask(ctx, source) }()
	}
	for range sources {
		if block := <-blocks; block != nil {
			return block
		}
	}
	return nil
}

func errLost(request *wire.GetBlockRequest) error {
	return rpc.Errorf(rpc.NotFound, "no server or connected member has a good copy of block %x", request.Hash)
}

// askMembers asks a few at a time, and returns the first good copy. Subscribers come first.
func (s *Server) askMembers(ctx context.Context, request *wire.GetBlockRequest) (*wire.Block, error) {
	subscribers := s.members(request.Folder)
	if block, err := s.askInWaves(ctx, subscribers, request); err == nil {
		return block, nil
	}
	return s.askInWaves(ctx, s.otherMembers(request.Folder, subscribers), request)
}

// otherMembers lists the main connections of those that may read a folder and have not been asked.
// A device subscribes nowhere while it takes a snapshot, which every member does after a restore.
func (s *Server) otherMembers(folder uint64, asked []*session) []*session {
	if s.roster.checkLease() != nil {
		return nil
	}
	return slices.DeleteFunc(s.roster.sessions(), func(c *session) bool {
		return c.hello.Load().GetExtra() || c.device.current().check(folder, wire.Permission_READ) != nil || slices.Contains(asked, c)
	})
}

func (s *Server) askInWaves(ctx context.Context, members []*session, request *wire.GetBlockRequest) (*wire.Block, error) {
	rand.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	for wave := range slices.Chunk(members, supplyWave) {
		if block := askWave(ctx, wave, request); block != nil {
			s.metrics.supplied.Inc()
			return block, nil
		}
	}
	return nil, errLost(request)
}

func askWave(ctx context.Context, members []*session, request *wire.GetBlockRequest) *wire.Block {
	ctx, cancel := context.WithTimeout(ctx, supplyPatience)
	defer cancel()
	return firstBlock(ctx, members, func(ctx context.Context, member *session) *wire.Block {
		block, err := wire.DeviceSupply.Do(ctx, member.conn, request)
		if err == nil {
			_, err = blockcodec.Decode(block, nil)
		}
		if err != nil || block.Patch != nil || !slices.Equal(block.Hash, request.Hash) {
			return nil
		}
		return block
	})
}

func (s *Server) supplyPeer(ctx context.Context, _ *rpc.Conn, request *wire.GetBlockRequest) (*wire.Block, error) {
	return s.askMembers(ctx, request)
}

// restore stores again whichever lost blocks the cache or a member here has.
// Members have a base or a layer only within a block that was made of it, which then does without.
func (s *Server) restore(ctx context.Context, _ *rpc.Conn, wanted *wire.Wanted) (*wire.Empty, error) {
	var lost []wire.Hash
	for _, hash := range wire.SplitHashes(wanted.Hashes) {
		data := s.atHand(ctx, wanted.Folder, hash)
		if data == nil {
			lost = append(lost, hash)
			continue
		}
		epoch, err := s.meta.Epoch(ctx, wire.ShardOf(wanted.Folder))
		if err == nil {
			err = s.blocks.Put(ctx, wanted.Folder, epoch, blockclient.Block{Hash: hash, Data: data})
		}
		if err != nil {
			return nil, err
		}
		s.log.Info("restored a lost block", "folder", wanted.Folder, "block", hash)
	}
	if len(lost) == 0 {
		return &wire.Empty{}, nil
	}
	return &wire.Empty{}, s.blocks.Each(ctx, wanted.Folder, lost, func(l *wire.Layered) error {
		block := blockclient.Block{Hash: wire.Hash(l.Hash)}
		if block.Data = s.atHand(ctx, wanted.Folder, block.Hash); block.Data == nil {
			return nil
		}
		s.log.Info("storing a block whole, since it rests on a lost one", "folder", wanted.Folder, "block", block.Hash)
		return s.blocks.Flatten(ctx, wanted.Folder, block)
	})
}

// atHand returns a block's bytes from the cache or a member here, or nil.
func (s *Server) atHand(ctx context.Context, folder uint64, hash wire.Hash) []byte {
	data, err := blockcodec.Decode(s.cache.Get(cache.Key{Folder: folder, Hash: hash}), nil)
	if err != nil {
		block, _ := s.askMembers(ctx, &wire.GetBlockRequest{Folder: folder, Hash: hash[:]})
		data, _ = blockcodec.Decode(block, nil)
	}
	return data
}
