package process

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	"vouch/internal/device/rules/finished"
	"vouch/internal/device/rules/habits"
	"vouch/internal/device/vfs"
)

const (
	// nearSiblings is how far back among its parent's children a pipeline is followed.
	nearSiblings = 8
	// lowDescriptors is how many of a shell's, or of a simple tool's, are searched.
	lowDescriptors = 32
	// maxClimb is how many subshells and scripts may lie between a pipeline's shell and its writer.
	maxClimb = 4
	// firstSubstitution is the descriptor that bash gives to a command's first <(…). The others count down from it.
	firstSubstitution = 63
	// maxSearches lets a process be asked at its open, when the shell may not have laid the pipe yet, and at its first write.
	maxSearches = 2
)

func (w *watch) Feeders() map[finished.ID]finished.Watch {
	w.table.mu.Lock()
	defer w.table.mu.Unlock()
	isFirst, searches := w.searches == 0, w.searches < maxSearches && w.pidfd >= 0
	if searches {
		w.searches++
		w.findFeeders()
	}
	found := map[finished.ID]finished.Watch{}
	for _, feeder := range w.feeders {
		isGone := feeder.isReaped()
		w.lostProducer = w.lostProducer || isGone && isFirst // It went as it was found.
		// One that has gone counts against the first file alone, and not if the writer makes many whole ones of what it gave.
		if !isGone || searches && feeder.output.pipe == feeder.feeds && !w.makesManyFiles() {
			found[finished.ID(feeder.id)] = feeder.follow()
		}
	}
	if searches && !unpacks(w.command) {
		w.presumeProducers(found)
	}
	return found
}

func (w *watch) makesManyFiles() bool {
	command := w.status().Command
	return command.IsShell() || unpacks(command)
}

func unpacks(command finished.Command) bool {
	return habits.Splits.Of(command.Name)
}

func (w *watch) IsDirected() bool {
	w.table.mu.Lock()
	defer w.table.mu.Unlock()
	return w.starter != nil && (pipeOf(w.starter.id, w.startersEnd) == w.startersPipe || writesPipe(w.starter.id, w.startersPipe))
}

// findFeeders follows standard input, and the pipes that stand for files, back to the programs that a shell started to write them.
// If there is none, the parent itself may write it, as tar does for its gzip.
func (w *watch) findFeeders() {
	if input := pipeOf(w.id, 0); input != "" && !w.followPipe(w.id, 0, input) && w.feeders == nil {
		if stat, _ := w.table.stat(uint32(w.id)); writingEnd(stat.parent, input) >= 0 {
			if !takesErrorsOf(stat.parent, input) {
				w.addStarter(stat.parent, input)
			}
		} else if !w.followSubstitution(input) && pipeOf(stat.parent, 0) != input {
			if isShell(stat.parent) {
				w.recallProducer(stat.parent, input)
			} else if executable, _ := commandOf(stat.parent); stat.forked || stat.parent > 1 && !habits.Builds.Of(nameOf(executable)) { // make gives its jobs an empty pipe.
				w.addStarter(stat.parent, input) // It gave no more than a pipe holds, and waits.
			}
		}
	}
	if w.starter == nil && pipeOf(w.id, 0) != "" {
		w.findStarter()
	}
	for fd := firstSubstitution; fd > lowDescriptors && pipeOf(w.id, fd) != ""; fd-- {
		w.followPipe(w.id, fd, pipeOf(w.id, fd))
	}
	w.followNamedPipes()
}

// findStarter looks past the shell of a popen, and past wrappers, for a program that writes the input which they hand on.
func (w *watch) findStarter() {
	stat, _ := w.table.stat(uint32(w.id))
	above, pipe := stat.parent, pipeOf(stat.parent, 0)
	reads := func(step *watch) bool { return pipeOf(step.id, 0) == pipe }
	if pipe == "" || !reads(w) && !slices.ContainsFunc(w.feeders, reads) || slices.ContainsFunc(w.feeders, func(f *watch) bool { return f.feeds == pipe }) {
		return
	}
	for climbed := 0; climbed < maxClimb && handsOn(above); climbed++ {
		stat, _ = w.table.stat(uint32(above))
		if above = stat.parent; pipeOf(above, 0) != pipe {
			if isInterpreter(above) || writingEnd(above, pipe) >= 0 && !takesErrorsOf(above, pipe) && !isShell(above) {
				w.addStarter(above, pipe)
			}
			return
		}
	}
}

// handsOn reports a program that only runs the command among its arguments.
func handsOn(p vfs.Process) bool {
	executable, _ := commandOf(p)
	return habits.Wraps.Of(nameOf(executable)) || isShell(p) && strings.Contains(argumentsOf(p), "\x00-c\x00")
}

func (w *watch) addStarter(p vfs.Process, pipe string) {
	w.starter, w.startersPipe, w.startersEnd = w.addFeeder(w.table.watchListed(p, w.feeders), pipe), pipe, writingEnd(p, pipe)
}

func isInterpreter(p vfs.Process) bool {
	executable, _ := commandOf(p)
	return habits.Interprets.Of(nameOf(executable))
}

