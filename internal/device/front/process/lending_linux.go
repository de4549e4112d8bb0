package process

import (
	"cmp"
	"fmt"
	"net"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// Some kernels open the process connector only to root. The package's service then opens one for each client, and passes
// the socket itself: a relay's news would come after the shell's next step. It tells a user only of their own processes.

const (
	// LenderVariable names another socket than the package's.
	LenderVariable = "VOUCH_EXITS"
	lenderSocket   = "/run/vouch-exits.sock"
	lenderPatience = 5 * time.Second
)

// LendConnector sends a new connector through a connection.
func LendConnector(connection int) error {
	peer, err := unix.GetsockoptUcred(connection, unix.SOL_SOCKET, unix.SO_PEERCRED)
	if err != nil {
		return fmt.Errorf("learn whose the client is: %w", err)
	}
	filter, err := loadFilter(forksAndExitsOf(peer.Uid))
	if err != nil {
		return fmt.Errorf("this kernel cannot keep other users' processes from a client, so nothing is lent: %w", err)
	}
	defer unix.Close(filter)
	socket, err := openConnector(func(socket int) error { return unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_ATTACH_BPF, filter) })
	if err != nil {
		return fmt.Errorf("open the process connector: %w", err)
	}
	defer unix.Close(socket)
	if err := unix.Sendmsg(connection, []byte{1}, unix.UnixRights(socket), nil, unix.MSG_NOSIGNAL); err != nil {
		return fmt.Errorf("pass the process connector to a client: %w", err)
	}
	return nil
}

func borrowConnector() (int, error) {
	connection, err := net.DialUnix("unix", nil, &net.UnixAddr{Name: cmp.Or(os.Getenv(LenderVariable), lenderSocket)})
	if err != nil {
		return -1, err
	}
	defer connection.Close()
	_ = connection.SetDeadline(time.Now().Add(lenderPatience)) // It only fails once that is closed.
	control := make([]byte, unix.CmsgSpace(4))
	_, size, _, _, err := connection.ReadMsgUnix(make([]byte, 1), control)
	if messages, _ := unix.ParseSocketControlMessage(control[:max(size, 0)]); len(messages) == 1 {
		if sockets, _ := unix.ParseUnixRights(&messages[0]); len(sockets) > 0 {
			return sockets[0], nil
		}
	}
	return -1, cmp.Or(err, error(unix.EPERM))
}
