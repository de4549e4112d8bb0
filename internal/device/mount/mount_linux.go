package mount

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"vouch/internal/device/process"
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

// Mount is one mount point. It is the core's vfs.Kernel and vfs.Processes.
type Mount struct {
	*invalidator
	*process.Table
	state, dir string
	loop       *loop
	paths      *walker
	cancel     context.CancelFunc
	guards     sync.WaitGroup
	closed     chan struct{}
}

// New prepares a mount on dir for the device in state. Both paths are absolute.
func New(state, dir string) *Mount {
	return &Mount{invalidator: newInvalidator(), Table: process.NewTable(), state: state, dir: dir, closed: make(chan struct{})}
}

// Serve mounts the core, and returns once applications can use it. memory is a directory that lasts until the machine stops, or is empty.
func (m *Mount) Serve(core vfs.FileSystem, memory string) error {
	if err := os.MkdirAll(m.dir, 0o700); err != nil {
		return err
	}
	device, err := attach(m.state, m.dir)
	if err != nil {
		return fmt.Errorf("mount %s: %w", m.dir, err)
	}
	// Before anything waits on the mount, this process included.
	started := make(chan error)
	m.guards.Go(func() { guard(m.dir, started, m.closed) })
	if err := <-started; err != nil {
		slog.Warn("if this device is killed, programs that use its mount may hang until it is started again", "error", err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	if m.loop, err = startLoop(device, newAdapter(ctx, core, m.Table, m.invalidator), newLocks(m.dir, memory)); err != nil {
		cancel()
		close(m.closed)
		return errors.Join(err, detach(realPath(m.dir)), unix.Close(device))
	}
	m.cancel = cancel
	m.paths = newWalker(m.dir, core)
	m.guards.Go(func() { m.paths.run(ctx) }) // Only the end of the connection is sure to end its call.
	m.inheritDirectoryLocks(ctx, memory)
	// This use also tells the kernel the root's mode. A notice would make it drop that answer, and refuse all but root.
	err = declinePolling(m.dir)
	m.loop.workers.Go(func() { m.sendNotices(m.loop, m.paths) })
	if err != nil {
		return errors.Join(fmt.Errorf("use %s: %w", m.dir, err), m.Close())
	}
	widenReadAhead(m.dir)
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

// Close unmounts. Files still open fail from then on.
func (m *Mount) Close() error {
	defer m.guards.Wait()
	defer close(m.closed)
	m.cancel()
	var err error
	// The invalidator may be waiting for a lock that only an answer frees.
	m.stopNotices()
	if m.loop.awaitCloses(context.Background()) == nil {
		m.loop.stop()
		err = detach(realPath(m.dir))
	}
	m.Free()
	return errors.Join(err, m.loop.close())
}
