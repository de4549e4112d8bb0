package finished

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"vouch/internal/device/rules/habits"
	"vouch/internal/device/rules/timings"
)

// Watch brings news of one program to its end, whoever gets its id afterwards.
type Watch interface {
	Status() Status
	// Routine is asked only of a program that is making a call. If that is one of a long run, it returns the status without a look.
	// No fork, shell or hidden program has one.
	Routine() (_ Status, is bool)
	// Feeders returns new watches of the programs that write the pipeline which this one reads.
	Feeders() map[ID]Watch
	// IsOccupied tells rest from a wait for a file system like this one, or an interpreter's for its own threads.
	IsOccupied() bool
	// MayHaveOpen is false if it is known to have no descriptor of a file.
	MayHaveOpen(inode uint64) bool
	// HasOpen is true only if it is known to have one.
	HasOpen(inode uint64) bool
	// Descriptors counts all that it has, or is about to get from an open. It is zero if that is not known.
	Descriptors() int64
	// IsDirected reports whether its parent is one of those, and still has the pipe open.
	IsDirected() bool
	// ErrorsGoTo returns the inode of its standard error.
	ErrorsGoTo() (inode uint64, known bool)
	// Origins lists the ancestors whose code it runs, as a fork of each, if they may have given it a socket or a pipe for its input.
	Origins() []ID
	// EndingForks describes the forks of it that have begun to end.
	EndingForks() map[ID]Status
	// Written is how many bytes its first thread has written anywhere, or zero if that is hidden.
	Written() uint64
	// Sources lists the files that it has open on other disks. They can be read until done is called.
	Sources() (_ []Source, done func())
	Close()
}

// CommandOf returns what a program runs while it is making a call.
func CommandOf(watch Watch) Command {
	if status, is := watch.Routine(); is {
		return status.Command
	}
	return watch.Status().Command
}

// Source returns the first bytes of a file, or of the one whose name adds a suffix to its name. It may wait for any disk.
type Source = func(suffix string) []byte

// Steady is the Watch of a program whose status never changes.
type Steady Status

// Status implements Watch.
func (s Steady) Status() Status { return Status(s) }

// Routine implements Watch.
func (Steady) Routine() (Status, bool) { return Status{}, false }

// Feeders implements Watch.
func (Steady) Feeders() map[ID]Watch { return nil }

// IsOccupied implements Watch.
func (Steady) IsOccupied() bool { return false }

// MayHaveOpen implements Watch.
func (Steady) MayHaveOpen(uint64) bool { return true }

// HasOpen implements Watch.
func (Steady) HasOpen(uint64) bool { return false }

// Descriptors implements Watch.
func (Steady) Descriptors() int64 { return 0 }

// IsDirected implements Watch.
func (Steady) IsDirected() bool { return false }

// ErrorsGoTo implements Watch.
func (Steady) ErrorsGoTo() (uint64, bool) { return 0, true }

// Origins implements Watch.
func (Steady) Origins() []ID { return nil }

// EndingForks implements Watch.
func (Steady) EndingForks() map[ID]Status { return nil }

// Written implements Watch.
func (Steady) Written() uint64 { return 0 }

// Sources implements Watch.
func (Steady) Sources() ([]Source, func()) { return nil, func() {} }

// Close implements Watch.
func (Steady) Close() {}

// Errors has the times at which the file system last failed each program through its own fault.
type Errors map[ID]lastErrors

type lastErrors struct{ failed, misread time.Time }

const (
	// lead is how long before a pipeline's last program opens its file an earlier one may have failed.
	lead = 10 * time.Second
	// manyErrors is the number of programs past which only recent errors are kept.
	manyErrors = 4096
	// manyWrites tell a loop from one command, and reaction is the least time in which a person stops one.
	manyWrites, reaction = 64, 100 * time.Millisecond
)

