//go:build !linux

package hosted

import (
	"errors"
	"net"

	"vouch/internal/device/vfs"
)

func peerOf(*net.UnixConn) (vfs.Process, error) { return 0, errors.ErrUnsupported }
