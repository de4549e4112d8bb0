package process

import (
	"errors"
	"fmt"
	"math"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"vouch/internal/device/rules/finished"
	"vouch/internal/device/rules/habits"
	"vouch/internal/device/rules/seen"
	"vouch/internal/device/vfs"
)

// Outsider stands for every program outside this pid namespace, to which the kernel gives no id here.
const Outsider vfs.Process = math.MaxUint32

// remembered is how many threads and processes keep a descriptor, in case they call again.
const remembered = 64

// Table implements vfs.Processes.
type Table struct {
	// HasOtherUsers says that their programs can enter the mount too.
	HasOtherUsers bool
	// Source is the mount's, in any table of mounts.
	Source string

	mu sync.Mutex
	// Reading an open file costs a quarter of opening one. It is tied to its
	// thread, so it fails instead of describing another that got the same id.
	stats        *simplelru.LRU[procFile, int]
	owners       *simplelru.LRU[uint32, vfs.Process]
	known        map[vfs.Process]*watch
	recent       *simplelru.LRU[*watch, struct{}] // Each holds a reference.
	spares       []int
	room         int        // For known.
	line         [1024]byte // Room for one of /proc's.
	otherCallers otherCallers
	exits        exits
	// forgets says that nothing is known to keep a status once the parent has collected it.
	forgets bool
	vigils  int
}

// NewTable returns a Table that watches nothing yet.
func NewTable() *Table {
	t := &Table{forgets: !pidfdsKeepStatus(), known: map[vfs.Process]*watch{}}
	t.room = shareOfDescriptors()
	kept := min(remembered, max(1, t.room/8))
	t.stats, _ = simplelru.NewLRU(kept, func(_ procFile, fd int) { t.close(fd) })
	t.owners, _ = simplelru.NewLRU[uint32, vfs.Process](16*remembered, nil)
	t.recent, _ = simplelru.NewLRU(kept, func(w *watch, _ struct{}) { w.release() })
	t.listenForExits()
	return t
}

// Free gives back the descriptors that no watch needs.
func (t *Table) Free() {
	t.stopListening()
	t.mu.Lock()
	defer t.mu.Unlock()
	t.stats.Purge()
	t.recent.Purge()
	for t.freeSpare() {
	}
}

