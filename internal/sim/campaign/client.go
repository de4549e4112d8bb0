package campaign

import (
	"context"
	"io"
	"log/slog"

	"vouch/internal/clock"
	"vouch/internal/device/rules/entry"
	"vouch/internal/device/store/record"
	"vouch/internal/disk"
	"vouch/internal/sim/faultdisk"
	"vouch/internal/sim/faultmemory"
)

// mirror is where a client keeps the folder's plain files.
const mirror = "files/" + folderName

// client is a running sync client, as applications and their user see it.
// Names are relative to the folder.
type client interface {
	open(by process, name string, flags int) (file, error)
	rename(by process, from, to string) error
	unlink(by process, name string) error
	mkdir(name string) error
	touch(name string) error
	list() ([]string, error)

	connect(online bool)
	wait(ctx context.Context) error
	scrub(ctx context.Context) error
	// evict keeps every file on demand, until refill.
	evict() error
	refill(ctx context.Context) error
	isHeld(name string) bool
	accept(name string) error
	discard(name string) error
	// quarantined returns what was set aside since the last call.
	quarantined() ([]setAside, error)
	problems() []string
	// These reach into its memory.
	eachQueued(visit func(*entry.Queued))
	eachLayout(visit func(*record.Layout))
	// stop ends the client. It is a crash if its disk was taken away first.
	stop() error
}

type file interface {
	size() (int64, error)
	read(p []byte, offset int64) (int, error)
	// pageIn is the kernel reading a page of a mapping, as it does before a program can write to it.
	pageIn(offset int64) error
	// write is a write call, or the kernel writing back mapped pages.
	write(p []byte, offset int64, mapped bool) error
	truncate(size int64) error
	sync() error
	// flush is a close of the descriptor, and release the end of the open file.
	flush(killed bool) error
	release()
}

type setAside struct {
	path, reason string
	data         []byte
}

// machine is what a client runs on.
type machine struct {
	disk      disk.FS
	shm       faultdisk.Shm
	memory    *faultmemory.Memory
	runtime   disk.FS // Outlives the client, but not the machine.
	boot      uint64
	processes *processes
	servers   *servers
	clock     clock.Clock
	stopwatch clock.Clock
	random    io.Reader
	logger    *slog.Logger
	powered   func() bool // A client that has lost its disk must not reach the network either.
}

type starter func(machine) (client, error)
