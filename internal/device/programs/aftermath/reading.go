package aftermath

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"

	"vouch/internal/blockcodec"
	"vouch/internal/device/rules/held"
	"vouch/internal/device/tree"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

type shaper func(io.ReaderAt, int64) held.Shape

// reading stops with its context or at its first failure, which it keeps, since that says nothing of the file.
type reading struct {
	ctx    context.Context
	source io.ReaderAt
	err    error
}

func (r *reading) ReadAt(p []byte, offset int64) (int, error) {
	if r.err = cmp.Or(r.err, r.ctx.Err()); r.err != nil {
		return 0, r.err
	}
	n, err := r.source.ReadAt(p, offset)
	if !errors.Is(err, io.EOF) {
		r.err = err
	}
	return n, err
}

func (r *reading) shape(shapeOf shaper, size uint64) (held.Shape, error) {
	if shape := shapeOf(r, int64(size)); r.err == nil {
		return shape, nil
	}
	return held.Unseen, r.err
}

// firstBlock returns nil, and no error, if the servers no longer have it.
func (w *Watch) firstBlock(ctx context.Context, f *tree.Folder, c *wire.Content) (*bytes.Reader, error) {
	hash := c.BlockHash(0)
	block, err := w.Block(ctx, &wire.GetBlockRequest{Folder: f.Id, Hash: hash[:], Size: uint32(c.BlockLength(0))})
	if err != nil {
		return nil, unlessNotFound(err)
	}
	data, err := blockcodec.Decode(block, nil)
	if err != nil {
		return nil, err
	}
	return bytes.NewReader(data), nil
}

func unlessNotFound(err error) error {
	if rpc.CodeOf(err) == rpc.NotFound {
		return nil
	}
	return err
}
