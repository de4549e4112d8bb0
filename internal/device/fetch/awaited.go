package fetch

import (
	"context"

	"vouch/internal/device/content"
)

type awaitedKey struct{}

// Awaited says that a program is waiting for whatever is fetched under the returned context.
func Awaited(ctx context.Context) context.Context { return context.WithValue(ctx, awaitedKey{}, true) }

// IsAwaited reports a context that came from Awaited, or is of a download's block that a read has come to need.
func IsAwaited(ctx context.Context) bool {
	select {
	case <-content.Wanted(ctx):
		return true
	default:
		return ctx.Value(awaitedKey{}) != nil
	}
}
