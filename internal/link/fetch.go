package link

import (
	"context"

	"vouch/internal/blockcodec"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// Fetch returns a whole block of about size bytes, checked against its hash. They must not be modified.
func (c *Client) Fetch(ctx context.Context, folder uint64, hash wire.Hash, size int) ([]byte, error) {
	request := &wire.GetBlockRequest{Folder: folder, Hash: hash[:], Size: uint32(size)}
	data, err := retry(ctx, c, folder, func(n *connection) (*[]byte, error) {
		block, err := n.get(ctx, request, size)
		if err != nil {
			return nil, err
		}
		data, err := blockcodec.Unwrap(block)
		if err != nil || wire.Sum(data) != hash {
			return nil, rpc.Errorf(rpc.Unavailable, "%s sent something else for block %s", n.address, hash)
		}
		return &data, nil
	})
	if err != nil {
		return nil, err
	}
	return *data, nil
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
