package rpc

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// pathOf returns zeros if the connection is closed, or is not the kernel's.
func pathOf(conn net.Conn) (p path) {
	socket, ok := conn.(syscall.Conn)
	if !ok {
		return p
	}
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { // It fails once the connection is closed.
			if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				p.queue = time.Duration(info.Rtt-min(info.Min_rtt, info.Rtt)) * time.Microsecond
				p.acknowledged = time.Now().Add(-time.Duration(info.Last_ack_recv) * time.Millisecond)
			}
		})
	}
	return p
}
