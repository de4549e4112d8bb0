package process

import (
	"errors"
	"io/fs"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"vouch/internal/device/rules/finished"
	"vouch/internal/device/rules/habits"
	"vouch/internal/device/vfs"
)

// A producer that has gone before its pipeline's file is opened, or whose pipe is hidden, is known only as an
// earlier child of the writer's parent. So the table remembers which programs have failed, and whose they were.

const (
	maxFailures = 4096
	hiddenPipe  = "hidden"
	// headStart is how long before the writer's start its producer may have ended.
	headStart = 100 * time.Millisecond
	// laying is how long a shell may take to start all of a pipeline.
	laying = time.Second
	// wrapped is a difference of ids which means that they have begun again. There are at least twice as many.
	wrapped = 1 << 14
)

type failure struct {
	id, parent vfs.Process
	at         uint64 // In ticks.
	status     unix.WaitStatus
}

func (t *Table) noteFailure(m exitMessage) {
	if born := t.exits.births[m.Process%maxBirths]; m.Parent == 0 && born.id == m.Process {
		m.Parent = born.parent
	}
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &now) // Cannot fail.
	f := failure{id: vfs.Process(m.Process), parent: vfs.Process(m.Parent), at: StartedIn(time.Duration(int64(m.Time) - now.Nano())), status: unix.WaitStatus(m.Status)}
	status := ended(f.status)
	if w := t.known[f.id]; w != nil && !w.forked {
		status.Command = w.command
	}
	if !status.Stumbled() {
		return
	}
	e := &t.exits
	if e.failures = append(e.failures, f); len(e.failures) > maxFailures {
		e.failures, e.deafAt = e.failures[1:], max(e.deafAt, e.failures[0].at)
	}
}

// hasFailedSince reports a failure of any child of a program.
func (t *Table) hasFailedSince(since uint64, parent vfs.Process) bool {
	for i := len(t.exits.failures) - 1; i >= 0 && t.exits.failures[i].at >= since; i-- {
		if t.exits.failures[i].parent == parent {
			return true
		}
	}
	return false
}

// presumed is the watch of finished.Presumed.
type presumed struct {
	finished.Steady
	table          *Table
	writer, parent vfs.Process
	started        uint64
	seen           []vfs.Process // Those that have watches of their own.
	neighbours     []followed
	isScripted     bool // Its parent lays pipelines. Any other may only be the producer itself.
	isSure         bool // There was a producer that no watch follows.
}

func (w *watch) presumeProducers(feeders map[finished.ID]finished.Watch) {
	_, err := os.Readlink(descriptorPath(w.id, 0)) // It may be hidden, or closed as sort's is.
	isUnwatched := func(feeder *watch) bool { return feeder.pidfd < 0 }
	if !w.lostProducer && err == nil && !slices.ContainsFunc(w.feeders, isUnwatched) {
		return
	}
	stat, _ := w.table.stat(uint32(w.id))
	p := presumed{table: w.table, writer: w.id, parent: stat.parent, started: stat.started, isScripted: isShell(stat.parent) || isInterpreter(stat.parent)}
	p.isSure = w.lostProducer && w.lacksProducer || slices.ContainsFunc(w.feeders, isUnwatched) || err != nil && habits.Soaks.Of(w.command.Name)
	if errors.Is(err, fs.ErrPermission) && p.isScripted {
		w.findNeighbours(stat.started)
		p.isSure = p.isSure || w.hasLostItsLeader(stat)
	}
	for _, neighbour := range w.neighbours {
		p.neighbours = append(p.neighbours, neighbour.follow())
	}
	for _, known := range slices.Concat(w.feeders, w.neighbours) {
		if !isUnwatched(known) && (feeders[finished.ID(known.id)] != nil || p.neighbours != nil) {
			p.seen = append(p.seen, known.id)
		}
	}
	feeders[finished.Presumed] = p
}

// hasLostItsLeader needs no rights. A shell with job control puts each pipeline in the group of its first program.
func (w *watch) hasLostItsLeader(stat threadStat) bool {
	shell, _ := w.table.stat(uint32(stat.parent))
	return stat.group != w.id && stat.group != shell.group && !slices.ContainsFunc(w.neighbours, func(n *watch) bool { return n.id == stat.group && n.pidfd >= 0 })
}

func (w *watch) findNeighbours(started uint64) {
	earlier, _ := w.table.siblingsOf(w.id)
	for _, id := range earlier {
		if stat, _ := w.table.stat(uint32(id)); stat.started+uint64(laying/tick) >= started && !slices.Contains(w.neighbours, w.table.known[id]) {
			neighbour := w.table.watch(id)
			for _, further := range neighbour.neighbours { // Or a stream of parallel jobs would keep one another's watches for ever.
				further.release()
			}
			neighbour.neighbours = nil
			neighbour.noteFeeding(hiddenPipe)
			w.neighbours = append(w.neighbours, neighbour)
		}
	}
}

func (p presumed) Close() {
	for _, neighbour := range p.neighbours {
		neighbour.Close()
	}
}

func (p presumed) Status() finished.Status {
	t := p.table
	t.mu.Lock()
	defer t.mu.Unlock()
	t.hearExits()
	worst := finished.Status{State: finished.Unknown, Missed: p.isSure && (!t.hearsAll() || t.exits.deafAt >= p.started)}
	for _, f := range slices.Backward(t.exits.failures) {
		if f.at+uint64(headStart/tick) < p.started {
			break
		} else if p.mayBe(f) && isWorse(ended(f.status), worst) {
			worst = ended(f.status)
			worst.Overlapped = f.at > p.started+uint64(announcing/tick)
		}
	}
	missedSteps := false
	for _, neighbour := range p.neighbours {
		status := neighbour.status()
		missedSteps = missedSteps || status.MissedSteps && status.State != finished.Running
		if status.Forked = false; status.Stumbled() && isWorse(status, worst) { // It may have been seen only before it became its command.
			worst = status
		}
		worst.ExcusedStep, worst.Missed = worst.ExcusedStep || status.ExcusedStep, worst.Missed || status.Missed && t.forgets && !t.hearsAll()
	}
	worst.MissedSteps, worst.LostProducer = missedSteps, p.isSure
	return worst
}

func isWorse(status, than finished.Status) bool {
	return !than.WasStruck() && (status.WasStruck() || status.Code > than.Code)
}

func (p presumed) mayBe(f failure) bool {
	before := int(p.writer) - int(f.id)
	isSibling := f.parent == p.parent && (before > 0 || before < -wrapped)
	return !slices.Contains(p.seen, f.id) && (p.isScripted && isSibling || !p.isScripted && f.id == p.parent)
}
