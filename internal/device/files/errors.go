package files

import (
	"fmt"
	"syscall"

	"vouch/internal/device/content"
	"vouch/internal/device/supply"
)

var (
	errClosed     = fmt.Errorf("the client is stopping: %w", syscall.EIO)
	errRebuilding = supply.ErrRebuilding
	errNoFetch    = content.ErrNoFetch
)
