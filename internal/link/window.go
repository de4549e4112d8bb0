package link

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"vouch/internal/wire"
)

const (
	windowBytes = 4 << 20
	// leastFetch keeps a device to half of the requests that a gateway allows it.
	leastFetch = 16 << 10
	// narrowShare of the window is used on a narrow link, where a small block waits behind all that was asked for.
	narrowShare = 16

	slowFetch = time.Second
)

// fetchWindow bounds the content that is asked for on the main connection, since updates wait behind it.
type fetchWindow struct{ room *semaphore.Weighted }

// get fetches a block of about size bytes.
func (n *connection) get(ctx context.Context, request *wire.GetBlockRequest, size int) (*wire.Block, error) {
	if size > bulkBytes {
		return transfer(ctx, n, cargo{down: size}, wire.GatewayGet, request)
	}
	room, place := n.client.fetches.room, int64(max(size, leastFetch))
	if n.narrow.Load() {
		place *= narrowShare
	}
	// At most half, so that one block that is hard to find holds up no others.
	place = min(place, windowBytes/2)
	if err := room.Acquire(ctx, place); err != nil {
		return nil, err
	}
	defer room.Release(place)
	return transfer(ctx, n, cargo{down: size}, wire.GatewayGet, request)
}
