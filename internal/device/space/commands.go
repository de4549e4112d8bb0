package space

import (
	"context"

	"vouch/internal/device/report"
)

// Choices are a Keeper's methods for commands.
type Choices interface {
	Pin(ctx context.Context, path string, progress report.Progress) error
	Unpin(path string) error
	RecordPin(path string) error
	Evict(path string, progress report.Progress) (freed int64, _ error)
	Usage(path string) (Usage, error)
	SetBudget(bytes int64)
}
