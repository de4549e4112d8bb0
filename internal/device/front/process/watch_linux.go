package process

import (
	"errors"
	"fmt"
	"math/bits"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"vouch/internal/device/rules/finished"
	"vouch/internal/device/rules/habits"
	"vouch/internal/device/vfs"
)

// watch follows one process through a pidfd, which never comes to mean another.
// Its unexported methods run with the table locked.
type watch struct {
	table      *Table
	id         vfs.Process
	pidfd      int    // Negative if there is none.
	serial     uint64 // Unique since the boot. Zero before Linux 6.9.
	references int

	announced *finished.Status // By the process connector, or to a vigil.
	hasVigil  bool
	missed    time.Time // When it was first found to be gone with no status.

	identity
	routine routine

	feeders      []*watch
	neighbours   []*watch // Started just before it, if its pipes are hidden.
	step         *watch   // Of a feeder: its child that was seen last.
	stepFeeders  []*watch // The pipeline before that, nearest first, if it writes the feeder's output.
	stumbled     bool     // An earlier step failed.
	feedsSince   uint64   // In ticks.
	followers    int      // The files that depend on it, as a feeder.
	isFollowed   bool
	pause        time.Duration // Before the last look at it.
	searches     int
	starter      *watch // The one of its feeders that started it.
	startersPipe string
	startersEnd  int
	output       output
}

// watch returns a new reference to the watch of the process that has an id now.
func (t *Table) watch(p vfs.Process) *watch {
	w := t.known[p]
	if w == nil || w.isReaped() {
		t.hearExits()
		w = &watch{table: t, id: p}
		var err error
		if w.pidfd, err = t.open(func() (int, error) { return unix.PidfdOpen(int(int32(p)), 0) }); err != nil {
			w.pidfd, w.references = -1, 1
			return w
		}
		w.serial, t.known[p] = serialOf(w.pidfd), w
	}
	w.references++
	if _, remembered := t.recent.Get(w); !remembered {
		w.references++
		t.recent.Add(w, struct{}{})
	}
	return w
}

// watchListed is watch for an id that /proc has just shown. A process that has gone since keeps
// the watch that the caller has of it, since only that can say how it ended.
func (t *Table) watchListed(p vfs.Process, held []*watch) *watch {
	w := t.watch(p)
	if i := slices.IndexFunc(held, func(h *watch) bool { return h != nil && h.id == p }); w.pidfd < 0 && i >= 0 {
		w = held[i]
		w.references++
	}
	return w
}

func (w *watch) release() {
	if w.references--; w.references > 0 || w.pidfd < 0 {
		return
	}
	if w.table.known[w.id] == w {
		delete(w.table.known, w.id)
	}
	w.table.close(w.pidfd)
	for _, feeder := range slices.Concat(w.feeders, w.neighbours) {
		feeder.release()
	}
	w.dropStep()
}

func (w *watch) Close() {
	w.table.mu.Lock()
	defer w.table.mu.Unlock()
	w.release()
}

func (w *watch) Status() finished.Status {
	w.table.mu.Lock()
	defer w.table.mu.Unlock()
	return w.status()
}

func (w *watch) isReaped() bool {
	return errors.Is(unix.PidfdSendSignal(w.pidfd, 0, nil, 0), unix.ESRCH)
}

func (w *watch) status() finished.Status {
	if w.pidfd < 0 {
		return finished.Status{State: finished.Unknown, Missed: w.id != 0, Unwatched: true}
	}
	known, status := w.identity, w.look()
	if !w.isReaped() { // So the id was still its own.
		if status.State != finished.Running && !status.Provisional {
			w.announced = &finished.Status{State: status.State, Code: status.Code, Signal: status.Signal}
		}
		return w.named(status)
	}
	w.identity = known
	if info := infoOf(w.pidfd); info.Mask&unix.PIDFD_INFO_EXIT != 0 {
		return w.named(ended(unix.WaitStatus(info.Exit_code)))
	}
	return w.named(w.announcedStatus())
}

// look describes a process that its parent has yet to wait for. Only after that does the pidfd tell how it ended.
func (w *watch) look() finished.Status {
	stat, visible := w.table.stat(uint32(w.id))
	if !visible {
		return w.lookAtHidden()
	}
	if w.identify(stat); !stat.exiting {
		w.routine.note(stat.running(), stat.stack, time.Now())
		return stat.running()
	}
	w.routine = routine{}
	status := w.ending(stat)
	status.Parent, status.Forked = finished.ID(stat.parent), stat.forked
	return status
}

// These are where in the kernel a thread waits for a FUSE server, and for a child.
const awaitsMount, awaitsChild = "request_wait_answer", "do_wait"