// Note adds an error, which may be that of a read. They may come out of order.
func (e Errors) Note(id ID, read bool, at time.Time) {
	last, known := e[id]
	if !known && len(e) >= manyErrors {
		maps.DeleteFunc(e, func(_ ID, last lastErrors) bool { return at.Sub(last.failed) > lead })
	}
	if at.After(last.failed) {
		last.failed = at
	}
	if read && at.After(last.misread) {
		last.misread = at
	}
	e[id] = last
}

func isSince(at, since time.Time) bool { return !at.IsZero() && !at.Before(since) }

// Use follows one open file. It watches each program for as long as news of it could matter.
type Use struct {
	history
	Signs Signs

	watch   func(ID) Watch
	watches map[ID]Watch
	unseen  Watch // That of Presumed.
	script  Watch // That of the job, or nil.
	opened  time.Time
	inode   uint64
	// saidBefore is one more than what the opener had written when it emptied the file, if it did.
	saidBefore uint64
	hadChild   bool
	makers     ids
	isRoutine  bool // Its opener makes one file after another.
	fedChild   ID   // Of the opener, which may be gone by the time that child writes.
}

// Open watches the opener from the start: one that writes through a mapping may be gone before its pages arrive.
// watch is only asked about a program that is making a call.
func Open(inode uint64, opener ID, watch func(ID) Watch, now time.Time) *Use {
	u := &Use{history: history{programs: []*program{{id: opener}}}, watch: watch, watches: map[ID]Watch{}, unseen: Steady{}, opened: now, inode: inode}
	u.watchWriter(opener)
	status, isRoutine := u.watches[opener].Routine()
	if u.isRoutine = isRoutine; !isRoutine {
		status, u.opener().descriptors = u.watches[opener].Status(), u.watches[opener].Descriptors()
	}
	if isRoutine {
		u.opener().command = status.Command
	}
	u.opener().catches, u.orphaned = status.Catches, u.isOrphan(status)
	if status.Command.has(habits.SyncsStumps) {
		u.NoteEmptied()
	}
	return u
}

// isOrphan reports tar's fork, which is about to become its compressor, if tar has gone. That waits for it unless it has failed.
func (u *Use) isOrphan(opener Status) bool {
	if !opener.Forked || !opener.Command.has(habits.ForksItsWriter) {
		return false
	}
	return opener.LostProducer || slices.ContainsFunc(u.programs, func(p *program) bool {
		return p.feeds && !u.watches[p.id].Status().Command.has(habits.ForksItsWriter)
	})
}

// NoteEmptied follows an open that destroys content. dash does that itself, and starts nothing if the command
// does not exist. Only its complaint then tells that from ": >file".
func (u *Use) NoteEmptied() { u.saidBefore = u.watches[u.opener().id].Written() + 1 }

func (u *Use) hearComplaint(watch Watch, now time.Time) {
	const shortest, longest = uint64(len("sh: 1: x: not found\n")), 512 // The trace of a command that writes nothing is shorter.
	if u.saidBefore != 0 && u.opener().command.IsShell() && !u.hadChild && now.Sub(u.opened) < timings.Fate {
		said := watch.Written() + 1 - u.saidBefore
		u.complained = said >= shortest && said <= longest
	}
}

// hearGrumble runs at the opener's close. dd reports an error before its fsync, and its counts only after the close.
func (u *Use) hearGrumble(watch Watch) {
	if p := u.opener(); u.saidBefore != 0 && p.command.has(habits.SyncsStumps) && !p.command.ShowsProgress {
		p.grumbled = watch.Written()+1 > u.saidBefore+u.taken
	}
}

// textEndings are the last bytes of a line, and of JSON and XML, which often have no newline.
const textEndings = "\n}]>"

