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

type patientKey struct{}

// Patient has fetches wait out a short outage. It is for reads of a file that was opened ahead of its download:
// their program has no other revision to go back to.
func Patient(ctx context.Context) context.Context { return context.WithValue(ctx, patientKey{}, true) }

// IsPatient reports a context that came from Patient.
func IsPatient(ctx context.Context) bool { return ctx.Value(patientKey{}) != nil }
