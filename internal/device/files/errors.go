package files

import (
	"fmt"
	"syscall"

	"vouch/internal/device/store/content"
	"vouch/internal/device/upkeep/supply"
)

var (
	errClosed     = fmt.Errorf("the client is stopping: %w", syscall.EIO)
	errRebuilding = supply.ErrRebuilding
	errNoFetch    = content.ErrNoFetch
)
