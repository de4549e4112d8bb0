package health

import (
	"fmt"

	"vouch/internal/wire"
)

// DescribeBraked counts what waits behind a stop. Nil is unknown.
func DescribeBraked(files *wire.BrakedFiles) string {
	if files == nil {
		return "an unknown number of changes, since the device is away or does not say"
	}
	return fmt.Sprintf("%d saved, %d deleted, %d otherwise changed", files.Saved, files.Deleted, files.Others)
}
