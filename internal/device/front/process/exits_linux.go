package process

import (
	"encoding/binary"
	"errors"
	"time"

	"golang.org/x/sys/unix"

	"vouch/internal/device/rules/finished"
	"vouch/internal/device/vfs"
)

// Before Linux 6.15 a pidfd forgets how its process ended. The kernel's process connector tells
// root of each thread's exit, and from 6.6 any user that the system allows, so the table listens to that instead.
// On any kernel that is also the only news of a program that was never seen.
// An exit that finds the socket full is lost, and the status stays unknown.

const (
	procConnector = 1 // CN_IDX_PROC and CN_VAL_PROC.
	listen        = 1
	forkEvent     = 1
	exitEvent     = 0x80000000
	onlyFailures  = 0x20000000 // PROC_EVENT_NONZERO_EXIT.
	// firstNamespace is the inode of the pid namespace whose ids the connector uses.
	firstNamespace = 0xeffffffc
	// Events gather in the socket for as long as the busiest machine needs to fill it. Whoever needs news reads it at once.
	socketRoom, eventRoom = 32 << 20, 1 << 10
	eventGap              = 50 * time.Microsecond
	// announcing is how long after its parent's wait an exit may still be announced.
	announcing = 50 * time.Millisecond
)

type connectorHeader struct {
	Netlink                     unix.NlMsghdr
	Index, Value, Sequence, Ack uint32
	Length, Flags               uint16
}

type event struct {
	Header           connectorHeader
	Event, Processor uint32
	Time             uint64
}

// These are offsets in an event, and in that of a fork.
const kindAt, forkerAt, newThreadAt, newProcessAt = 36, 56, 60, 64

type exitMessage struct {
	event
	Thread, Process, Status uint32
	_, _, Parent            uint32
}

type birth struct{ id, parent uint32 }

const maxBirths = 1 << 14

// exits is the connector's socket, if births is not nil.
type exits struct {
	socket int
	bell   bell
	works  bool // Something has come. The kernel ignores some listeners without a word.
	isLent bool // It hears only of this user's processes.

	births   *[maxBirths]birth // An exit names no parent if that was quick to collect it.
	failures []failure         // The latest, oldest first.
	deafAt   uint64            // When one was last lost or forgotten, in ticks.
}

func (t *Table) listenForExits() {
	var namespace unix.Stat_t
	if unix.Stat("/proc/self/ns/pid", &namespace) != nil || namespace.Ino != firstNamespace {
		return
	}
	socket, err := openConnector(func(socket int) error {
		return unix.SetsockoptSockFprog(socket, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(forksAndExits)), Filter: &forksAndExits[0]})
	})
	isLent := errors.Is(err, unix.EPERM)
	if isLent {
		socket, err = borrowConnector()
	}
	if err != nil {
		return
	}
	if unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, socketRoom) != nil {
		_ = unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_RCVBUF, socketRoom) // The kernel grants what it may.
	}
	room, _ := unix.GetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_RCVBUF)
	t.exits = exits{socket: socket, isLent: isLent, births: new([maxBirths]birth)}
	go t.gatherExits(time.Duration(room/eventRoom) * eventGap)
}

// openConnector returns a socket that hears what a filter passes. Whoever it is lent to can make it hear nothing else.
func openConnector(attachFilter func(socket int) error) (int, error) {
	socket, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, unix.NETLINK_CONNECTOR)
	if err != nil {
		return -1, err
	}
	err = errors.Join(
		attachFilter(socket),
		unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_LOCK_FILTER, 1),
		unix.Bind(socket, &unix.SockaddrNetlink{Groups: procConnector}),
		subscribe(socket), // Before 6.6 a request that names events is ignored.
		subscribe(socket, exitEvent|forkEvent),
	)
	if err != nil {
		_ = unix.Close(socket)
	}
	return socket, err
}