// Wrote notes a change to the file's bytes, other than emptying it.
func (u *Use) Wrote(id ID, data []byte) {
	u.taken += uint64(len(data))
	u.midLine = len(data) > 0 && !strings.ContainsRune(textEndings, rune(data[len(data)-1]))
	if first := u.wrote(id); first {
		u.watchWriter(id)
		u.traceHeldInput()
		if !u.writesByRoutine(id) {
			u.hearNews()
			u.lookInto(u.find(id))
		}
		writer := u.find(id)
		writer.catches |= writer.status.Catches
	}
}

// writesByRoutine spares the looks at a program's first write, unless the file may be its log.
func (u *Use) writesByRoutine(id ID) bool {
	status, is := u.watches[id].Routine()
	if u.isRoutine = u.isRoutine && is && id == u.opener().id && u.Signs == 0; u.isRoutine {
		u.learn(id, status)
	}
	return u.isRoutine
}

// followsClose reports a release for which the look at the close serves. Its program counts as busy, so the verdict waits for a later one.
func (u *Use) followsClose(save Save, now time.Time) bool {
	p := u.opener()
	follows := u.isRoutine && !u.released && !u.mapped && save.Waited == 0 && p.closed == u.step && p.status.State == Running && now.Sub(p.closedAt) < time.Millisecond
	p.status.Busy = p.status.Busy || follows
	return follows
}

// lookInto runs at a program's first write.
func (u *Use) lookInto(writer *program) {
	watch := u.watches[writer.id]
	if watch == nil {
		return
	}
	inode, known := watch.ErrorsGoTo()
	u.takesErrors, u.errorsHidden = u.takesErrors || known && inode == u.inode, u.errorsHidden || !known
	if !known {
		now := watch.Descriptors()
		writer.descriptors = min(cmp.Or(writer.descriptors, now), now)
	}
	if writer.forked && !writer.command.IsShell() {
		for _, id := range watch.Origins() {
			if !slices.Contains(u.sources, id) {
				u.sources = append(u.sources, id)
			}
		}
	}
}

// Writer names a program that has written.
func (u *Use) Writer(id ID) string {
	if p := u.find(id); p != nil {
		return p.command.Name
	}
	return ""
}

// Command is what the opener was last seen to run.
func (u *Use) Command() Command { return u.opener().command }

// IsLog reports a file that is meant to be read as it grows, and to end wherever its program does.
func (u *Use) IsLog(name string) bool { return u.hasItsOwnEnd(Save{Name: name}) }

// KeepsControlFile reports whether Save.HasControlFile matters.
func (u *Use) KeepsControlFile() bool { return u.opener().command.has(habits.KeepsControlFile) }

// HasEnded reports a program that is known to be gone.
func (u *Use) HasEnded(id ID) bool {
	p := u.find(id)
	return p != nil && p.status.hasEnded()
}

// OutlastsRename reports whether a new name is no sign that the file was finished.
func (u *Use) OutlastsRename() bool {
	return u.opener().command.has(habits.KeepsStumps) && !u.opener().status.hasEnded()
}

// WroteMapped notes stores through a mapping, which name no program. The opener may have made them, or a fork
// of it, which sends them as it ends. Unless alone, so may the programs of another open file.
func (u *Use) WroteMapped(alone bool, now time.Time) {
	u.written, u.mapped, u.mayBeOthers, u.opener().closedAt = true, true, u.mayBeOthers || !alone, time.Time{}
	if watch := u.watches[u.opener().id]; watch != nil {
		for id, status := range watch.EndingForks() {
			if status.stoppedBy() != 0 && u.find(id) == nil {
				u.closed(id, status, now)
			}
		}
	}
	u.hearNews()
}

