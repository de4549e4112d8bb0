package process

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// bell wakes a goroutine once, when any of some descriptors can be read. Go's own poller would wake
// a thread for each event, wanted or not, and a call that blocks keeps Go's monitor awake.
type bell struct{ *os.File }

// newBell returns one that has rung already, if the client is short of descriptors.
func newBell(descriptors ...int) bell {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return bell{}
	}
	_ = unix.SetNonblock(epoll, true) // Cannot fail.
	b := bell{os.NewFile(uintptr(epoll), "bell")}
	for _, fd := range descriptors {
		if unix.EpollCtl(epoll, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: unix.EPOLLIN}) != nil {
			_ = b.Close()
			break
		}
	}
	return b
}

// await closes the bell. A zero deadline is none.
func (b bell) await(deadline time.Time) (rang bool) {
	defer b.Close()
	connection, err := b.SyscallConn()
	if err != nil || b.SetReadDeadline(deadline) != nil {
		return true
	}
	return connection.Read(func(epoll uintptr) bool {
		ready, _ := unix.EpollWait(int(epoll), make([]unix.EpollEvent, 1), 0)
		return ready != 0
	}) == nil
}
