package tether

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"vouch/internal/device/front/tether/known"
)

const (
	socketName = "kept-%x"
	ledgerName = "ledger1-%x" // Another layout needs another name.
	// keeperPatience bounds the wait for a keeper that has been stopped.
	keeperPatience = 30 * time.Second
)

// What a client says to a keeper, which may be of an earlier release.
const (
	askToSettle = 's' // The answer comes once every request so far has been dealt with.
	askToLend   = 'l' // The answer has the descriptor. The keeper reads no request until the client hangs up.
	sayTaken    = 't' // It follows that. The keeper ends.
)

// Connection names one, in a device's shared memory.
type Connection struct {
	Memory string
	ID     uint64
}

func (c Connection) path(format string) string {
	return filepath.Join(c.Memory, fmt.Sprintf(format, c.ID))
}

// Begin names a new connection, and gives it a ledger.
func Begin(memory string) (Connection, *known.Ledger, error) {
	c := Connection{memory, rand.Uint64() | 1}
	known, err := known.Open(c.path(ledgerName), os.O_CREATE|os.O_EXCL)
	return c, known, err
}

// Listen returns the socket for the connection's next keeper. Callers queue there until it runs.
func (c Connection) Listen() (*os.File, error) {
	fresh := filepath.Join(c.Memory, "socket")
	_ = os.Remove(fresh)
	listener, err := net.ListenUnix("unix", &net.UnixAddr{Name: fresh})
	if err != nil {
		return nil, err
	}
	defer listener.Close()
	if err := os.Rename(fresh, c.path(socketName)); err != nil {
		return nil, err
	}
	return listener.File()
}

// End notes that nothing is open through the connection any more.
func (c Connection) End() {
	_, _ = os.Remove(c.path(socketName)), os.Remove(c.path(ledgerName))
}

// Fate is what has become of an earlier connection.
type Fate int

// The fates.
const (
	Unknown Fate = iota // Nobody watched it to its end.
	Kept                // Its bequests are up to date.
	Ended
)

// Settle ends a keeper's wait for a client, and has it catch up with the kernel.
func (c Connection) Settle() Fate {
	keeper, err := c.ask(askToSettle)
	if err == nil {
		defer keeper.Close()
		if _, err = keeper.Read(make([]byte, 1)); err == nil {
			return Kept
		}
	}
	if _, err := os.Lstat(c.path(socketName)); errors.Is(err, fs.ErrNotExist) && c.ID != 0 {
		return Ended
	}
	return Unknown
}

func (c Connection) dial() (*net.UnixConn, error) {
	return net.DialUnix("unix", nil, &net.UnixAddr{Name: c.path(socketName)})
}

func (c Connection) ask(question byte) (*net.UnixConn, error) {
	keeper, err := c.dial()
	if err != nil {
		return nil, err
	}
	_ = keeper.SetDeadline(time.Now().Add(keeperPatience))
	if _, err := keeper.Write([]byte{question}); err != nil {
		return nil, errors.Join(err, keeper.Close())
	}
	return keeper, nil
}

func connectionsIn(memory string) (found []Connection) {
	items, _ := os.ReadDir(memory)
	for _, item := range items {
		c := Connection{Memory: memory}
		if _, err := fmt.Sscanf(item.Name(), socketName, &c.ID); err == nil {
			found = append(found, c)
		}
	}
	return found
}

// HasKeeper reports whether any of a device's connections has one, or a guard that will become one.
func HasKeeper(memory string) bool {
	return slices.ContainsFunc(connectionsIn(memory), func(c Connection) bool {
		keeper, err := c.dial()
		return err == nil && keeper.Close() == nil
	})
}

// Loan is a connection that its keeper has stopped serving. Programs wait until it is taken or returned.
type Loan struct {
	Connection
	Device int
	Known  *known.Ledger
	keeper *net.UnixConn
}

// Borrow returns a kept connection that suits, or nil. Programs stop waiting on the others. The caller is the device's only client.
func Borrow(memory string, suits func(*known.Header) bool) (loan *Loan) {
	for _, c := range connectionsIn(memory) {
		if loan == nil {
			if loan = c.borrow(suits); loan != nil {
				continue
			}
		}
		if c.Settle() != Kept {
			_ = os.Remove(c.path(ledgerName))
			if !slices.ContainsFunc(Bequests(memory), func(b Bequest) bool { return b.Connection == c.ID }) {
				c.End()
			}
		}
	}
	return loan
}

func (c Connection) borrow(suits func(*known.Header) bool) *Loan {
	c.dropInherited()
	keeper, err := c.ask(askToLend)
	if err != nil {
		return nil
	}
	loan := &Loan{Connection: c, keeper: keeper}
	if loan.Device, err = receive(keeper); err == nil {
		loan.Known, err = known.Open(c.path(ledgerName), 0)
	}
	if err != nil || loan.Known.Incomplete || !suits(loan.Known.Header) {
		loan.Return()
		return nil
	}
	return loan
}

// dropInherited turns the connection's files that this process was started with into /dev/null, while the keeper can still answer.
// The guard would close them too, and wait for a client that waits for the guard.
func (c Connection) dropInherited() {
	null, err := os.OpenFile(os.DevNull, os.O_RDWR, 0)
	if err != nil {
		return
	}
	defer null.Close()
	device, deviceErr := known.DeviceIn(c.path(ledgerName))
	items, listErr := os.ReadDir("/proc/self/fd")
	if errors.Join(deviceErr, listErr) != nil {
		return
	}
	for _, item := range items {
		fd, _ := strconv.Atoi(item.Name())
		var stat unix.Statx_t
		if flags, err := unix.FcntlInt(uintptr(fd), unix.F_GETFD, 0); err == nil && flags&unix.FD_CLOEXEC == 0 &&
			unix.Statx(fd, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, 0, &stat) == nil && unix.Mkdev(stat.Dev_major, stat.Dev_minor) == device {
			_ = unix.Dup3(int(null.Fd()), fd, 0)
		}
	}
}

func receive(keeper *net.UnixConn) (int, error) {
	control := make([]byte, unix.CmsgSpace(4))
	_, n, _, _, err := keeper.ReadMsgUnix(make([]byte, 1), control)
	if err != nil {
		return -1, err
	}
	return DescriptorIn(control[:n])
}

// DescriptorIn returns the one that came with a message.
func DescriptorIn(control []byte) (int, error) {
	if messages, err := unix.ParseSocketControlMessage(control); err == nil && len(messages) == 1 {
		if fds, err := unix.ParseUnixRights(&messages[0]); err == nil && len(fds) == 1 {
			return fds[0], nil
		}
	}
	return -1, errors.New("no descriptor was sent")
}

// Return gives the connection back to its keeper, as the borrower's death does.
func (l *Loan) Return() {
	if l.Known != nil {
		_ = l.Known.Close()
	}
	_, _ = unix.Close(l.Device), l.keeper.Close()
}

// Take ends the keeper. The descriptor and the ledger are the caller's.
func (l *Loan) Take() {
	_ = l.keeper.SetDeadline(time.Time{})
	_, _ = l.keeper.Write([]byte{sayTaken}) // Or it has ended already.
	_ = l.keeper.Close()
}

// IsAlive reports whether a descriptor's connection has neither been aborted nor lost its last user.
func IsAlive(device int) bool {
	fds := []unix.PollFd{{Fd: int32(device)}}
	_, _ = unix.Poll(fds, 0)
	return fds[0].Revents == 0
}
