package process

import (
	"bytes"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"vouch/internal/device/rules/finished"
	"vouch/internal/device/vfs"
)

// tick is the unit of /proc's times.
const tick = 10 * time.Millisecond

// threadStat is a line of /proc/PID/stat.
type threadStat struct {
	name            string
	state           byte
	parent, session vfs.Process
	group           vfs.Process
	hasTerminal     bool
	isKernel        bool
	exiting, forked bool
	hasWaited       bool // It has collected a child.
	// signalled is set on every thread of a killed process, and on all but the one that ends a process by itself.
	signalled        bool
	cpu              time.Duration
	threads          uint64
	started          uint64
	stack            uint64 // Where it begins, which is drawn at random for each exec. Zero for a process that the client may not trace.
	catches, ignores finished.Signals
	// status is as wait gives it, but zero for a process that the client may not trace.
	status unix.WaitStatus
}

func (s threadStat) running() finished.Status {
	return finished.Status{
		Parent: finished.ID(s.parent), Forked: s.forked, AtPrompt: s.hasTerminal && s.ignores&setOf(unix.SIGTSTP) != 0,
		Catches: s.catches & finished.Requests, Busy: s.state == 'R' || s.state == 'D', CPU: s.cpu,
	}
}

// IsEnding reports whether a process has begun to end, and is still there.
func IsEnding(pid int) bool {
	line, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	stat, _ := parseStat(line)
	return stat.exiting
}

// stat runs with the table locked.
func (t *Table) stat(thread uint32) (threadStat, bool) {
	return parseStat(t.reread(procFile{"/proc/%d/task/%[1]d/stat", thread}))
}

// procFile is a short one, whose pattern takes the id.
type procFile struct {
	pattern string
	id      uint32
}

// reread returns bytes that last until the next read.
func (t *Table) reread(file procFile) []byte {
	if fd, open := t.stats.Get(file); open {
		if n, err := unix.Pread(fd, t.line[:], 0); err == nil {
			return t.line[:n]
		}
		t.stats.Remove(file)
	}
	fd, err := t.openFile(fmt.Sprintf(file.pattern, file.id))
	if err != nil {
		return nil
	}
	n, _ := unix.Pread(fd, t.line[:], 0)
	t.stats.Add(file, fd)
	return t.line[:max(n, 0)]
}

func parseStat(line []byte) (threadStat, bool) {
	// Fields are numbered as in proc(5). The second, a name, may hold anything.
	const (
		stateField, parentField, sessionField, terminalField, flagsField = 3, 4, 6, 7, 9
		userField, systemField, threadsField, startField                 = 14, 15, 20, 22
		groupField, childFaultsField, stackField                         = 5, 11, 28
		ignoresField, catchesField, exitField                            = 33, 34, 52
		flagExiting, flagForked, flagSignalled, flagKernel               = 0x4, 0x40, 0x400, 0x200000
	)
	nameEnd := max(0, bytes.LastIndexByte(line, ')'))
	// Every close comes here, so it is one pass. No field that is wanted has a sign.
	var numbers [exitField + 2]uint64
	field := stateField - 1
	for _, c := range line[min(nameEnd+1, len(line)):] {
		if c == ' ' {
			field = min(field+1, exitField+1)
		} else if digit := c - '0'; digit <= 9 {
			numbers[field] = 10*numbers[field] + uint64(digit)
		}
	}
	if field < exitField || numbers[threadsField] == 0 { // One that is being collected has lost its parent, group and session.
		return threadStat{}, false
	}
	number := func(field int) uint64 { return numbers[field] }
	flags := number(flagsField)
	return threadStat{
		name: string(line[min(bytes.IndexByte(line, '(')+1, nameEnd):nameEnd]), state: line[nameEnd+2],
		parent: vfs.Process(number(parentField)), session: vfs.Process(number(sessionField)), hasTerminal: number(terminalField) != 0,
		exiting: flags&flagExiting != 0, forked: flags&flagForked != 0, signalled: flags&flagSignalled != 0, isKernel: flags&flagKernel != 0,
		cpu:     time.Duration(number(userField)+number(systemField)) * tick,
		threads: number(threadsField), started: number(startField),
		group: vfs.Process(number(groupField)), stack: number(stackField), hasWaited: number(childFaultsField) > 0,
		catches: finished.Signals(number(catchesField)), ignores: finished.Signals(number(ignoresField)),
		status: unix.WaitStatus(number(exitField)),
	}, true
}

// statusField returns a value from /proc/PID/status, or nothing.
func statusField(status []byte, name string) string {
	_, rest, _ := bytes.Cut(status, []byte("\n"+name+":\t"))
	value, _, _ := bytes.Cut(rest, []byte("\n"))
	return string(value)
}
