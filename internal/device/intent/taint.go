package intent

import (
	"cmp"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"vouch/internal/device/finished"
	"vouch/internal/device/habits"
	"vouch/internal/device/held"
	"vouch/internal/device/sharing"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// A save is held if its program wrote it while reading a held file, or just after.

type taint struct {
	held held.Memory
	// readHeld are the held drafts that programs have opened to read.
	readHeld map[Inode]*Draft
	// unheld has the inodes of ignored saves that were made from a held file.
	unheld *simplelru.LRU[uint64, struct{}]
}

func newTaint() taint {
	return taint{held.Memory{Intakes: held.NewIntakes()}, map[Inode]*Draft{}, newLRU[uint64, struct{}](maxRecent)}
}

// noteHeldInputs runs at each open, and pairs the readers of held files with the files that are open for writing.
func (j *Judge) noteHeldInputs(h *Handle) {
	maps.DeleteFunc(j.readHeld, func(n Inode, w *Draft) bool { return n.Draft() != w || w.Held == "" })
	w, opener := h.Inode.Draft(), finished.ID(h.Opener)
	if w != nil && w.StaysHeld() && h.Access() != os.O_WRONLY {
		j.noteHeldRead(h)
	} else if h.Use == nil {
		j.held.Intakes.NoteOtherInput(opener)
		j.noteIgnoredCopyRead(h)
	}
	if w != nil && w.LacksItsEnd() && h.Use != nil && h.Flags&os.O_TRUNC == 0 {
		j.held.Intakes.NoteMending(opener, h.Inode.Number())
	}
	if j.passOnIntake(h.Opener, h); len(j.held.Removed)+len(j.readHeld) > 0 {
		j.placeWriter(h)
	}
	for n, w := range j.readHeld {
		if h.Use != nil {
			w.NoteOutput(opener)
		}
		for input := range n.Handles() {
			j.pairHeldInput(input, h)
		}
	}
}

func (j *Judge) noteHeldRead(h *Handle) {
	w := h.Inode.Draft()
	j.readHeld[h.Inode] = w
	if w.NoteRead(j.place(h.Opener)); h.Flags&os.O_TRUNC == 0 && w.NoteTaken() {
		j.noteImprint(h.Inode)
	}
	j.noteIntake(h)
	for n := range j.core.Drafts() {
		for output := range n.Handles() {
			j.pairHeldInput(h, output)
		}
	}
}

// noteIgnoredCopyRead takes the reader of an ignored file that was made from a held one for a reader of that. So only a copy of the very bytes is held.
func (j *Judge) noteIgnoredCopyRead(h *Handle) {
	if j.unheld.Contains(h.Inode.Number()) {
		for _, w := range j.readHeld {
			w.NoteRead(j.place(h.Opener))
		}
	}
}

// noteIntake leaves out a program that is older than the held file's writer: it was not started to work on that file.
func (j *Judge) noteIntake(h *Handle) {
	if h.Use != nil || !j.mayLeave(h.Inode) {
		return
	}
	begunBy := h.Inode.Draft().begunBy
	if begunBy == 0 && j.cfg.Self != 0 {
		begunBy = j.Program(j.cfg.Self).Started()
	}
	if info, _ := j.cfg.Processes.Describe(h.Opener); info.Started >= begunBy && !info.IsShell && !info.IsVersionControl {
		j.held.Intakes.Note(finished.ID(h.Opener), h.Inode.Number(), j.look(h.Opener))
	}
}

// passOnIntake runs as a program opens or writes a file.
func (j *Judge) passOnIntake(p Process, h *Handle) {
	if h.Use == nil {
		return
	}
	intakes := j.held.Intakes
	if id := finished.ID(p); intakes.NoteOutput(id) && !h.Use.HasHeldInput() && intakes.Lasts(id, j.look(p)) {
		h.Use.NoteHeldInput(id)
	}
	for _, id := range h.Use.Producers() {
		if intakes.NoteOutput(id) && !h.Use.HasRead(id) && (intakes.IsFresh(id, j.cfg.Stopwatch()) || intakes.Lasts(id, j.look(Process(id)))) {
			h.Use.NoteHeldInput(id)
		}
	}
}

func (j *Judge) look(p Process) held.Look {
	return held.Look{Started: j.Program(p).Started(), At: j.cfg.Stopwatch(), CPU: j.statusOf(p).CPU}
}

func (j *Judge) pairHeldInput(input, output *Handle) {
	if output.Use == nil || output.Inode == input.Inode || !input.Inode.Draft().StaysHeld() {
		return
	}
	isOutput := func(h *Handle) bool { return h == output }
	if j.placeWriter(output); input.Writable() || anyOf(j.core.Awaited(), isOutput) || output.Flushed && !output.Use.MayGoOn() {
		return
	}
	if input.Flushed { // The release of either may be on its way.
		watch := j.cfg.Processes.Watch(input.Opener)
		defer watch.Close()
		if !watch.MayHaveOpen(input.Inode.Number()) {
			return
		}
	}
	// A repository that lacked some of its own files would be damaged for everyone.
	if info, _ := j.cfg.Processes.Describe(input.Opener); !info.IsVersionControl {
		output.Use.NoteHeldInput(finished.ID(input.Opener))
		output.Use.NoteHeldStep(finished.ID(info.Parent))
	}
}

func (j *Judge) placeWriter(h *Handle) {
	if h.Use != nil && h.Use.writer.Line == nil {
		h.Use.writer = j.place(h.Opener)
	}
}

func (j *Judge) place(p Process) held.Program {
	const ancestors = 3
	info, _ := j.cfg.Processes.Describe(p)
	command := j.statusOf(p).Command
	program := held.Program{
		Line: []finished.ID{finished.ID(p)}, Group: finished.ID(info.Group),
		IsVersionControl: info.IsVersionControl, Copies: command.Copies(), Unstashes: habits.Unstashes(command.Verb),
	}
	for info.Parent > 1 && len(program.Line) <= ancestors {
		program.Line = append(program.Line, finished.ID(info.Parent))
		info, _ = j.cfg.Processes.Describe(info.Parent)
	}
	return program
}

// mayLeave is true of an ignored file only on its way to another name. One that is held is not
// reported, so a cache that was made from a held file would hold all its readers' work for good.
func (j *Judge) mayLeave(n Inode) bool {
	return j.isShared(n) || slices.ContainsFunc(j.entriesOf(n), func(e tree.File) bool {
		isOnItsWay := slices.ContainsFunc(strings.Split(j.core.PathWithin(e.Folder, e.Place), "/"), sharing.Temporary)
		return !j.core.IsCompanion(e.Key) && (isOnItsWay || j.isWorkingCopy(e))
	})
}

// isWorkingCopy reports a file with a name drawn at random, which is outside the ignored directories.
func (j *Judge) isWorkingCopy(e tree.File) bool {
	return j.HasUniqueName(e) && !tree.Parent(j.core, e).Ignored && !j.rules.Ignores(e, e.Place)
}

// MayFreeUnheld reports a rename that could let out an ignored file which was made from a held one:
// by freeing it, or by making it the next save of a synced one.
func (j *Judge) MayFreeUnheld(e tree.File, to *wire.Place) bool {
	if !e.Ignored || j.unheld.Len() == 0 {
		return false
	}
	return j.replacedAt(e.Folder, to).GetAgreed() != nil ||
		!j.core.Get(e.Folder.Key(to.Directory)).IsPrivate() && !j.rules.Ignores(e, to) && j.rules.Renaming(e, to).Frees()
}

// IsUnheld reports such a file.
func (j *Judge) IsUnheld(e tree.File) bool { return e.Draft == nil && j.unheld.Contains(e.Ino()) }

// replacedAt returns the entry that has a place, or has just left it.
func (j *Judge) replacedAt(f *tree.Folder, place *wire.Place) tree.File {
	return cmp.Or(j.core.At(f, place), j.core.Leaver(f, place))
}
