package intent

import (
	"cmp"
	"maps"
	"os"
	"slices"
	"strings"

	"vouch/internal/device/programs/evidence"
	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/finished"
	"vouch/internal/device/rules/habits"
	"vouch/internal/device/rules/held"
	"vouch/internal/device/rules/seen"
	"vouch/internal/device/rules/sharing"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// A save is held if its program wrote it while reading a held file, or just after.

type taint struct {
	ledger *evidence.Ledger
	// unjudged has the drafts that each inode's last save was made from, until they are judged.
	unjudged map[uint64][]*Draft
	// readHeld are the held drafts that programs have opened to read.
	readHeld map[Inode]*Draft
	// reviews are those of the traces whose bytes are yet to be read to their end. Each returns once that is done.
	reviews map[*held.Trace]func()
}

func (j *Judge) newTaint() taint {
	cfg := evidence.Config{Host: j.core, Index: j.cfg.Index, Table: j.cfg.Tables.Evidence, Disk: j.cfg.Homes.State, Look: j.look}
	return taint{ledger: evidence.New(cfg), unjudged: map[uint64][]*Draft{}, readHeld: map[Inode]*Draft{}, reviews: map[*held.Trace]func(){}}
}

// noteHeldInputs runs at each open, and pairs the readers of held files with the files that are open for writing.
func (j *Judge) noteHeldInputs(h *Handle) {
	maps.DeleteFunc(j.readHeld, func(n Inode, w *Draft) bool { return n.Draft() != w || w.Held == "" })
	w, opener := h.Inode.Draft(), finished.ID(h.Opener)
	if readsHeld := w != nil && w.StaysHeld() && h.Access() != os.O_WRONLY && h.Flags&os.O_TRUNC == 0; j.isMany(h.Opener) {
		if readsHeld { // So only a save with such bytes is held or marked.
			j.noteReader(h.Inode, j.place(h.Opener))
		}
		return
	} else if readsHeld {
		j.noteHeldRead(h)
	} else if h.Use == nil {
		j.noteOtherRead(h)
	}
	// Having read a file that lacks only its end counts for nothing against one who mends it, since the result is checked.
	if in := j.ledger.Intake(opener); in != nil && in.Only == h.Inode.Number() && w != nil && w.IsForItsBytes() && h.Use != nil && h.Flags&os.O_TRUNC == 0 {
		j.ledger.EndIntake(opener)
	}
	j.passOnIntake(h.Opener, h)
	for n, w := range j.readHeld {
		if h.Use != nil && w.trace != nil && w.trace.NoteOutput(opener) {
			j.ledger.Update(w.trace)
		}
		for input := range n.Handles() {
			j.pairHeldInput(input, h)
		}
	}
}

func (j *Judge) noteHeldRead(h *Handle) {
	j.readHeld[h.Inode] = h.Inode.Draft()
	j.noteReader(h.Inode, j.place(h.Opener))
	j.noteIntake(h, h.Inode.Draft(), 0)
	for n := range j.core.Drafts() {
		for output := range n.Handles() {
			j.pairHeldInput(h, output)
		}
	}
}

// noteOtherRead takes a file that is not held, but may yet be, or would be if it were not ignored.
func (j *Judge) noteOtherRead(h *Handle) {
	if id := finished.ID(h.Opener); j.ledger.Intake(id).HasOutput() {
		j.ledger.EndIntake(id)
	}
	if j.cfg.Aftermath.Follows(h.Inode.Number()) && !j.Program(h.Opener).IsVersionControl() {
		j.cfg.Aftermath.NoteReader(h.Inode.Number(), finished.ID(h.Opener))
	}
	sources := j.unjudged[h.Inode.Number()]
	if w := h.Inode.Draft(); w != nil && w.LastUse != nil {
		sources = slices.Concat(sources, w.LastUse.inputs)
	}
	for _, source := range sources {
		j.noteIntake(h, source, source.Id)
	}
	if n := h.Inode; j.mayProveUnfinished(n) && n.Draft().Opener != h.Opener {
		if n.Draft().readBy == nil {
			n.Draft().readBy = map[finished.ID]bool{}
		}
		reader := j.place(h.Opener)
		n.Draft().readBy[finished.ID(h.Opener)] = !reader.IsVersionControl
		j.noteReader(n, reader)
		j.noteIntake(h, n.Draft(), n.Draft().Id)
	} else if !j.ledger.IsEmpty() && j.savedOf(n).GetMadeFromHeld() {
		j.noteIgnoredCopyRead(h)
	}
	if !j.ledger.IsEmpty() && j.isProduct(h.Inode) {
		j.noteProductRead(h)
	}
	for _, t := range j.ledger.Traces() {
		if t.NotePeer(j.entryOf(h.Inode).ID, j.savedSize(h.Inode)) {
			j.ledger.Update(t)
		}
	}
}

// isProduct reports an ignored file that came of a held one, directly or through others.
func (j *Judge) isProduct(n Inode) bool {
	w, saved := n.Draft(), j.savedOf(n)
	is := (w == nil || !w.Truncated) && (saved.GetMadeFromHeld() || strings.Contains(saved.GetDoubt().GetReason(), held.ReadProduct))
	if w != nil && w.LastUse != nil { // Its program may only just have ended.
		is = is || w.isUnheld || w.LastUse.productReader != nil || w.LastUse.IsMadeFromHeld(finished.Save{})
	}
	return is && !j.isShared(n)
}

// noteProductRead goes on only while a file is held, since a cache may never be made anew.
func (j *Judge) noteProductRead(h *Handle) {
	info, _ := j.cfg.Processes.Describe(h.Opener)
	isHeld := func(t *held.Trace) bool { return !t.IsUnjudged && t.Ended == 0 }
	if (!info.IsShell || info.IsFork) && !info.IsVersionControl && slices.ContainsFunc(j.ledger.Traces(), isHeld) {
		j.ledger.NoteProductIntake(finished.ID(h.Opener))
	}
}

// noteIgnoredCopyRead has only a copy of the very bytes held, as mayLeave explains.
func (j *Judge) noteIgnoredCopyRead(h *Handle) {
	command := j.statusOf(h.Opener).Command
	if habits.PassesBytes.Of(command.Name) {
		j.ledger.NoteIntake(finished.ID(h.Opener), h.Inode.Number(), 0)
	}
	for _, t := range j.ledger.Traces() {
		if t.Size == j.savedSize(h.Inode) && t.Ended == 0 {
			t.NoteReader(placeOf(j.Program(h.Opener), command))
			j.ledger.Update(t)
		}
	}
}

// mayProveUnfinished leaves out the drafts that are meant to be read: logs, databases and what is only added to.
func (j *Judge) mayProveUnfinished(n Inode) bool {
	w := n.Draft()
	if w == nil || w.Recovery != entry.Recovery_UNRECOVERABLE || !w.Truncated && !w.InPlace && j.savedSize(n) > 0 || !j.mayLeave(n) {
		return false
	}
	return w.LastUse == nil || !w.LastUse.IsLog(string(j.entryOf(n).Place.GetName()))
}

// noteIntake leaves out a program that is older than the file's writer: it was not started to work on that file.
func (j *Judge) noteIntake(h *Handle, w *Draft, unjudged uint64) {
	if h.Use != nil || !j.mayLeave(h.Inode) {
		return
	}
	begunBy := w.BegunBy
	if j.cfg.Self != 0 && (begunBy == 0 || w.LastUse == nil) { // The machine may have been started since.
		self := j.Program(j.cfg.Self).Started()
		begunBy = min(cmp.Or(begunBy, self), self)
	}
	if info, _ := j.cfg.Processes.Describe(h.Opener); (info.Started >= begunBy || info.Stamp == 0) && (!info.IsShell || info.IsFork) && !info.IsVersionControl {
		j.ledger.NoteIntake(finished.ID(h.Opener), h.Inode.Number(), unjudged)
	}
}

// passOnIntake runs as a program opens or writes a file.
func (j *Judge) passOnIntake(p Process, h *Handle) {
	if h.Use == nil {
		return
	}
	j.passOn(finished.ID(p), h)
	for _, id := range h.Use.Producers() {
		j.passOn(id, h)
	}
}

func (j *Judge) passOn(id finished.ID, h *Handle) {
	in, u := j.ledger.Intake(id), h.Use
	if in.NoteOutput(); in == nil || u.HasRead(id) || u.passed == in {
		return
	}
	stage := in.At(j.look(id))
	if in.HasProduct && stage != held.Over {
		u.productReader = j.Program(Process(id))
	}
	switch u.passed = in; stage {
	case held.Over:
		j.ledger.EndIntake(id)
	case held.Idled:
		if in.IsHeld && in.Only != h.Inode.Number() {
			u.idleReader = j.Program(Process(id))
		}
	case held.Working:
		if in.IsHeld {
			u.NoteHeldInput(id)
		}
		for n := range j.core.Drafts() {
			if w := n.Draft(); n != h.Inode && slices.Contains(in.Unjudged, w.Id) && !slices.Contains(u.inputs, w) {
				u.inputs = append(u.inputs, w)
			}
		}
	}
}

func (j *Judge) look(id finished.ID) held.Look {
	info, alive := j.cfg.Processes.Describe(Process(id))
	return held.Look{Stamp: info.Stamp, IsGone: !alive, Time: j.cfg.Stopwatch(), CPU: j.statusOf(Process(id)).CPU}
}

func (j *Judge) pairHeldInput(input, output *Handle) {
	if output.Use == nil || output.Inode == input.Inode || !input.Inode.Draft().StaysHeld() {
		return
	}
	isOutput := func(h *Handle) bool { return h == output }
	if input.Writable() || anyOf(j.core.Awaited(), isOutput) || output.Flushed && !output.Use.MayGoOn() {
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

func (j *Judge) place(p Process) held.Program { return placeOf(j.Program(p), j.statusOf(p).Command) }

// placeOf goes by the command, since a shell may only just have become that.
func placeOf(p *seen.Program, command finished.Command) held.Program {
	const ancestors = 3
	placed := held.Program{
		Group: finished.ID(p.Job()), IsVersionControl: keepsHistory(command), Copies: command.Copies(), Unstashes: habits.Unstashes(command.Verb),
	}
	for i, process := range p.Lineage().Processes() {
		if i == 0 || i <= ancestors && process > 1 {
			placed.Line = append(placed.Line, finished.ID(process))
		}
	}
	return placed
}

func keepsHistory(command finished.Command) bool {
	return (habits.KeepsHistory | habits.IsMercurial).Of(command.Name) || habits.KeepsHistory.Of(command.Executable)
}

// IsVersionControl asks afresh.
func (j *Judge) IsVersionControl(p Process) bool { return keepsHistory(j.statusOf(p).Command) }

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

// WasUnheld reports ignored content that was made from a held file, and whose entry was lost with the index.
func (j *Judge) WasUnheld(content *wire.Content) bool {
	return content.GetSize() > 0 && j.ledger.IsProduct(entry.SumOf(content))
}

// replacedAt returns the entry that has a place, or has just left it.
func (j *Judge) replacedAt(f *tree.Folder, place *wire.Place) tree.File {
	return cmp.Or(j.core.At(f, place), j.core.Leaver(f, place))
}
