// Package sending reads the blocks of a save for its upload, and tells damage from trouble that may pass.
package sending

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"vouch/internal/device/rules/fetch"
	"vouch/internal/device/rules/outbox"
	"vouch/internal/device/store/content"
	"vouch/internal/device/store/sectors"
	"vouch/internal/disk"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// Reader is one try at an upload.
type Reader struct {
	Folder       uint64
	Version      *content.Version // Nil if the device no longer has it.
	Disk         disk.FS
	Search       *fetch.Rationer
	TroubleSince time.Time // When the disk first refused its bytes, if it has.
	// Confirms a loss on the disk alone. The servers have said that they lack a block, and are slow to say it again.
	Confirms bool
	// MayBeLent says that members may have blocks which the servers lack, so that no other block's search stands for one of these.
	MayBeLent bool
	// Within runs each read, under a context of its own.
	Within   func(ctx context.Context, folder uint64, read func(context.Context) error) error
	Progress func()

	Rotten  atomic.Bool // A block has no good copy.
	Refused atomic.Bool // The disk gave an error, which may pass.
}

// Read is an outbox.Upload's.
func (r *Reader) Read(ctx context.Context, block outbox.Block) ([]byte, error) {
	data, err := r.read(ctx, block)
	switch {
	case err == nil:
		r.Search.NoteRead(block.Hash)
		r.Progress()
		return data, nil
	case ctx.Err() != nil, serversMayHelp(err), !content.MayBeDamage(err):
	case errors.Is(err, content.ErrUnreadable) && !errors.Is(err, sectors.ErrBad):
		r.Refused.Store(true)
	default:
		r.Rotten.Store(true)
		err = fmt.Errorf("%w: %w", outbox.ErrRotten, err)
	}
	return nil, err
}

// Patch is an outbox.Upload's. It follows a Read, which has checked the block and mended it.
func (r *Reader) Patch(ctx context.Context, index int) (*wire.Block, error) {
	return r.Version.Patch(context.WithValue(ctx, content.NoFetchKey{}, true), index)
}

func (r *Reader) read(ctx context.Context, block outbox.Block) (data []byte, err error) {
	switch {
	case r.Version == nil:
		return nil, content.ErrDamaged
	case r.Confirms:
		ctx = context.WithValue(ctx, content.NoFetchKey{}, true)
	}
	read := func() error {
		err = r.Within(ctx, r.Folder, func(ctx context.Context) (err error) {
			data, err = r.Version.Block(ctx, block.Index)
			return err
		})
		return err
	}
	if !r.MayBeLent {
		r.Search.NoteMissing(block.Hash)
	}
	if errors.Is(read(), content.ErrUnreadable) && !r.TroubleSince.IsZero() && time.Since(r.TroubleSince) > content.UnreadablePatience {
		err = sectors.Try(r.Disk, read) // However long a whole disk fails, that is no evidence.
	}
	return data, err
}

// serversMayHelp reports a repair that could not reach them, which says nothing about the save.
func serversMayHelp(err error) bool {
	return errors.Is(err, content.ErrUnavailable) && rpc.CodeOf(err) != rpc.NotFound && !errors.Is(err, content.ErrNoFetch)
}
