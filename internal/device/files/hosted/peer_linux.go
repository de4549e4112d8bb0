package hosted

import (
	"cmp"
	"net"

	"golang.org/x/sys/unix"

	"vouch/internal/device/vfs"
)

func peerOf(conn *net.UnixConn) (vfs.Process, error) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return 0, err
	}
	var peer *unix.Ucred
	closed := raw.Control(func(fd uintptr) { peer, err = unix.GetsockoptUcred(int(fd), unix.SOL_SOCKET, unix.SO_PEERCRED) })
	if err = cmp.Or(closed, err); err != nil {
		return 0, err
	}
	return vfs.Process(peer.Pid), nil
}
