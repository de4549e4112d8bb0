package mount

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"vouch/internal/device/front/process"
	"vouch/internal/device/front/tether"
	"vouch/internal/device/front/tether/known"
	"vouch/internal/device/vfs"
)

const (
	// Programs wait this long for the next client after a restart was asked for, and after a stop, which may be the first half of one.
	restartPatience = time.Minute
	stopPatience    = 3 * time.Second
	// runShift leaves each client of a connection a million million nodes and handles.
	runShift = 40
)

// legacy is what the kernel has from earlier clients of the connection.
type legacy struct {
	names   []known.Name
	lost    map[vfs.Handle]bool
	locking map[vfs.Handle]bool // Those whose locks on bytes go on.
}

// terms covers what is fixed at mounting. The kernel tells of processes and users as the mounter's namespaces number them.
func (c Config) terms() uint64 {
	processes, _ := os.Readlink("/proc/self/ns/pid")
	users, _ := os.Readlink("/proc/self/ns/user")
	return xxh3.HashString(fmt.Sprintln(c.Dir, c.mountOptions(), os.Getegid(), processes, users,
		options.MaxWrite, options.MaxBackground, options.ExtraCapabilities, options.DisabledCapabilities))
}

// borrow finds a connection that is still mounted, or that root can mount again.
func (m *Mount) borrow() {
	m.loan = tether.Borrow(m.Memory, func(h *known.Header) bool {
		return h.Terms == m.terms() && h.Init != [len(h.Init)]byte{} && (os.Geteuid() == 0 || isMounted(m.Dir, h.Device))
	})
	if m.loan != nil {
		m.run = m.loan.Known.Runs
	}
}

// FirstNumber is above those of all the nodes and handles that the kernel may have from earlier clients.
func (m *Mount) FirstNumber() uint64 { return m.run << runShift }

// IsKept reports whether the last client's mount is still in its place, for Attach to take over.
func (m *Mount) IsKept() bool {
	return m.loan != nil && isMounted(m.Dir, m.loan.Known.Device) && tether.IsAlive(m.loan.Device)
}

// takeOver reports whether the borrowed connection is now this client's.
func (m *Mount) takeOver() bool {
	if m.loan == nil {
		return false
	}
	if !m.IsKept() && (!tether.IsAlive(m.loan.Device) || m.mountAsRoot(m.loan.Device) != nil) {
		m.loan.Return()
		return false
	}
	m.loan.Take()
	m.device, m.connection, m.known = m.loan.Device, m.loan.Connection, m.loan.Known
	// Nothing that the kernel has cached can be trusted: notices ended with the last client. These ones wait for no program.
	_, _ = unix.Write(m.device, notice{node: vfs.Root}.encode())
	m.legacy.names = slices.DeleteFunc(m.known.Names(), func(n known.Name) bool {
		_, err := unix.Write(m.device, notice{node: n.Node, mild: !n.IsDir}.encode())
		if errors.Is(err, unix.ENOENT) {
			m.known.Forget(n.Node, n.Lookups)
		}
		return errors.Is(err, unix.ENOENT)
	})
	files := m.known.Files()
	var changed map[vfs.Node]bool
	m.legacy.lost, changed = known.Revive(m.core, m.legacy.names, files, m.known.Seamless, m.known.KeepsLocks())
	m.legacy.locking = map[vfs.Handle]bool{}
	for _, f := range files {
		if m.legacy.lost[f.Handle] {
			m.known.Lose(f.Handle)
		} else if f.LocksBytes {
			m.legacy.locking[f.Handle] = true
		}
	}
	for _, n := range m.legacy.names {
		if !m.known.Seamless && !n.IsDir || changed[n.Node] { // Its pages may hold writes that the crash undid.
			m.InvalidateNode(n.Node)
		}
	}
	m.known.Seamless, m.known.Patience = false, 0
	return true
}

// expireNames has the kernel ask again about each name that an earlier client gave it. Dropping them would unmount what is mounted on them.
func (m *Mount) expireNames(names []known.Name) {
	for _, n := range names {
		select {
		case <-m.stopping:
			return
		default:
			m.loop.send(notice{node: n.Directory, name: n.Name, mild: true}.encode())
		}
	}
}

// startGuard runs before anything waits on the mount, this process included.
func (m *Mount) startGuard() {
	var err error
	if m.known == nil && m.Keeps && m.Memory != "" {
		if m.connection, m.known, err = tether.Begin(m.Memory); err != nil {
			slog.Warn("open files and containers' volumes will not outlast a restart of this device", "error", err)
			m.endConnection()
		}
	}
	if m.known != nil {
		root, _ := process.FileAt(m.Dir)
		m.known.Terms, m.known.Device, m.known.Runs = m.terms(), root.Device, m.run+1
	}
	if m.guard, err = tether.StartGuard(m.Dir, m.connection, m.device); err != nil {
		slog.Warn("if this device is killed, programs that use its mount may hang until it is started again", "error", err)
		m.endConnection()
	}
}

func (m *Mount) endConnection() {
	if m.connection.ID != 0 {
		m.connection.End()
	}
	m.connection = tether.Connection{}
}

// handOverWriters syncs databases, journals first: the next start takes one that nobody has synced for torn.
func (m *Mount) handOverWriters() {
	files := m.known.Files()
	locksBytes := map[vfs.Process]bool{}
	for _, f := range files {
		locksBytes[f.Opener] = locksBytes[f.Opener] || f.LocksBytes
	}
	var err error
	for _, locking := range []bool{false, true} {
		for _, f := range files {
			if err == nil && f.LocksBytes == locking && locksBytes[f.Opener] && !f.Lost {
				err = m.core.Sync(f.Handle)
			}
		}
	}
	if m.core.HoldOpenDrafts() && err == nil && m.loop.locks.bequeathBytes() {
		m.known.LocksKeptIn = m.known.Runs
	}
}

// letGo follows the last answer. The guard keeps the connection if anything still uses it.
func (m *Mount) letGo(patience time.Duration) error {
	if m.connection.ID != 0 && tether.IsAlive(m.device) {
		for _, f := range m.known.Files() {
			if attr, err := m.core.GetAttr(f.Node); err == nil {
				m.known.Shown(attr)
				m.loop.adapter.noteName(f.Node)
			}
		}
		if m.loop.adapter.minorVersion.Load() < tether.ResendingVersion {
			m.loop.refuseWaiters()
		}
		m.known.Seamless, m.known.Patience = true, patience
		m.guard.HandOver()
	} else if m.endConnection(); m.guard != nil {
		m.guard.Dismiss()
	}
	if m.known != nil {
		_ = m.known.Close()
	}
	return unix.Close(m.device)
}
