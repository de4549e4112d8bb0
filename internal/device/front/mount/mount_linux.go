package mount

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"vouch/internal/device/front/process"
	"vouch/internal/device/front/tether"
	"vouch/internal/device/front/tether/known"
	"vouch/internal/device/vfs"
)

var options = fuse.MountOptions{
	Name:                     fsName,
	MaxWrite:                 maxTransfer,
	MaxBackground:            maxBackground,
	ExplicitDataCacheControl: true,
	EnableSymlinkCaching:     true,
	EnableLocks:              true,
	// KILLPRIV_V2 spares a request before every write. No file here is setuid.
	ExtraCapabilities: fuse.CAP_ATOMIC_O_TRUNC | fuse.CAP_HANDLE_KILLPRIV_V2 | fuse.CAP_DIRECT_IO_ALLOW_MMAP,
	// Writes that bypassed the core would go unrecorded.
	DisabledCapabilities: fuse.CAP_PASSTHROUGH,
	// The core recovers from a crash, but not from a half-made change.
	PanicHandler: func(cause any) fuse.Status { panic(cause) },
}

// answerTime is how long a stop lets requests wait for the network.
const answerTime = 2 * time.Second

// Mount is one mount point. It is the core's vfs.Kernel and vfs.Processes.
type Mount struct {
	Config
	*invalidator
	*process.Table
	core   vfs.FileSystem
	device int
	loop   *loop
	paths  *walker
	cancel context.CancelFunc // Ends the waits of requests.

	visitors     sync.WaitGroup // This process's own uses of the mount.
	stopVisiting context.CancelFunc

	loan       *tether.Loan
	run        uint64            // How many clients came before on this connection, or more.
	connection tether.Connection // Zero if it ends with this process.
	known      *known.Ledger
	legacy     legacy
	guard      *tether.Guard
	staysUp    bool
}

// New prepares a mount. The caller holds the lock on the device's state.
func New(cfg Config) *Mount {
	m := &Mount{Config: cfg, invalidator: newInvalidator(), Table: process.NewTable()}
	m.HasOtherUsers, m.Source = cfg.AllowOther, cfg.State
	if cfg.Keeps && cfg.Memory != "" && process.Check() == nil { // A client that may not mount takes over no mount either.
		m.borrow()
	}
	return m
}

// Attach mounts the core, or takes over the last client's connection. Programs wait until Serve.
func (m *Mount) Attach(core vfs.FileSystem) (err error) {
	if m.core = core; !m.takeOver() {
		if m.device, err = m.attach(); err != nil {
			return fmt.Errorf("mount %s: %w", m.Dir, err)
		}
	}
	m.startGuard()
	return nil
}

// Serve returns once applications can use the mount.
func (m *Mount) Serve() (err error) {
	ctx, cancel := context.WithCancel(context.Background())
	adapter := newAdapter(ctx, m.core, m.Table, m.invalidator)
	adapter.owner, adapter.known, adapter.lost = fuse.Owner{Uid: m.User, Gid: m.Group}, m.known, m.legacy.lost
	if m.loop, err = startLoop(m.device, adapter, newLocks(m.core, m.Dir, m.Memory, m.connection.ID, m.legacy)); err != nil {
		cancel()
		return errors.Join(err, detach(realPath(m.Dir), unix.MNT_FORCE), unix.Close(m.device))
	}
	m.cancel = cancel
	ctx, m.stopVisiting = context.WithCancel(ctx)
	m.paths = newWalker(m.Dir, m.core)
	m.visitors.Go(func() { m.paths.run(ctx) })
	m.inheritDirectoryLocks(ctx)
	// This use also tells the kernel the root's mode. A notice would make it drop that answer, and refuse all but root.
	err = declinePolling(m.Dir)
	names := m.legacy.names
	m.legacy.names = nil
	m.dropping.Go(func() { m.expireNames(names) })
	m.loop.workers.Go(func() { m.sendNotices(m.loop, m.paths) })
	if err != nil {
		return errors.Join(fmt.Errorf("use %s: %w", m.Dir, err), m.Close())
	}
	widenReadAhead(m.Dir)
	return nil
}

// widenReadAhead lets several reads of one file be verified at once. FUSE itself
// offers at most 128 KiB, and only root may ask for more.
func widenReadAhead(dir string) {
	const kibibytes = "4096"
	var stat unix.Stat_t
	if unix.Stat(dir, &stat) == nil {
		_ = os.WriteFile(fmt.Sprintf("/sys/class/bdi/%d:%d/read_ahead_kb", unix.Major(stat.Dev), unix.Minor(stat.Dev)), []byte(kibibytes), 0)
	}
}

// Settle returns once the core has heard of every file closed before the call,
// and the kernel of every change that the core has made.
func (m *Mount) Settle(ctx context.Context) error {
	if err := m.loop.awaitCloses(ctx); err != nil {
		return err
	}
	if err := m.loop.adapter.core.AwaitWriters(ctx); err != nil {
		return err
	}
	if err := m.drainNotices(ctx); err != nil {
		return err
	}
	m.paths.await(ctx)
	return nil
}

// Ended is closed when the mount stops serving, as after someone unmounts it.
func (m *Mount) Ended() <-chan struct{} { return m.loop.ended }

// StayUp has Close leave the mount in place for the next client, if it can.
func (m *Mount) StayUp() { m.staysUp = m.connection.ID != 0 }

// Close unmounts. Whatever still uses the mount fails, unless the next client takes it over.
func (m *Mount) Close() error {
	defer m.visitors.Wait() // Only the end of the connection, or its keeper, is sure to end their calls.
	defer m.cancel()
	defer time.AfterFunc(answerTime, m.cancel).Stop() // A notice may be waiting for a lock that only an answer frees.
	m.stopNotices()
	var err error
	var patience time.Duration
	if visited := m.awaitVisitors(); m.loop.awaitCloses(context.Background()) == nil {
		switch m.loop.stop(); {
		case m.connection.ID == 0:
			err = detach(realPath(m.Dir), unix.MNT_FORCE)
		case !m.staysUp:
			if err = detach(realPath(m.Dir), 0); visited && os.Geteuid() == 0 {
				patience = stopPatience
			}
		case visited:
			patience = restartPatience
		}
	}
	err = errors.Join(err, m.loop.close())
	if m.Free(); patience == restartPatience {
		m.handOverWriters()
	}
	return errors.Join(err, m.letGo(patience))
}

// awaitVisitors reports whether they have all left in time.
func (m *Mount) awaitVisitors() bool {
	m.stopVisiting()
	left := make(chan struct{})
	go func() { m.visitors.Wait(); close(left) }()
	select {
	case <-left:
		return true
	case <-time.After(answerTime):
		return false
	}
}
