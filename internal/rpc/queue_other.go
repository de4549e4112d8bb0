//go:build !linux

package rpc

import (
	"net"
	"time"
)

// queueDelay is not known here. It matters on servers, which send to hundreds at once.
func queueDelay(net.Conn) time.Duration { return 0 }
