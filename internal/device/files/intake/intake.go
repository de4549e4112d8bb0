// Package intake answers a program's run of small new files from memory, and makes the same calls on the core a moment later.
//
// It decides nothing about a save. The core hears every call in order, at the time that it was answered, and is shown each program as it was then.
// Each call is in a log before it is answered, so a restart can make those that the core had yet to hear.
// The intake answers only what it can foresee. Any other call, and any change by sync, first waits for the core to catch up.
package intake

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"vouch/internal/device/files/setup"
	"vouch/internal/device/store/quarantine"
	"vouch/internal/device/vfs"
)

const (
	// firstNumber is the middle of those that a client has for its nodes and handles.
	firstNumber = 1 << 39
	// A run ends at any of these, and the next asks the core afresh.
	maxLogBytes, maxNames, maxWriters = 8 << 20, 4096, 64
	// A file that begins a series costs what four early answers gain. Below minCredit the next new files are left to the core, twice as many each time.
	firstCost, minCredit, maxCredit, minRest, maxRest = 4, -128, 128, 64, 4096
)

// Core is the file system behind an Intake.
type Core interface {
	vfs.FileSystem
	vfs.Promises
	Resolve(path string) (vfs.Attr, error)
	Quarantine() *quarantine.Store
}

// Intake is a vfs.FileSystem, once it has a core.
type Intake struct {
	cfg      setup.Config // As it was given.
	core     Core
	programs programs
	queue    queue
	mending  mending

	numbers  atomic.Uint64
	at       atomic.Int64 // When the call that the core is hearing was answered, or zero.
	running  atomic.Bool  // If not, the core has everything.
	changing atomic.Int32 // Changes of names that go past the intake just now.
	spoiled  atomic.Bool  // What it knows may be out of date.
	closing  chan struct{}
	workers  sync.WaitGroup

	// gate is held to answer a call, or to wait for the core. So no wait is for calls that came after it. It guards the rest.
	gate              chan struct{}
	log               log
	directories       map[vfs.Node]*directory
	files             map[vfs.Node]*file // Those in the log. Each has its node's number for its handle.
	names             int
	writers           map[vfs.Process]*writer
	hired             []*actor
	creates           *simplelru.LRU[vfs.Process, int]
	broken            map[vfs.Handle]error // Open files that the core has refused.
	credit            int
	rest, lastRest    int // In files.
	calmAt, createdAt time.Time
}

// Before returns an Intake, and changes the configuration of the core that it is to Serve.
func Before(cfg *setup.Config) (*Intake, error) {
	*cfg = cfg.WithDefaults()
	in := &Intake{
		cfg: *cfg, programs: programs{Processes: cfg.Processes, behind: map[vfs.Process][]*actor{}}, queue: queue{hurry: make(chan struct{}, 1)},
		closing: make(chan struct{}), gate: make(chan struct{}, 1), log: log{disk: cfg.Disk, boot: cfg.Boot},
		directories: map[vfs.Node]*directory{}, files: map[vfs.Node]*file{}, writers: map[vfs.Process]*writer{}, broken: map[vfs.Handle]error{},
	}
	in.creates, _ = simplelru.NewLRU[vfs.Process, int](4*maxWriters, nil) // It only fails for a bad size.
	in.numbers.Store(cfg.FirstNumber + firstNumber)
	if err := in.recall(); err != nil {
		return nil, fmt.Errorf("read the last run's new files: %w", err)
	}
	cfg.Kernel, cfg.Processes, cfg.Clock, cfg.Redoes = kernel{cfg.Kernel, in}, &in.programs, in.now, in.redoes
	return in, nil
}

// now is the core's clock, so that files keep the times that they were shown with.
func (in *Intake) now() time.Time {
	if at := in.at.Load(); at != 0 {
		return time.Unix(0, at)
	}
	return in.cfg.Clock()
}

// Close follows the last call, and comes before the core's.
func (in *Intake) Close() error {
	in.Exclude()()
	close(in.closing)
	in.workers.Wait()
	return in.mend()
}

