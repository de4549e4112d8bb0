package fetch

import (
	"context"

	"vouch/internal/device/store/content"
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

type firstKey struct{}

// First says whether the block that is fetched under the returned context is its file's first, which goes ahead of other files' later ones.
func First(ctx context.Context, is bool) context.Context {
	return context.WithValue(ctx, firstKey{}, is)
}

// IsFirst returns what First said.
func IsFirst(ctx context.Context) bool { return ctx.Value(firstKey{}) == true }

// Patience is how a read's fetches take an outage. Those that have any wait out one of a minute.
type Patience int

const (
	// Impatient fetches fail once the device counts as offline.
	Impatient Patience = iota
	// OnDemand is that of a file which is kept so. Many programs go on without a file that they cannot read.
	OnDemand
	// Arriving is that of a file that was opened ahead of its download. Its program has no other revision to go back to.
	Arriving
)

type patienceKey struct{}

// With gives it to the fetches under a context.
func (p Patience) With(ctx context.Context) context.Context {
	return context.WithValue(ctx, patienceKey{}, p)
}

// PatienceOf returns what With gave.
func PatienceOf(ctx context.Context) Patience {
	p, _ := ctx.Value(patienceKey{}).(Patience)
	return p
}

// IsPatient reports whether a context has any.
func IsPatient(ctx context.Context) bool { return PatienceOf(ctx) != Impatient }