// followPipe looks among a reader's children and earlier siblings, and then those of each ancestor that it has the pipe from.
func (w *watch) followPipe(reader vfs.Process, fd int, pipe string) (found bool) {
	for climbed := 0; !found && climbed <= maxClimb && pipeOf(reader, fd) == pipe; climbed++ {
		stat, _ := w.table.stat(uint32(reader))
		earlier, later := w.table.siblingsOf(reader)
		if parent, _ := w.table.stat(uint32(stat.parent)); parent.threads > 1 { // Another thread's children may be older.
			earlier = slices.Concat(later, earlier)
		}
		children, input, first := w.table.childrenOf(reader), pipe, reader
		for _, near := range slices.Backward(slices.Concat(earlier, children[:min(len(children), nearSiblings)])) {
			if input != "" && near != w.id && w.table.feeds(near, input) {
				w.addFeeder(w.table.watchListed(near, w.feeders), input)
				found, input, first = true, w.table.inputOf(near, input), near
			}
		}
		// The first step that was seen may have had a producer too, if it reads a pipe or has just ended.
		if found && fd == 0 && isShell(stat.parent) && (input != "" && input != pipeOf(stat.parent, 0) || targetOf(first, 0) == "") {
			w.recallProducer(stat.parent, input)
		} else if found && fd == 0 && input != "" && isShell(stat.parent) { // It is a script's, or a subshell's, that is fed in turn.
			w.followPipe(stat.parent, 0, input)
		}
		reader = stat.parent
	}
	return found
}

// feeds allows for a shell's fork that has yet to make the pipe its standard output.
func (t *Table) feeds(p vfs.Process, pipe string) bool {
	if pipeOf(p, 1) == pipe {
		return true
	}
	stat, _ := t.stat(uint32(p))
	return stat.forked && !stat.exiting && (writesPipe(p, pipe) && !t.onlyInherits(stat.parent, pipe) || pipeOf(p, 1) == pipe)
}

// onlyInherits concerns the fork of a program with threads. Those start others at any time, and each has every
// pipe until its exec. Only an interpreter's goes on as a producer, and its parent then leaves the pipe to it.
func (t *Table) onlyInherits(parent vfs.Process, pipe string) bool {
	stat, _ := t.stat(uint32(parent))
	return stat.threads > 1 && !isShell(parent) && (!isInterpreter(parent) || writesPipe(parent, pipe))
}

// inputOf allows for a shell's fork that has yet to make a pipe its standard input.
func (t *Table) inputOf(p vfs.Process, output string) string {
	if stat, _ := t.stat(uint32(p)); stat.forked {
		for fd := 3; fd < lowDescriptors; fd++ {
			if pipe := pipeOf(p, fd); pipe != "" && pipe != output && pipe != pipeOf(stat.parent, fd) && !isForWriting(p, fd) {
				return pipe
			}
		}
	}
	return pipeOf(p, 0)
}

// addFeeder takes over a reference, and returns its watch.
func (w *watch) addFeeder(feeder *watch, pipe string) *watch {
	if slices.Contains(w.feeders, feeder) {
		feeder.release()
		return feeder
	}
	w.feeders, w.lostProducer = append(w.feeders, feeder), false
	feeder.noteFeeding(pipe)
	return feeder
}

func (w *watch) noteFeeding(pipe string) {
	isNew := w.feeds == ""
	if w.feeds = pipe; isNew {
		w.feedsSince = StartedIn(-headStart)
		w.status() // That learns its name.
	}
}

// childrenOf lists those of each thread in turn, oldest first. Linux keeps a child under the thread that started it.
func (t *Table) childrenOf(p vfs.Process) (children []vfs.Process) {
	add := func(thread string) {
		for word := range bytes.FieldsSeq(t.read(fmt.Sprintf("/proc/%d/task/%s/children", p, thread))) {
			id, _ := strconv.ParseUint(string(word), 10, 32)
			children = append(children, vfs.Process(id))
		}
	}
	first := fmt.Sprint(p)
	add(first)
	if stat, _ := t.stat(uint32(p)); stat.threads > 1 {
		threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", p))
		for _, thread := range threads {
			if thread.Name() != first {
				add(thread.Name())
			}
		}
	}
	return children
}

func writesPipe(p vfs.Process, pipe string) bool {
	for fd := range lowDescriptors {
		if pipeOf(p, fd) == pipe && isForWriting(p, fd) {
			return true
		}
	}
	return false
}

// writingEnd returns a program's descriptor for writing a pipe, however many it has, or -1.
func writingEnd(p vfs.Process, pipe string) int {
	for fd, target := range descriptorsOf(p) {
		if target == pipe && isForWriting(p, fd) {
			return fd
		}
	}
	return -1
}

// isForWriting goes by the link's own mode, or a socket's.
func isForWriting(p vfs.Process, fd int) bool {
	link, err := os.Lstat(descriptorPath(p, fd))
	if err == nil && link.Mode()&0o400 != 0 && strings.HasPrefix(targetOf(p, fd), socketPipe) {
		link, err = os.Stat(descriptorPath(p, fd))
	}
	return err == nil && link.Mode()&0o200 != 0
}

func descriptorPath(p vfs.Process, fd int) string { return fmt.Sprintf("/proc/%d/fd/%d", p, fd) }

// pipeOf names the pipe that a descriptor belongs to, if it does and the client may look.
func pipeOf(p vfs.Process, fd int) string {
	if target := targetOf(p, fd); strings.HasPrefix(target, "pipe:") {
		return target
	}
	return ""
}
