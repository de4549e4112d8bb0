package rpc

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// queueDelay returns how far a connection's round trip is above its best, or zero if that is not known.
func queueDelay(conn net.Conn) (delay time.Duration) {
	socket, ok := conn.(syscall.Conn)
	if !ok {
		return 0
	}
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { // It fails once the connection is closed.
			if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil && info.Rtt > info.Min_rtt {
				delay = time.Duration(info.Rtt-info.Min_rtt) * time.Microsecond
			}
		})
	}
	return delay
}
