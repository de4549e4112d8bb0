package link

import "context"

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