// Closed notes that a program closed a descriptor, or ended with one open.
func (u *Use) Closed(id ID, status Status, errors Errors, now time.Time) {
	if isSince(errors[id].failed, u.opened) {
		u.findOrAdd(id).failed = true
	}
	u.hadChild = u.hadChild || id != u.opener().id
	u.loopedAlone = status.AtPrompt && u.opener().command.IsShell() && !u.hadChild && u.writes >= manyWrites && now.Sub(u.opened) >= reaction
	if u.closed(id, status, now); u.needs(id) {
		if u.keep(id, u.watch(id)); id == u.opener().id {
			u.hearGrumble(u.watches[id])
		}
		if !u.written && status.State == Running { // A log may stay empty.
			inode, known := u.watches[id].ErrorsGoTo()
			u.takesErrors = u.takesErrors || known && inode == u.inode
			u.hearComplaint(u.watches[id], now)
			u.lookForFedChild(id, status)
		}
	}
	for _, source := range u.sources {
		u.misreadAfar = u.misreadAfar || isSince(errors[source].misread, u.opened.Add(-lead))
	}
	for _, p := range u.programs {
		isParent := p.feeds && (p.id == status.Parent || p.id == status.Starter)
		if isParent {
			p.child, p.directs = id, u.isDirected(id)
		} else if p != u.opener() {
			p.directs = false
		}
		since := u.opened
		if p.feeds && p != u.opener() && p.id != u.opener().parent && p.child == 0 { // A parent chose to start the writer, knowing of its earlier errors.
			since = since.Add(-lead)
		}
		if p.feeds && p.id != id && u.needs(p.id) {
			u.learn(p.id, u.watches[p.id].Status())
		}
		p.directs = p.directs && !p.status.hasEnded() // One that is ending still has the pipe for a moment.
		if !p.endedInput {
			p.usedByEnd = p.status.CPU
		}
		p.endedInput = p.endedInput || p.feeds && (p.status.hasEnded() || p.status.ClosedOutput) || isParent && !p.directs && u.IsAuthor(id)
		last := errors[p.id]
		p.failed, p.misread = p.failed || isSince(last.failed, since), p.misread || isSince(last.misread, since)
	}
	if p := u.opener(); id == p.id && u.script == nil && u.written && p.parent != 0 && (p.isSubshell() || u.presumes || len(u.programs) > 1) {
		u.script = u.watch(p.parent)
		u.job = u.script.Status()
	}
	u.traceHeldFeeders()
	u.forget(u.fedToTheEnd)
	const few = 8
	if len(u.watches) > few {
		u.hearNews()
	}
}

// IsAuthor reports a program that may be making the file, unlike a child that only inherited it.
func (u *Use) IsAuthor(id ID) bool {
	p := u.find(id)
	return u.mapped || p != nil && (p == u.opener() || p.firstWrite != 0 || p.delegated)
}

// MayGoOn reports whether an author may still have the file, after a close that was not the last.
func (u *Use) MayGoOn() bool {
	u.hearNews()
	return u.mapped || slices.ContainsFunc(u.programs, func(p *program) bool {
		watch := u.watches[p.id]
		return u.IsAuthor(p.id) && !p.status.hasEnded() && (watch == nil || watch.MayHaveOpen(u.inode))
	})
}

// unjudged is the reason to mark a synced file that comes back from a crash.
const unjudged = "the device stopped before the programs writing it were known to have finished"

// IfCutOff follows a close that Commits. It is the reason to mark the save if the client stops before its verdict, if there is one.
func (u *Use) IfCutOff(save Save) string {
	isPending := func(p *program) bool {
		watch := u.watches[p.id]
		switch {
		case watch == nil || p.status.hasEnded():
			return false
		case p.feeds:
			return p.endedInput && !p.directs && p.child == 0
		}
		isUnheard := p.command.has(habits.SyncsStumps) && (p != u.opener() || p.command.ShowsProgress || u.saidBefore <= 1)
		return u.IsAuthor(p.id) && (isUnheard || u.errorsHidden && (u.mapped || p.closed != u.step || watch.Descriptors() >= p.descriptors) || watch.HasOpen(u.inode))
	}
	if u.hasItsOwnEnd(save) || !slices.ContainsFunc(u.programs, isPending) {
		return ""
	}
	return unjudged
}