// forksAndExits is a socket filter, which reads numbers with their high byte first. It leaves out new threads.
var forksAndExits = []unix.SockFilter{
	{Code: unix.BPF_LD | unix.BPF_ABS, K: kindAt},
	{Code: unix.BPF_JMP | unix.BPF_JEQ, K: highFirst(exitEvent), Jt: 5},
	{Code: unix.BPF_JMP | unix.BPF_JEQ, K: highFirst(forkEvent), Jf: 5},
	{Code: unix.BPF_LD | unix.BPF_ABS, K: newThreadAt},
	{Code: unix.BPF_MISC | unix.BPF_TAX},
	{Code: unix.BPF_LD | unix.BPF_ABS, K: newProcessAt},
	{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_X, Jf: 1},
	{Code: unix.BPF_RET, K: eventRoom},
	{Code: unix.BPF_RET},
}

func highFirst(n uint32) uint32 {
	return binary.BigEndian.Uint32(binary.NativeEndian.AppendUint32(nil, n))
}

// HearsExits reports whether the kernel tells of the end of any program that can use the mount.
func (t *Table) HearsExits() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.hearExits()
	return t.hearsAll()
}

func (t *Table) hearsAll() bool { return t.exits.works && (!t.exits.isLent || !t.HasOtherUsers) }

func (t *Table) gatherExits(pause time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for t.exits.births != nil {
		news := newBell(t.exits.socket)
		t.exits.bell = news
		t.mu.Unlock()
		news.await(time.Time{})
		time.Sleep(pause)
		t.mu.Lock()
		t.hearExits()
	}
}

// subscribe asks for one set of events, or with none for all.
func subscribe(socket int, events ...uint32) error {
	request := append([]uint32{listen}, events...)
	header := connectorHeader{Index: procConnector, Value: procConnector, Length: uint16(binary.Size(request))}
	header.Netlink = unix.NlMsghdr{Len: uint32(binary.Size(header) + binary.Size(request)), Type: unix.NLMSG_DONE}
	message, _ := binary.Append(nil, binary.NativeEndian, header) // It only fails for a type of no fixed size.
	message, _ = binary.Append(message, binary.NativeEndian, request)
	return unix.Sendto(socket, message, 0, &unix.SockaddrNetlink{})
}

func (t *Table) stopListening() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.exits.births != nil {
		_, _ = t.exits.bell.Close(), unix.Close(t.exits.socket)
	}
	t.exits = exits{}
}

// hearExits also runs before a watch is made, so that none is given the exit of an earlier process with its id.
func (t *Table) hearExits() {
	var buffer [128]byte
	for t.exits.births != nil {
		size, err := unix.Read(t.exits.socket, buffer[:])
		if errors.Is(err, unix.ENOBUFS) {
			t.exits.deafAt = StartedIn(0)
			continue
		} else if err != nil {
			return
		}
		if !t.exits.works && !t.forgets {
			_ = subscribe(t.exits.socket, onlyFailures|forkEvent) // Otherwise it hears more than it needs.
		}
		t.exits.works = true
		if word := func(at int) uint32 { return binary.NativeEndian.Uint32(buffer[at:]) }; word(kindAt) == forkEvent {
			if id := word(newProcessAt); id == word(newThreadAt) {
				t.exits.births[id%maxBirths] = birth{id, word(forkerAt)}
			}
			continue
		}
		var m exitMessage
		if _, err := binary.Decode(buffer[:size], binary.NativeEndian, &m); err != nil || m.Event != exitEvent {
			continue
		}
		if m.Status != 0 && m.Thread == m.Process {
			t.noteFailure(m)
		}
		// A thread that leaves by itself has the status zero, whatever becomes of its process.
		if w := t.known[vfs.Process(m.Process)]; w != nil && (m.Status != 0 || m.Thread == m.Process && w.announced == nil) {
			w.announced = new(ended(unix.WaitStatus(m.Status)))
		}
	}
}

// announcedStatus describes a process that has been waited for.
func (w *watch) announcedStatus() finished.Status {
	if w.table.hearExits(); w.announced != nil {
		return *w.announced
	}
	if w.missed.IsZero() {
		w.missed = time.Now()
	}
	return finished.Status{State: finished.Unknown, Missed: true, Provisional: (w.table.exits.works || w.hasVigil) && time.Since(w.missed) < announcing}
}
