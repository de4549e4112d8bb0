package fetch

import "context"

type awaitedKey struct{}

// Awaited says that a program is waiting for whatever is fetched under the returned context.
func Awaited(ctx context.Context) context.Context { return context.WithValue(ctx, awaitedKey{}, true) }

// IsAwaited reports a context that came from Awaited.
func IsAwaited(ctx context.Context) bool { return ctx.Value(awaitedKey{}) != nil }