// IsOccupied needs the right to trace the process.
func (w *watch) IsOccupied() bool {
	w.table.mu.Lock()
	defer w.table.mu.Unlock()
	channel := string(w.table.read(fmt.Sprintf("/proc/%d/wchan", w.id)))
	// After an exception, an interpreter joins its threads before it exits.
	return channel == awaitsMount || strings.Contains(channel, "futex") && habits.Interprets.Of(w.command.Executable)
}

func (w *watch) ending(leader threadStat) finished.Status {
	unknown := finished.Status{State: finished.Unknown, Missed: true, Provisional: true}
	// The first thread may have left long before the others, and it shows as ending a moment before it has a status.
	// The process's own line, read afterwards, has neither fault.
	alone := leader.threads == 1 || leader.signalled
	if !alone || leader.status == 0 {
		whole, ok := parseStat(w.table.read(fmt.Sprintf("/proc/%d/stat", w.id)))
		if !ok {
			return unknown
		}
		leader.status = whole.status
	}
	if leader.status != 0 {
		return ended(leader.status)
	}
	// A zero is real only if the client may trace the process, as it must to read this link.
	if _, err := os.Readlink(fmt.Sprintf("/proc/%d/exe", w.id)); err == nil || errors.Is(err, unix.ENOENT) {
		return finished.Status{State: finished.Exited, Provisional: !alone && leader.state == 'Z'}
	}
	exited := finished.Status{State: finished.Exited, Missed: true, Provisional: true} // By its own call, with whatever code.
	if !leader.signalled && alone {
		return exited
	}
	// A signal sent to the whole process stays pending once it has killed. One sent to a thread leaves no such trace.
	pending, err := strconv.ParseUint(statusField(w.table.read(fmt.Sprintf("/proc/%d/status", w.id)), "ShdPnd"), 16, 64)
	fatal := finished.Signals(pending) &^ leader.catches &^ leader.ignores & sentFromOutside
	switch {
	case err != nil, fatal != 0 && !leader.signalled:
	case fatal != 0:
		return finished.Status{State: finished.Killed, Signal: finished.Signal(bits.TrailingZeros64(uint64(fatal)) + 1), Provisional: true}
	case !leader.signalled, pending == 0 && sentToThreads&^leader.catches&^leader.ignores == 0:
		return exited
	}
	return unknown
}

var (
	sentFromOutside = setOf(unix.SIGHUP, unix.SIGINT, unix.SIGKILL, unix.SIGTERM, unix.SIGUSR1, unix.SIGUSR2, unix.SIGALRM)
	// sentToThreads are those of a crash, and those that a handler raises again. To kill, one must lose its handler first.
	sentToThreads = finished.Requests | setOf(unix.SIGILL, unix.SIGTRAP, unix.SIGABRT, unix.SIGBUS, unix.SIGFPE, unix.SIGSEGV,
		unix.SIGPIPE, unix.SIGXCPU, unix.SIGXFSZ, unix.SIGSYS)
)

func setOf(signals ...unix.Signal) (set finished.Signals) {
	for _, signal := range signals {
		set |= 1 << (signal - 1)
	}
	return set
}

// lookAtHidden needs neither /proc nor a descriptor. process_mrelease asks for
// no rights, and does nothing but fail with EINVAL unless the process is ending.
func (w *watch) lookAtHidden() finished.Status {
	status := finished.Status{State: finished.Unknown, Missed: true, Provisional: true, Parent: finished.ID(infoOf(w.pidfd).Ppid)}
	if _, _, errno := unix.Syscall(unix.SYS_PROCESS_MRELEASE, uintptr(w.pidfd), 0, 0); errno == unix.EINVAL {
		// Its handlers are hidden too. Workers are often terminated just after a close, and most have none for that.
		status = finished.Status{Parent: status.Parent, Catches: finished.Requests &^ setOf(unix.SIGTERM)}
	}
	return status
}

func ended(status unix.WaitStatus) finished.Status {
	if status.Exited() {
		return finished.ExitedWith(status.ExitStatus())
	}
	return finished.KilledBy(finished.Signal(status & 0x7f))
}

// infoOf returns nothing before Linux 6.13, and no exit status before 6.15.
func infoOf(pidfd int) unix.PidfdInfo {
	info := unix.PidfdInfo{Mask: unix.PIDFD_INFO_PID | unix.PIDFD_INFO_EXIT}
	if unix.IoctlPidfdInfo(pidfd, &info) != nil {
		return unix.PidfdInfo{}
	}
	return info
}

func serialOf(pidfd int) uint64 {
	var system unix.Statfs_t
	var stat unix.Stat_t
	if unix.Fstatfs(pidfd, &system) != nil || system.Type != unix.PID_FS_MAGIC || unix.Fstat(pidfd, &stat) != nil {
		return 0
	}
	return stat.Ino | 1<<62 // Unlike any time of starting.
}