// Judge weighs a use that changed the file, once its last descriptor and mapping are gone.
func (u *Use) Judge(save Save, now time.Time) Verdict {
	if !u.isLeftBehind() && !u.followsClose(save, now) {
		u.hearNews()
	}
	u.release(now)
	for _, p := range u.programs {
		// That question is dear, and most saves are decided before they have waited.
		if watch := u.watches[p.id]; watch != nil && save.Waited > 0 && !p.movedOn && !p.status.Busy && p.status.State == Running {
			p.status.Busy = watch.IsOccupied()
		}
		p.noteRest(now)
	}
	return u.verdict(save)
}

// End closes the watches.
func (u *Use) End() {
	for _, watch := range u.watches {
		watch.Close()
	}
	clear(u.watches)
	u.unseen.Close()
	if u.script != nil {
		u.script.Close()
	}
	u.unseen, u.script = Steady{}, nil
}

func (u *Use) isDirected(id ID) bool {
	watch := u.watch(id)
	defer watch.Close()
	return watch.IsDirected()
}

func (u *Use) watchWriter(id ID) {
	watch := u.watch(id)
	u.keep(id, watch)
	u.makers.add(id)
	isFed := u.fedChild != 0 && (id == u.fedChild || watch.Status().Parent == u.fedChild) // It may be a shell.
	for feeder, watch := range watch.Feeders() {
		if feeder == Presumed {
			earlier := u.unseen.Status()
			u.stumbled, u.saidNo = u.stumbled || earlier.Stumbled() && earlier.wasProducer() || earlier.ExcusedStep, u.saidNo || earlier.Stumbled()
			u.missed = u.missed || u.inScript && (earlier.Missed || earlier.MissedSteps)
			u.unseen.Close()
			u.unseen, u.presumes, u.inScript = watch, true, id != u.opener().id
			continue
		}
		// A script's output has many pipelines, and one that ended as "ls absent | wc -l" does is no fault of the whole.
		if id != u.opener().id && u.find(feeder) == nil && watch.Status().failed() {
			u.noteGone(watch.Status())
			watch.Close()
			continue
		}
		if u.makers.add(feeder); u.find(feeder) == nil {
			u.actor(feeder).feeds = true
		}
		isFed = isFed || feeder == u.opener().id
		u.keep(feeder, watch)
	}
	if opener := u.opener(); isFed && opener.firstWrite == 0 && !opener.command.IsShell() { // A shell's pipe to a child is its log.
		opener.feeds = true
	}
}

// noteGone takes a feeder that has failed. It may have been seen last before it became its command.
func (u *Use) noteGone(feeder Status) {
	u.stumbled, u.saidNo = u.stumbled || feeder.Stumbled() || feeder.Forked && feeder.Code != 1, u.saidNo || feeder.Forked
}

// lookForFedChild runs as a program closes a descriptor before any write, which a new child does once it has made the file its output.
func (u *Use) lookForFedChild(id ID, status Status) {
	if status.Parent != u.opener().id || !status.Forked || status.Command.IsShell() {
		return
	}
	for feeder, watch := range u.watches[id].Feeders() {
		if watch.Close(); feeder == u.opener().id {
			u.fedChild = id
		}
	}
}

func (u *Use) keep(id ID, watch Watch) {
	if old := u.watches[id]; old != nil {
		old.Close()
	}
	u.watches[id] = watch
}

// hearNews also lets go of the programs that no longer matter.
func (u *Use) hearNews() {
	if u.presumes {
		u.presumed = u.unseen.Status()
	}
	if u.script != nil {
		u.job = u.script.Status()
	}
	for id, watch := range u.watches {
		if u.needs(id) {
			u.learn(id, watch.Status())
		} else if u.find(id) == nil {
			status := u.asMeant(id, watch.Status())
			u.stumbled, u.missed = u.stumbled || status.Stumbled(), u.missed || status.Missed && status.State == Unknown
		}
		if !u.needs(id) {
			watch.Close()
			delete(u.watches, id)
		}
	}
}
