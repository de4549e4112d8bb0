package process

import (
	"fmt"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"vouch/internal/device/rules/finished"
	"vouch/internal/device/vfs"
)

// A producer that is no earlier step of the writer's pipeline: one that writes to >(…), or to a named pipe.

// maxSubstitutions is how many of one command's are searched.
const maxSubstitutions = 4

// firstFiles are the descriptors that a filter's input and output get.
var firstFiles = []int{0, 1, 3, 4, 5}

// followSubstitution climbs to the shell's fork that runs what is inside >(…). The producer is its parent, or was started just after it.
func (w *watch) followSubstitution(pipe string) bool {
	reader := w.id
	for climbed := 0; climbed <= maxClimb && pipeOf(reader, 0) == pipe; climbed++ {
		stat, _ := w.table.stat(uint32(reader))
		above, _ := w.table.stat(uint32(stat.parent))
		if stat.forked && isShell(reader) && writesPipe(stat.parent, pipe) {
			return w.addSideFeeder(stat.parent, pipe)
		}
		// A shell keeps a command's descriptor while that runs, and writes nothing to it.
		if (above.forked || !isShell(stat.parent)) && hasSubstitution(stat.parent, pipe) {
			return w.addSideFeeder(stat.parent, pipe)
		}
		_, later := w.table.siblingsOf(reader)
		for _, sibling := range later {
			if hasSubstitution(sibling, pipe) && pipeOf(sibling, 0) == pipeOf(stat.parent, 0) { // Unlike the command's next >(…).
				return w.addSideFeeder(sibling, pipe)
			}
		}
		reader = stat.parent
	}
	return false
}

// followNamedPipes goes by names, so among siblings it also finds who fills a plain file that is being read. Any program may write a named pipe.
func (w *watch) followNamedPipes() {
	inputs := filesOf(w.id, false)
	if len(inputs) == 0 {
		return
	}
	w.addWritersOf(inputs, slices.Concat(w.table.siblingsOf(w.id)))
	for _, fd := range firstFiles {
		name := targetOf(w.id, fd)
		if slices.Contains(inputs, name) && fileOf(w.id, fd).Mode&unix.S_IFMT == unix.S_IFIFO && !slices.ContainsFunc(w.feeders, func(f *watch) bool { return f.feeds == name }) {
			w.addWritersOf([]string{name}, everyProcess())
		}
	}
}

func (w *watch) addWritersOf(inputs []string, candidates []vfs.Process) {
	for _, p := range candidates {
		for _, fd := range firstFiles {
			if output := targetOf(p, fd); p != w.id && slices.Contains(inputs, output) && isForWriting(p, fd) {
				w.addSideFeeder(p, output)
			}
		}
	}
}

func everyProcess() (all []vfs.Process) {
	entries, _ := os.ReadDir("/proc")
	for _, entry := range entries {
		if id, err := strconv.ParseUint(entry.Name(), 10, 32); err == nil {
			all = append(all, vfs.Process(id))
		}
	}
	return all
}

// addSideFeeder takes in the producer's own pipeline too, though it may still be its shell's fork. It returns true.
func (w *watch) addSideFeeder(p vfs.Process, pipe string) bool {
	if !takesErrorsOf(p, pipe) {
		w.addFeeder(w.table.watchListed(p, w.feeders), pipe)
		stat, _ := w.table.stat(uint32(p))
		if input := pipeOf(p, 0); input != "" && (stat.forked && input != pipeOf(stat.parent, 0) || !isShell(p)) {
			w.followPipe(p, 0, input)
		}
	}
	return true
}

// takesErrorsOf reports a pipe that leads to a program's log of errors, which is whole however that ends.
func takesErrorsOf(p vfs.Process, pipe string) bool {
	return targetOf(p, 2) == pipe && targetOf(p, 1) != pipe
}

func hasSubstitution(p vfs.Process, pipe string) bool {
	for fd := firstSubstitution; fd > firstSubstitution-maxSubstitutions; fd-- {
		if pipeOf(p, fd) == pipe && isForWriting(p, fd) {
			return true
		}
	}
	return false
}

// filesOf names the first files that a program has open, for writing or only for reading.
func filesOf(p vfs.Process, forWriting bool) (names []string) {
	for _, fd := range firstFiles {
		if name := targetOf(p, fd); path.IsAbs(name) && !isDevice(name) && isForWriting(p, fd) == forWriting {
			names = append(names, name)
		}
	}
	return names
}

func isDevice(name string) bool {
	return strings.HasPrefix(name, "/dev/") && !strings.HasPrefix(name, "/dev/shm/")
}

func targetOf(p vfs.Process, fd int) string {
	target, _ := os.Readlink(descriptorPath(p, fd))
	if strings.HasPrefix(target, "socket:") {
		switch socket := fileOf(p, fd); socket.Mode {
		case unix.S_IFSOCK | unix.S_IRUSR:
			return fmt.Sprint(socketPipe, socket.Ino)
		case unix.S_IFSOCK | unix.S_IWUSR:
			return fmt.Sprint(socketPipe, socket.Ino-1)
		}
	}
	return target
}

// socketPipe begins the name of one of ksh's pipes: two sockets that are numbered in turn, and whose modes say which is read.
const socketPipe = "pipe:socket"

// fileOf takes what the kernel remembers, so it waits for no disk.
func fileOf(p vfs.Process, fd int) (file unix.Statx_t) {
	_ = unix.Statx(unix.AT_FDCWD, descriptorPath(p, fd), unix.AT_STATX_DONT_SYNC, unix.STATX_TYPE|unix.STATX_MODE|unix.STATX_INO, &file) // A failure leaves it zero.
	return file
}

func isShell(p vfs.Process) bool {
	executable, _ := commandOf(p)
	return finished.Command{Executable: nameOf(executable)}.IsShell()
}

// siblingsOf lists the nearest.
func (t *Table) siblingsOf(p vfs.Process) (earlier, later []vfs.Process) {
	stat, _ := t.stat(uint32(p))
	all := t.childrenOf(stat.parent)
	at := slices.Index(all, p)
	if at < 0 {
		return nil, nil
	}
	return all[max(0, at-nearSiblings):at], all[at+1 : min(len(all), at+1+nearSiblings)]
}
