//go:build !linux

package rpc

import (
	"net"
	"syscall"
)

// pathOf is not known here. It matters on servers, which send to hundreds at once.
func pathOf(net.Conn) Path { return Path{} }

func widen(syscall.RawConn) error { return nil }

func keepWindow(net.Conn) bool { return false }

func hasUnread(net.Conn) bool { return false }

func unacknowledged(net.Conn) int { return 0 }
