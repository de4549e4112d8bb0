package link

import (
	"context"

	"vouch/internal/rpc"
)

type refusalKey struct{}

// WatchRefusals makes calls under the returned context tell hear of each
// failure that they are about to retry. It may be called concurrently.
func WatchRefusals(ctx context.Context, hear func(error)) context.Context {
	return context.WithValue(ctx, refusalKey{}, hear)
}

func refused(ctx context.Context, err error) {
	if hear, ok := ctx.Value(refusalKey{}).(func(error)); ok {
		hear(err)
	}
}

type permitKey struct{}

// ErrWithdrawn ends a call that is no longer permitted. An earlier try may have arrived.
var ErrWithdrawn = rpc.Errorf(rpc.Invalid, "it is no longer to be sent")

// WithPermit makes calls under the returned context ask before each try, since they may wait for any time. Nil permits all.
func WithPermit(ctx context.Context, permit func() bool) context.Context {
	return context.WithValue(ctx, permitKey{}, permit)
}

// CheckPermit returns ErrWithdrawn or nil.
func CheckPermit(ctx context.Context) error {
	if permit, _ := ctx.Value(permitKey{}).(func() bool); permit != nil && !permit() {
		return ErrWithdrawn
	}
	return nil
}
