package rpc

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// onSocket does nothing if the connection is closed, or is not the kernel's.
func onSocket(conn net.Conn, do func(fd int)) {
	if socket, ok := conn.(syscall.Conn); ok {
		if raw, err := socket.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { do(int(fd)) })
		}
	}
}

func pathOf(conn net.Conn) (p Path) {
	onSocket(conn, func(fd int) {
		info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
		if err != nil {
			return
		}
		p.RoundTrip = time.Duration(min(info.Min_rtt, info.Rtt)) * time.Microsecond
		p.PacketBytes, p.Window = int(info.Snd_mss), int(info.Snd_mss)*int(info.Snd_cwnd)
		p.Ended = info.State != unix.BPF_TCP_ESTABLISHED
	})
	return p
}

// keepWindow replaces only the kernel's usual choices, which return to ten packets after a moment's quiet.
func keepWindow(conn net.Conn) (kept bool) {
	onSocket(conn, func(fd int) {
		switch name, _ := unix.GetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION); name {
		case "bbr":
			kept = true
		case "cubic", "reno":
			kept = unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr") == nil
		}
	})
	return kept
}

// widen gives a socket that is not yet connected room to receive a whole small save at once.
// Linux would otherwise take several round trips to find out that it is needed. Raising the
// low-water mark for a moment grows the buffer; SO_RCVBUF would also stop it from growing further.
func widen(raw syscall.RawConn) error {
	const room = 4 << 20 // It also sets the scale of a listener's windows, so no less than a sender's buffer.
	return raw.Control(func(fd uintptr) {
		for _, mark := range []int{room, 1} {
			_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVLOWAT, mark) // Every socket has the option.
		}
	})
}

// hasUnread reports whether bytes have arrived that this process has yet to read.
func hasUnread(conn net.Conn) (unread bool) {
	onSocket(conn, func(fd int) {
		bytes, _ := unix.IoctlGetInt(fd, unix.SIOCINQ)
		unread = bytes > 0
	})
	return unread
}

// unacknowledged counts the bytes that the kernel has been given, and the peer has not confirmed.
func unacknowledged(conn net.Conn) (bytes int) {
	onSocket(conn, func(fd int) { bytes, _ = unix.IoctlGetInt(fd, unix.SIOCOUTQ) }) // The next write says why not.
	return bytes
}
