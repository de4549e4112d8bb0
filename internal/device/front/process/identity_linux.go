package process

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"

	"vouch/internal/device/rules/finished"
	"vouch/internal/device/rules/habits"
	"vouch/internal/device/vfs"
)

// identity is what a process was last seen to run. It is kept, since nothing tells it once the process has been waited for.
type identity struct {
	statName string
	forked   bool
	command  finished.Command
	isVague  bool // Its arguments could not be read, as in mid-exec or for lack of descriptors, and are asked for again.

	feeds                      string // The pipe by which it was last found to be a feeder.
	mergesErrors, closedOutput bool   // Asked only of a feeder.
	hasRunSteps                bool   // It has had a child.
	lostProducer               bool
	lacksProducer              bool // One is surely lost.
}

// nameOf drops the dash that a login puts before its shell's name.
func nameOf(executable string) string {
	return strings.TrimPrefix(path.Base(strings.TrimSuffix(executable, " (deleted)")), "-")
}

// identify takes the stat of the process's first thread.
func (w *watch) identify(stat threadStat) {
	w.hasRunSteps = w.hasRunSteps || stat.hasWaited
	if w.feeds != "" && !stat.exiting {
		_, err := os.Readlink(descriptorPath(w.id, 1))
		w.closedOutput, w.mergesErrors = errors.Is(err, fs.ErrNotExist), w.mergesErrors || targetOf(w.id, 2) == w.feeds
	}
	if stat.name == w.statName && stat.forked == w.forked && (!w.isVague || stat.exiting) {
		return
	}
	w.isVague = false
	words := func() []string {
		words := wordsOf(w.id)
		w.isVague = len(words) == 1 && words[0] == ""
		return words
	}
	executable, _ := commandOf(w.id)
	name, _, _ := strings.Cut(stat.name, " ") // The rest is a title that it gave itself.
	w.statName, w.forked, w.command = stat.name, stat.forked, finished.Command{Name: name, Executable: nameOf(cmp.Or(executable, name))}
	switch {
	case habits.IsGit.Of(w.command.Executable):
		if w.command.Verb = habits.Verb(words()); w.isVague {
			w.command.Verb = habits.UnknownVerb
		}
	case habits.ReportsProgress.Of(w.command.Executable):
		w.command.ShowsProgress = slices.Contains(words(), "status=progress")
	case habits.Follows.Of(name):
		w.command.Follows = habits.AsksToFollow(words())
	}
	isUnnamed := habits.Interprets.Of(name) || habits.HidesName.Of(name)
	if isUnnamed || name != w.command.Executable && (habits.Interprets.Of(w.command.Executable) || w.command.IsShell()) {
		script, isOwn := finished.ScriptOf(words())
		if w.command.IsOwn = isOwn && (isUnnamed || script == name); isUnnamed {
			w.command.Name = cmp.Or(script, w.command.Executable)
		}
	}
}

func (w *watch) named(status finished.Status) finished.Status {
	if w.statName != "" {
		status.Command, status.Forked, status.MergesErrors, status.ClosedOutput = w.command, w.forked, w.mergesErrors, w.closedOutput
	}
	if status.LostProducer = w.lostProducer; w.starter != nil {
		status.Starter = finished.ID(w.starter.id)
	}
	status.FailedStep = w.step != nil && status.State != finished.Running && w.step.status().IsFailure()
	status.BrokenStep = status.State != finished.Running && slices.ContainsFunc(w.stepFeeders, func(step *watch) bool { return step.status().WasStruck() })
	status.ExcusedStep = status.State != finished.Running && w.hasStumbled()
	status.MissedSteps = w.feeds != "" && w.command.RunsSteps() && !w.table.hearsAll() && (w.table.forgets || w.hasRunSteps)
	return status
}

// Written needs the right to trace the process.
func (w *watch) Written() (bytes uint64) {
	w.table.mu.Lock()
	defer w.table.mu.Unlock()
	_, _ = fmt.Sscanf(string(w.table.read(fmt.Sprintf("/proc/%d/task/%[1]d/io", w.id))), "rchar: %d\nwchar: %d", new(uint64), &bytes)
	return bytes
}

// ErrorsGoTo asks no file system anything. It needs the right to trace the process.
func (w *watch) ErrorsGoTo() (inode uint64, known bool) {
	w.table.mu.Lock()
	defer w.table.mu.Unlock()
	inode, err := strconv.ParseUint(statusField(w.table.reread(procFile{"/proc/%d/fdinfo/2", uint32(w.id)}), "ino"), 10, 64)
	return inode, err == nil
}

// Descriptors needs no rights, but Linux 6.2.
func (w *watch) Descriptors() int64 {
	directory, err := os.Stat(fmt.Sprintf("/proc/%d/fd", w.id))
	if err != nil {
		return 0
	}
	return directory.Size()
}

// MayHaveOpen and HasOpen ask no file system anything. They need the right to trace the process.
func (w *watch) MayHaveOpen(inode uint64) bool { return w.hasOpen(inode, true) }

func (w *watch) HasOpen(inode uint64) bool { return w.hasOpen(inode, false) }

func (w *watch) hasOpen(inode uint64, inDoubt bool) bool {
	directory := fmt.Sprintf("/proc/%d/fdinfo/", w.id)
	descriptors, err := os.ReadDir(directory)
	return err != nil && inDoubt || slices.ContainsFunc(descriptors, func(fd fs.DirEntry) bool {
		info, err := os.ReadFile(directory + fd.Name())
		number := statusField(info, "ino")
		return !errors.Is(err, fs.ErrNotExist) && (number == "" && inDoubt || number == strconv.FormatUint(inode, 10))
	})
}

func (w *watch) Origins() (origins []finished.ID) {
	w.table.mu.Lock()
	defer w.table.mu.Unlock()
	for stat, _ := w.table.stat(uint32(w.id)); stat.forked && len(origins) < maxClimb; stat, _ = w.table.stat(uint32(stat.parent)) {
		origins = append(origins, finished.ID(stat.parent))
	}
	if len(origins) == 0 {
		return nil
	}
	input, err := os.Readlink(descriptorPath(w.id, 0))
	inherited, _ := os.Readlink(descriptorPath(vfs.Process(origins[len(origins)-1]), 0))
	if isFed := input != inherited && !path.IsAbs(input); err == nil && !isFed {
		return nil
	}
	return origins
}

func (w *watch) EndingForks() map[finished.ID]finished.Status {
	w.table.mu.Lock()
	defer w.table.mu.Unlock()
	ending := map[finished.ID]finished.Status{}
	for _, child := range w.table.childrenOf(w.id) {
		if stat, _ := w.table.stat(uint32(child)); stat.forked && stat.exiting && stat.state != 'Z' {
			fork := w.table.watch(child)
			ending[finished.ID(child)] = fork.status()
			fork.release()
		}
	}
	return ending
}
