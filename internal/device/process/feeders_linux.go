package process

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	"vouch/internal/device/files"
	"vouch/internal/device/finished"
)

const (
	// nearSiblings is how far back among its parent's children a pipeline is followed.
	nearSiblings = 8
	// lowDescriptors is how many of a parent's are searched for the pipe.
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
	isFirst := w.searches == 0
	if w.searches < maxSearches && w.pidfd >= 0 {
		w.searches++
		w.findFeeders()
	}
	var running map[finished.ID]finished.Watch
	for _, feeder := range w.feeders {
		if feeder.isReaped() {
			w.lostProducer = w.lostProducer || isFirst // It went as it was found.
		} else {
			if running == nil {
				running = map[finished.ID]finished.Watch{}
			}
			feeder.references++
			running[finished.ID(feeder.id)] = feeder
		}
	}
	return running
}

func (w *watch) IsDirected() bool {
	w.table.mu.Lock()
	defer w.table.mu.Unlock()
	return w.parentsPipe != "" && writesPipe(w.feeders[0].id, w.parentsPipe)
}

// findFeeders follows standard input, and the pipes that stand for files, back to the programs that a shell started to write them.
// If there is none, the parent itself may write it, as tar does for its gzip.
func (w *watch) findFeeders() {
	if input := pipeOf(w.id, 0); input != "" && !w.followPipe(w.id, 0, input) && w.feeders == nil {
		if stat, _ := w.table.stat(uint32(w.id)); writesPipe(stat.parent, input) {
			if !takesErrorsOf(stat.parent, input) {
				w.addFeeder(stat.parent, input)
				w.parentsPipe = input
			}
		} else if !w.followSubstitution(input) && pipeOf(stat.parent, 0) != input {
			if w.lostProducer = isShell(stat.parent); !w.lostProducer && (stat.forked || isInterpreter(stat.parent)) {
				w.addFeeder(stat.parent, input) // It gave no more than a pipe holds, and waits.
				w.parentsPipe = input
			}
		}
	}
	for fd := firstSubstitution; fd > lowDescriptors && pipeOf(w.id, fd) != ""; fd-- {
		w.followPipe(w.id, fd, pipeOf(w.id, fd))
	}
	w.followNamedPipes()
}

func isInterpreter(p files.Process) bool {
	executable, _ := commandOf(p)
	return finished.IsInterpreter(nameOf(executable))
}

// followPipe looks among a reader's children and earlier siblings, and then those of each ancestor that it has the pipe from.
func (w *watch) followPipe(reader files.Process, fd int, pipe string) (found bool) {
	for climbed := 0; !found && climbed <= maxClimb && pipeOf(reader, fd) == pipe; climbed++ {
		stat, _ := w.table.stat(uint32(reader))
		earlier, _ := w.table.siblingsOf(reader)
		children, input, first := w.table.childrenOf(reader), pipe, reader
		for _, near := range slices.Backward(slices.Concat(earlier, children[:min(len(children), nearSiblings)])) {
			if input != "" && near != w.id && w.table.feeds(near, input) {
				w.addFeeder(near, input)
				found, input, first = true, w.table.inputOf(near, input), near
			}
		}
		// The first step that was seen may have had a producer too, if it reads a pipe or has just ended.
		if found && fd == 0 && isShell(stat.parent) && (input != "" && input != pipeOf(stat.parent, 0) || targetOf(first, 0) == "") {
			w.lostProducer = true
		}
		reader = stat.parent
	}
	return found
}

// feeds allows for a shell's fork that has yet to make the pipe its standard output.
func (t *Table) feeds(p files.Process, pipe string) bool {
	if pipeOf(p, 1) == pipe {
		return true
	}
	stat, _ := t.stat(uint32(p))
	return stat.forked && !stat.exiting && (writesPipe(p, pipe) || pipeOf(p, 1) == pipe)
}

// inputOf allows for a shell's fork that has yet to make a pipe its standard input.
func (t *Table) inputOf(p files.Process, output string) string {
	if stat, _ := t.stat(uint32(p)); stat.forked {
		for fd := 3; fd < lowDescriptors; fd++ {
			if pipe := pipeOf(p, fd); pipe != "" && pipe != output && pipe != pipeOf(stat.parent, fd) && !isForWriting(p, fd) {
				return pipe
			}
		}
	}
	return pipeOf(p, 0)
}

func (w *watch) addFeeder(p files.Process, pipe string) {
	feeder := w.table.watch(p)
	if slices.Contains(w.feeders, feeder) {
		feeder.release()
		return
	}
	w.feeders, w.lostProducer = append(w.feeders, feeder), false
	isNew := feeder.feeds == ""
	if feeder.feeds = pipe; isNew {
		feeder.identifySoon(firstLook)
	}
}

// childrenOf lists those of a process's first thread, oldest first.
func (t *Table) childrenOf(p files.Process) (children []files.Process) {
	for word := range bytes.FieldsSeq(t.read(fmt.Sprintf("/proc/%d/task/%[1]d/children", p))) {
		id, _ := strconv.ParseUint(string(word), 10, 32)
		children = append(children, files.Process(id))
	}
	return children
}

func writesPipe(p files.Process, pipe string) bool {
	for fd := range lowDescriptors {
		if pipeOf(p, fd) == pipe && isForWriting(p, fd) {
			return true
		}
	}
	return false
}

// isForWriting goes by the link's own mode.
func isForWriting(p files.Process, fd int) bool {
	link, err := os.Lstat(descriptorPath(p, fd))
	return err == nil && link.Mode()&0o200 != 0
}

func descriptorPath(p files.Process, fd int) string { return fmt.Sprintf("/proc/%d/fd/%d", p, fd) }

// pipeOf names the pipe that a descriptor belongs to, if it does and the client may look.
func pipeOf(p files.Process, fd int) string {
	if target := targetOf(p, fd); strings.HasPrefix(target, "pipe:") {
		return target
	}
	return ""
}
