package bed

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

const (
	cardName = "bed0"
	// cardPackets is how many a card holds for the bed to read. The kernel drops any more.
	cardPackets = 1 << 14
)

// onOwnThread runs do on a thread that is never used again, so it may leave that in any namespace.
func onOwnThread(do func() error) error {
	done := make(chan error)
	go func() {
		runtime.LockOSThread()
		done <- do()
	}()
	return <-done
}

func within(namespace *os.File, do func() error) error {
	return onOwnThread(func() error {
		if err := unix.Setns(int(namespace.Fd()), unix.CLONE_NEWNET); err != nil {
			return os.NewSyscallError("setns", err)
		}
		return do()
	})
}

// newNamespace returns a new network, and the far end of its card. The card reaches the /15 of its address.
func newNamespace(address netip.Addr, packetBytes int) (namespace, card *os.File, err error) {
	err = onOwnThread(func() (err error) {
		if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
			return os.NewSyscallError("unshare", err)
		}
		if namespace, err = os.Open("/proc/thread-self/ns/net"); err != nil {
			return err
		}
		if card, err = newCard(); err != nil {
			return err
		}
		return configure(address, packetBytes)
	})
	return namespace, card, err
}

func newCard() (*os.File, error) {
	const path = "/dev/net/tun"
	fd, err := unix.Open(path, unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", path, err)
	}
	// Go's poller cannot wait for a tunnel that it was given before this.
	if err := control(fd, cardName, unix.TUNSETIFF, func(r *unix.Ifreq) { r.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI) }); err != nil {
		return nil, errors.Join(err, unix.Close(fd))
	}
	return os.NewFile(uintptr(fd), path), nil
}

func configure(address netip.Addr, packetBytes int) error {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return os.NewSyscallError("socket", err)
	}
	defer unix.Close(socket)
	up := func(r *unix.Ifreq) { r.SetUint16(unix.IFF_UP) }
	inet4 := func(octets [4]byte) func(*unix.Ifreq) {
		return func(r *unix.Ifreq) { _ = r.SetInet4Addr(octets[:]) } // It fails only for another length.
	}
	return errors.Join(
		control(socket, cardName, unix.SIOCSIFADDR, inet4(address.As4())),
		control(socket, cardName, unix.SIOCSIFNETMASK, inet4([4]byte{255, 254})),
		control(socket, cardName, unix.SIOCSIFMTU, func(r *unix.Ifreq) { r.SetUint32(uint32(packetBytes)) }),
		control(socket, cardName, unix.SIOCSIFTXQLEN, func(r *unix.Ifreq) { r.SetUint32(cardPackets) }),
		control(socket, cardName, unix.SIOCSIFFLAGS, up),
		control(socket, "lo", unix.SIOCSIFFLAGS, up),
	)
}

func control(fd int, card string, operation uint, fill func(*unix.Ifreq)) error {
	request, err := unix.NewIfreq(card)
	if err != nil {
		return err
	}
	fill(request)
	return os.NewSyscallError(fmt.Sprintf("ioctl %#x on %s", operation, card), unix.IoctlIfreq(fd, operation, request))
}