// enter takes the gate, unless ctx ends first.
func (in *Intake) enter(ctx context.Context) bool {
	select {
	case in.gate <- struct{}{}:
	case <-ctx.Done():
		return false
	}
	if in.spoiled.Load() && !in.forget(ctx) {
		in.leave()
		return false
	}
	return true
}

func (in *Intake) lock()  { in.enter(context.Background()) }
func (in *Intake) leave() { <-in.gate }

// drain waits for the core to hear all that has been answered.
func (in *Intake) drain(ctx context.Context) bool { return in.queue.isEmpty() || in.queue.await(ctx) }

func (in *Intake) earn(credit int) {
	switch in.credit += credit; {
	case in.credit >= maxCredit:
		in.credit, in.lastRest = maxCredit, 0
	case in.credit < minCredit:
		in.beginRest()
	}
}

func (in *Intake) beginRest() {
	if in.credit = 0; in.rest == 0 {
		in.rest = min(max(2*in.lastRest, minRest), maxRest)
		in.lastRest = in.rest
	}
}

// disown leaves all that is in the log to a core that has caught up. A restart makes again whatever is in the log and not in the core, so nothing else may change it before.
func (in *Intake) disown() {
	if refused, err := in.queue.takeRefused(); err != nil {
		in.keepRefused(refused, err)
	}
	in.log.disown()
	clear(in.files)
	for _, w := range in.writers {
		w.logged = nil
	}
}

// forget ends what is known of a run.
func (in *Intake) forget(ctx context.Context) bool {
	if !in.drain(ctx) {
		return false
	}
	in.spoiled.Store(false)
	if in.disown(); in.log.size >= maxLogBytes {
		in.log.remove()
	}
	clear(in.directories)
	clear(in.writers)
	in.programs.release(in.hired...)
	in.hired, in.names = nil, 0
	return true
}

// Exclude returns once the core has everything, and has no call answered early until done is called.
func (in *Intake) Exclude() (done func()) { return in.exclude(context.Background()) }

func (in *Intake) exclude(ctx context.Context) (done func()) {
	in.changing.Add(1)
	if in.running.Load() {
		if in.spoiled.Store(true); in.enter(ctx) {
			in.leave()
		}
	}
	return func() { in.changing.Add(-1) }
}

// caughtUp returns the core for a call that changes nothing.
func (in *Intake) caughtUp() Core { return in.hand(0) }

// hand returns the core for a call that may change a node, but no name.
func (in *Intake) hand(node vfs.Node) Core {
	if in.running.Load() {
		in.lock()
		in.handOver(node)
	}
	return in.core
}

// handOver leaves the gate.
func (in *Intake) handOver(node vfs.Node) {
	defer in.leave()
	if in.drain(context.Background()); in.directories[node] != nil || in.spoiled.Load() {
		in.forget(context.Background())
	} else if in.files[node] != nil {
		in.disown()
	}
}

// about returns the core for a question about one node.
func (in *Intake) about(node vfs.Node) Core {
	if in.running.Load() {
		in.lock()
		defer in.leave()
		if in.attrOf(node) != nil {
			in.drain(context.Background())
		}
	}
	return in.core
}

// kernel hears of what changes behind the intake's back.
type kernel struct {
	vfs.Kernel
	in *Intake
}

// Expect keeps sync from taking a name that the core has yet to give to a program. A core that is stuck may be waiting for that very change.
func (k kernel) Expect(changes []vfs.Cached) (done func()) {
	const patience = time.Second
	if len(changes) == 0 {
		return k.Kernel.Expect(changes)
	}
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	excluded, told := k.in.exclude(ctx), k.Kernel.Expect(changes)
	return func() { told(); excluded() }
}

func (k kernel) InvalidateName(directory vfs.Node, name string) {
	if k.Kernel.InvalidateName(directory, name); name != "." {
		k.in.spoiled.Store(true)
	}
}

func (k kernel) DirectoryMoved(directory, parent vfs.Node, name string) {
	k.Kernel.DirectoryMoved(directory, parent, name)
	k.in.spoiled.Store(true)
}
