// Package faultdisk is a disk that misbehaves on request, replayably from a
// seed. It wraps any disk.FS, real or in memory, and keeps what is needed to
// take back each change that was not yet synced.
//
// A power cut is as harsh as the contract of package disk allows. Each unsynced
// sector, size and directory operation survives or not on its own, except that
// a rename is atomic and operations on one name keep their order.
package faultdisk

import (
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"vouch/internal/disk"
)

// The units in which data is cached and written.
const (
	PageSize   = 4096
	SectorSize = 512
)

// Loss says how much of what is unsynced a power cut takes.
type Loss int

// The kinds of loss. LoseAny draws one of the others for each cut.
const (
	LoseAny Loss = iota
	LoseEverything
	LoseSome
	LoseData // Names and sizes survive but bytes do not, as on a journalled disk.
	LoseNothing
)

// Disk is the medium and the kernel's cache of it. It outlives the programs
// that use it, each of which sees it through the FS that Boot returns.
type Disk struct {
	// SyncDelay is how long each sync takes; none reaches the wrapped FS. Set it before Boot.
	SyncDelay time.Duration

	// Calls share mu while no fault is armed, so that they overlap as on a real disk. All else has it alone.
	mu        sync.RWMutex
	base      disk.FS
	rand      *rand.Rand
	namesMu   sync.RWMutex
	names     *names
	cache     *cache
	current   *boot
	failures  []*Failure
	limit     int // Of descriptors, if positive.
	bad       badSectors
	tripwires map[uint64][]tripwire // By inode.
	loss      Loss
	ops       atomic.Int64
	cutAt     int
	killAt    int
	shm       []byte
	runtime   *Disk
	cuts      int
	injected  int
	broken    error
}

// New wraps base, taking all that it holds as durable.
func New(base disk.FS, seed uint64) *Disk {
	return &Disk{
		base:  base,
		rand:  rand.New(rand.NewPCG(seed, 0)),
		names: newNames(base),
		cache: newCache(),
		bad:   badSectors{},

		tripwires: map[uint64][]tripwire{},
	}
}

// Boot returns the disk as a newly started program sees it. An earlier
// program's view stops working, as after Kill.
func (d *Disk) Boot() disk.FS {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.kill()
	d.current = &boot{Disk: d, open: map[*file]struct{}{}}
	return d.current
}

// Kill ends the program but not the kernel: its calls fail with EIO from now
// on, and what it left unsynced stays readable and stays at risk.
func (d *Disk) Kill() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.kill()
}

func (d *Disk) kill() {
	if d.current == nil {
		return
	}
	for f := range d.current.open {
		f.release()
	}
	if d.runtime != nil {
		d.runtime.Kill()
	}
	d.current, d.shm = nil, copyPages(d.shm) // Its goroutines go on with the original.
}

// CutPower kills the program and takes back some of what was unsynced. It
// cancels a cut that was still to come. An error means that the wrapped FS
// failed, in this cut or an earlier one, so the result proves nothing.
func (d *Disk) CutPower() error {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.cutPower()
	return d.broken
}

func (d *Disk) cutPower() {
	d.kill()
	d.cutAt, d.shm, d.runtime = 0, nil, nil
	d.cuts++
	d.injected++
	loss := d.loss
	if loss == LoseAny {
		loss = []Loss{LoseEverything, LoseSome, LoseSome, LoseSome, LoseData, LoseNothing}[d.rand.IntN(6)]
	}
	d.broken = errors.Join(d.broken, d.cache.cut(d.rand, loss), d.names.cut(d.rand, loss))
}

// CutPowerAfter arranges a power cut just after n more operations, n >= 1.
// Operations are the calls that Ops counts. The last one takes effect, but its
// caller gets EIO, so it cannot acknowledge anything. Zero cancels the cut.
func (d *Disk) CutPowerAfter(n int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.cutAt = 0
	if n > 0 {
		d.cutAt = d.Ops() + n
	}
}