// Owner returns the process that a thread belongs to. If that cannot be learnt, the thread stands for it.
func (t *Table) Owner(thread uint32) vfs.Process {
	if thread == 0 {
		return Outsider
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	owner, known := t.owners.Get(thread)
	if !known {
		owner = vfs.Process(thread)
	}
	// Signal zero sends nothing. It only checks that the two ids belong together.
	if !errors.Is(unix.Tgkill(int(owner), int(thread), 0), unix.ESRCH) {
		return owner
	}
	id, err := strconv.ParseUint(statusField(t.read(fmt.Sprintf("/proc/%d/status", thread)), "Tgid"), 10, 32)
	if err != nil {
		id = uint64(t.ownerOfHidden(thread))
	}
	if id == 0 {
		return vfs.Process(thread)
	}
	t.owners.Add(thread, vfs.Process(id))
	return vfs.Process(id)
}

func (t *Table) ownerOfHidden(thread uint32) uint32 {
	const ofThread = unix.O_EXCL // PIDFD_THREAD.
	fd, err := t.open(func() (int, error) { return unix.PidfdOpen(int(thread), ofThread) })
	if err != nil {
		return 0
	}
	defer t.close(fd)
	return infoOf(fd).Tgid
}

// Closer describes the process whose thread is closing a descriptor, while that waits.
func (t *Table) Closer(thread uint32) vfs.Closer {
	p := t.Owner(thread)
	t.mu.Lock()
	defer t.mu.Unlock()
	w := t.watch(p)
	defer w.release()
	if stat, ok := t.stat(thread); ok && !stat.exiting && vfs.Process(thread) == p {
		w.identify(stat)
		w.noteRedirection(stat)
		w.keepVigil()
		w.routine.note(stat.running(), stat.stack, time.Now())
		return vfs.Closer{Process: p, Status: w.named(stat.running())}
	}
	status := w.status()
	if stat, ok := t.stat(thread); ok && !stat.exiting && status.State != finished.Running {
		status = w.named(stat.running()) // It had asked to close the file before the others began to end.
	}
	return vfs.Closer{Process: p, Status: status}
}

// Watch implements vfs.Processes.
func (t *Table) Watch(p vfs.Process) finished.Watch {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.watch(p)
}

// Describe implements vfs.Processes.
func (t *Table) Describe(p vfs.Process) (info vfs.ProcessInfo, alive bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	w := t.watch(p)
	defer w.release()
	stat, visible := t.stat(uint32(p))
	switch {
	case w.pidfd < 0:
		return info, p == Outsider || !errors.Is(unix.Kill(int(p), 0), unix.ESRCH)
	case visible:
		info = vfs.ProcessInfo{Stamp: stat.started + 1, Started: stat.started, Parent: stat.parent, IsKernel: stat.isKernel}
		info.IsFork, info.Image, info.Group = stat.forked, stat.stack, stat.group
		info.HasTerminal, info.Rests = stat.hasTerminal, func() bool { return t.rests(p) }
		w.noteOutput(stat)
	default:
		// A terminal cannot be seen either. Most leaders of a session have one.
		session, _ := unix.Getsid(int(p))
		info.Parent, stat = vfs.Process(infoOf(w.pidfd).Ppid), threadStat{session: vfs.Process(session), hasTerminal: true}
	}
	if w.serial != 0 && (!visible || hidesProcesses()) {
		info.Stamp = w.serial // It stays the same if the process goes out of sight.
	}
	if info.Stamp == 0 || !visible && !hidesProcesses() {
		return vfs.ProcessInfo{}, !w.isReaped()
	}
	if info.HasHiddenParent = !visible || info.Parent == 0; stat.session == p && stat.hasTerminal {
		info.Parent = 0
	}
	executable, arguments := commandOf(p)
	if info.Image == 0 && arguments != "" {
		info.Image = xxh3.HashString(arguments) // Forks share this too, though other runs of the command may.
	}
	info.IsPlugIn = strings.Contains(executable, "/plug-ins/") || strings.Contains(executable, "/plugins/")
	name := nameOf(executable)
	info.IsShell, info.IsWrapper = habits.IsShell.Of(name), habits.Wraps.Of(name)
	info.HasJobControl = info.IsShell && stat.ignores&(1<<(unix.SIGTSTP-1)) != 0
	if habits.KeepsHistory.Of(name) || habits.IsGit.Of(name) || habits.IsMercurial.Of(stat.name) {
		words := wordsOf(p)
		info.IsVersionControl = habits.KeepsHistory.Of(name) && !habits.Cleans(words)
		info.OnlyLooks, info.ServesFetch = habits.OnlyLooks(stat.name, habits.Verb(words)), habits.ServesFetch(habits.Verb(words))
	}
	info.BacksUp, info.IsViewer, info.ShowsText = habits.BacksUp.Of(name), habits.Views.Of(name), habits.ShowsText.Of(name)
	info.Copies, info.Compares, info.Summarises = habits.Copies.Of(name), habits.Compares.Of(name), habits.Summarises.Of(name)
	if info.IsShell {
		info.ComesToRead = func() bool { return t.comesToRead(p) }
	} else {
		info.Operands = func() seen.Operands { return t.operandsOf(p) }
	}
	info.Streams = func() map[int]string { return streamsOf(p) }
	info.Descriptors = func() map[int]string { return descriptorsOf(p) }
	return info, true
}

// descriptorsOf only reads links, which asks no file system anything. It reads all, since a child's pipe is among the newest.
func descriptorsOf(p vfs.Process) map[int]string {
	directory, targets := fmt.Sprintf("/proc/%d/fd/", p), map[int]string{}
	listing, err := os.Open(directory)
	if err != nil {
		return nil
	}
	defer listing.Close()
	names, _ := listing.Readdirnames(0)
	for _, name := range names {
		number, _ := strconv.Atoi(name)
		targets[number], _ = os.Readlink(directory + name)
	}
	return targets
}

// Running implements vfs.Processes.
func (t *Table) Running() (running []vfs.Process) {
	items, _ := os.ReadDir("/proc")
	for _, item := range items {
		var info unix.Stat_t
		id, err := strconv.ParseUint(item.Name(), 10, 32)
		if err == nil && unix.Stat("/proc/"+item.Name(), &info) == nil && (t.HasOtherUsers || int(info.Uid) == os.Geteuid()) {
			running = append(running, vfs.Process(id))
		}
	}
	return running
}

// StartedIn returns ProcessInfo.Started for a process that starts after a delay.
func StartedIn(delay time.Duration) uint64 {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &now) // Cannot fail.
	return uint64((time.Duration(now.Nano()) + delay) / tick)
}
