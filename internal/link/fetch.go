package link

import (
	"bytes"
	"context"
	"fmt"

	"vouch/internal/blockcodec"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// Want names a block, and what the device has that may spare sending it.
type Want struct {
	Folder  uint64
	Hash    wire.Hash
	Size    int
	Carried []*wire.Block // What came with the update.
	// Base, if set, is a local block that this one probably resembles. A poor
	// guess costs the servers a second read.
	Base wire.Hash
	// ReadBase returns a local block for a patch to be applied to. If it is
	// nil or fails, the whole block is fetched.
	ReadBase   func(wire.Hash) ([]byte, error)
	Background bool // Catch-up and repair give way to live saves.
}

// Fetch returns a block's bytes, checked against its hash. They must not be modified.
func (c *Client) Fetch(ctx context.Context, want Want) ([]byte, error) {
	if carried := blockcodec.Find(want.Carried, want.Hash); carried != nil {
		if data, err := want.decode(carried); err == nil {
			return data, nil
		}
	}
	request := &wire.GetBlockRequest{Folder: want.Folder, Hash: want.Hash[:], Background: want.Background}
	if want.ReadBase != nil && want.Base != (wire.Hash{}) {
		request.Base = want.Base[:]
	}
	data, err := retry(ctx, c, func(n *connection) (*[]byte, error) {
		block, err := n.get(ctx, request, want.Size)
		if err != nil {
			return nil, err
		}
		request.Base = nil // If this one is no good, the next comes whole.
		data, err := want.decode(block)
		if err != nil {
			return nil, rpc.Errorf(rpc.Unavailable, "fetch from %s: %v", n.address, err)
		}
		return &data, nil
	})
	if err != nil {
		return nil, err
	}
	return *data, nil
}

func (want *Want) decode(block *wire.Block) ([]byte, error) {
	if blockcodec.Check(block) != nil || !bytes.Equal(block.Hash, want.Hash[:]) {
		return nil, fmt.Errorf("%w: it is not %s", blockcodec.ErrCorrupt, want.Hash)
	}
	var base []byte
	if block.Patch != nil && want.ReadBase != nil {
		var err error
		if base, err = want.ReadBase(wire.Hash(block.Patch.Base)); err != nil {
			return nil, err
		}
	}
	return blockcodec.Decode(block, base)
}

func supply(_ context.Context, conn *rpc.Conn, request *wire.GetBlockRequest) (*wire.Block, error) {
	n, ok := conn.Session.Load().(*connection)
	if ok && n.client.cfg.Supply != nil && len(request.Hash) == wire.HashSize {
		hash := wire.Hash(request.Hash)
		if data, err := n.client.cfg.Supply(request.Folder, hash); err == nil && wire.Sum(data) == hash {
			return blockcodec.Encode(hash, data), nil
		}
	}
	return nil, rpc.Errorf(rpc.NotFound, "this device does not hold block %x", request.Hash)
}