// KillAfter is like CutPowerAfter, for a Kill.
func (d *Disk) KillAfter(n int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.killAt = 0
	if n > 0 {
		d.killAt = d.Ops() + n
	}
}

// SetLoss chooses what later power cuts take.
func (d *Disk) SetLoss(loss Loss) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.loss = loss
}

// Running reports whether the last boot still has power and was not killed.
func (d *Disk) Running() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.current != nil
}

// Ops counts the calls so far that changed or synced something.
func (d *Disk) Ops() int { return int(d.ops.Load()) }

// Injected counts the faults so far: cuts, failed calls and acts of damage.
func (d *Disk) Injected() int {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.injected
}

// Settle makes everything durable, as the kernel does when left alone.
func (d *Disk) Settle() error {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.settle()
}

func (d *Disk) settle() error {
	d.cache.syncAll()
	d.namesMu.Lock()
	defer d.namesMu.Unlock()
	return d.names.syncAll()
}

// Call is a set of kinds of call.
type Call int

// The kinds of call that can be made to fail.
const (
	Reads   Call = 1 << iota // ReadAt.
	Writes                   // WriteAt, Truncate, PunchHole, Chmod and SetModTime.
	Syncs                    // Sync, SyncDir and SyncAll.
	Creates                  // New files, directories and links.
	Renames
	Removes
	Lookups // Opening what exists, Lstat, ReadDir and Readlink.

	Changes  = Writes | Syncs | Creates | Renames | Removes
	AnyCalls = Changes | Reads | Lookups
)

// Failure makes calls fail. A failed WriteAt may have written a prefix. After a
// failed Sync the bytes still read back, but a later Sync does not save them:
// they are gone at the next DropCache or power cut, unless written again.
type Failure struct {
	Calls Call
	Under string        // A file or directory; empty for the whole disk. Open files go by the name they were opened with.
	Err   syscall.Errno // EIO if zero. While ENOSPC is in force, Space reports none free.
	Skip  int           // Matching calls to let through first.
	Count int           // Calls to fail; zero for all until Heal.
	OneIn int           // If positive, each of those calls fails only with this chance.
}

// Fail puts a failure in force. It lasts across boots.
func (d *Disk) Fail(failure Failure) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if failure.Err == 0 {
		failure.Err = syscall.EIO
	}
	d.failures = append(d.failures, &failure)
}

// Fill makes the disk full, until Heal, after skip more writes and creations.
func (d *Disk) Fill(skip int) {
	d.Fail(Failure{Calls: Writes | Creates, Err: syscall.ENOSPC, Skip: skip})
}

// LimitDescriptors lets a program have n descriptors, until Heal. As in package disk, each open
// file takes one, and so does each call on a name in a subdirectory while it lasts.
func (d *Disk) LimitDescriptors(n int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.limit = n
}

// Heal lifts every failure.
func (d *Disk) Heal() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.failures, d.limit = nil, 0
}

// isArmed reports whether a call could meet a fault.
func (d *Disk) isArmed() bool {
	return len(d.failures) > 0 || len(d.bad) > 0 || d.limit > 0 || max(d.cutAt, d.killAt) > d.Ops()
}

// failure returns the error that a call must fail with, if any.
func (d *Disk) failure(call Call, name string) error {
	for i, f := range d.failures {
		if f.Calls&call == 0 || !within(name, f.Under) {
			continue
		}
		if f.Skip > 0 {
			f.Skip--
			continue
		}
		if f.OneIn > 0 && d.rand.IntN(f.OneIn) > 0 {
			continue
		}
		if f.Count--; f.Count == 0 {
			d.failures = append(d.failures[:i], d.failures[i+1:]...)
		}
		d.injected++
		return f.Err
	}
	return nil
}

func within(name, dir string) bool {
	return dir == "" || dir == "." || name == dir || len(name) > len(dir) && name[len(dir)] == '/' && name[:len(dir)] == dir
}
