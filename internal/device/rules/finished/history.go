package finished

import (
	"slices"
	"time"

	"vouch/internal/device/rules/habits"
)

// history is what each program did with one open file.
type history struct {
	programs []*program // The opener comes first.
	step     uint64     // Orders writes and closes.
	written  bool       // Somebody did more than create or empty the file.
	midLine  bool       // The last write did not end a line.
	taken    uint64     // Bytes that were written to the file.
	writes   int
	writers  int
	hadSteps bool // Some other program than the opener has written.
	mapped   bool
	released bool

	mayBeOthers  bool // The stores may have come through another open file's mapping.
	takesErrors  bool // It is a program's standard error.
	errorsHidden bool // That could not be learnt of one that wrote.
	stopsReading bool // One of its feeders may end the input of its own accord.
	sources      []ID // Those that its writers are forks of. They may read what it is made from.
	misreadAfar  bool // One of those could not.

	lostProducer bool // That of a program which had the file.
	orphaned     bool // The program that started the opener, to feed it, had given up by then.
	loopedAlone  bool // A shell at a prompt wrote it line by line, for long enough to be interrupted, and ran no command that would show that.
	complained   bool // Its shell emptied it, said as much as that a command was not found, and closed it.

	presumed Status // That of Presumed, if the last writer had any such.
	presumes bool
	inScript bool // That writer did not open the file.
	stumbled bool // A program that is now forgotten did.
	missed   bool // The end of one was.
	saidNo   bool // One exited with 1 before its name was learnt, as grep may.

	job       Status // That of the opener's parent, if it may have laid a pipeline or a subshell.
	isJobLeft bool   // The script has gone on, so its end says nothing of the file.

	limited ids // The programs whose last child runs until it is stopped.

	heldReaders  ids
	heldParents  ids  // Of those.
	hasHeldInput bool // One of those opened, wrote or fed it.
}

type program struct {
	id, parent ID
	forked     bool
	command    Command

	firstWrite, lastWrite uint64
	delegated             bool // A child of it wrote.
	feeds                 bool // It writes the pipe that a writer reads.
	failed                bool // The file system gave it an error meanwhile.
	misread               bool // That was for a read.
	child                 ID   // The writer that it feeds, if that is its own.
	directs               bool // It is the writer's parent, and still had the pipe open at the close. So that was no end of input.
	endedInput            bool // It fed the writer, and had stopped by the time that one closed the file.
	mergesErrors          bool // It feeds the writer its errors too.
	grumbled              bool // It syncs even stumps, and has written elsewhere since it emptied the file.
	movedOn               bool
	carriedOn             bool    // It had come to rest, or worked on, when its save was judged.
	catches               Signals // As it opened the file or began to write. A handler may remove itself before the close, and before a buffer is written.

	descriptors  int64 // The fewest that it was seen to have with the file among them. A hidden one has let go only once it has fewer.
	closes       int
	closesBefore int    // Before its first write.
	closed       uint64 // Zero if it has written since.
	closedAt     time.Time
	atClose      Status
	status       Status // The latest.

	usedByEnd   time.Duration // A feeder's processor time when it ended the input.
	asleepSince time.Time     // Zero if it was last seen busy.
	rested      time.Duration // From then to the latest look.
}

func (p *program) noteRest(now time.Time) {
	if p.status.Busy {
		p.asleepSince, p.rested = time.Time{}, 0
		return
	}
	if p.asleepSince.IsZero() {
		p.asleepSince = now
	}
	p.rested = now.Sub(p.asleepSince)
}

func (h *history) opener() *program { return h.programs[0] }

// find returns the latest program with an id, or nil.
func (h *history) find(id ID) *program {
	for _, p := range slices.Backward(h.programs) {
		if p.id == id {
			return p
		}
	}
	return nil
}

// actor returns the program behind a call. One that has ended makes none, so its id has passed to another.
func (h *history) actor(id ID) *program {
	p := h.find(id)
	if p == nil || p.closed != 0 && p.status.hasEnded() {
		p = &program{id: id}
		h.programs = append(h.programs, p)
	}
	return p
}

// needs reports whether news of a program could still matter.
func (h *history) needs(id ID) bool {
	p := h.find(id)
	return p != nil && !p.status.isFinal()
}

// wrote reports whether the write is the program's first.
func (h *history) wrote(id ID) (first bool) {
	p := h.actor(id)
	h.step++
	h.written, h.writes, h.hadSteps = true, h.writes+1, h.hadSteps || p != h.opener()
	if first = p.firstWrite == 0; first {
		p.firstWrite, p.closesBefore, h.writers = h.step, p.closes, h.writers+1
	}
	p.lastWrite, p.closed = h.step, 0
	if len(h.programs) > 1 {
		h.forget(func(other *program) bool { return h.carriesOn(p, other) })
	}
	return first
}

// carriesOn reports whether p's write shows that the job went on without a program that has closed the file.
// A parent's first words may only be the news of its child's death, and a sibling at work knows nothing of it.
func (h *history) carriesOn(p, gone *program) bool {
	switch {
	case gone.closed == 0 || gone.failed || gone.feeds:
		return false
	case p.firstWrite > gone.closed:
		return p.id != gone.parent || gone.status.isFinal() && gone.status.stoppedBy() == 0
	}
	return slices.Contains(h.ancestors(gone), p)
}

func (h *history) forget(needless func(*program) bool) {
	if slices.ContainsFunc(h.programs[1:], needless) {
		h.stumbled = h.stumbled || slices.ContainsFunc(h.programs[1:], func(p *program) bool { return p.stumbled() && needless(p) })
		h.saidNo = h.saidNo || slices.ContainsFunc(h.programs[1:], func(p *program) bool { return p.isFalse() && needless(p) })
		h.missed = h.missed || slices.ContainsFunc(h.programs[1:], func(p *program) bool { return h.isMissedProducer(p) && needless(p) })
		kept := slices.DeleteFunc(slices.Clone(h.programs[1:]), needless)
		h.programs = append(h.programs[:1], kept...)
	}
}

// ancestors lists those that had the file, from the parent up.
func (h *history) ancestors(p *program) (found []*program) {
	for p = h.find(p.parent); p != nil && !slices.Contains(found, p); p = h.find(p.parent) {
		found = append(found, p)
	}
	return found
}

func (h *history) closed(id ID, status Status, now time.Time) {
	// A program may end with several descriptors of the file.
	p := h.find(id)
	if p == nil || status.State == Running {
		p = h.actor(id)
	}
	h.step++
	p.closes++
	status = h.asMeant(id, status)
	p.closed, p.closedAt, p.atClose, p.status = h.step, now, status, Status{}
	h.learn(id, status)
	if len(h.programs) > 1 {
		h.forget(func(other *program) bool { return h.follows(p, other) })
	}
}

// follows reports whether p's close shows that the job went on from a program that wrote nothing, and was not killed.
func (h *history) follows(p, gone *program) bool {
	spared := gone.status.failed() || !h.mayHaveBeenCutShort(gone)
	return gone != p && gone.isIdle() && spared && !slices.Contains(h.ancestors(gone), p)
}

// isIdle reports a program that has had the file open, and done nothing with it.
func (p *program) isIdle() bool {
	return p.closed != 0 && p.firstWrite == 0 && !p.delegated && !p.failed && !p.feeds
}

// learn takes news of a program.
func (h *history) learn(id ID, status Status) {
	p := h.find(id)
	switch {
	case p == nil || p.status.isFinal():
		return
	case status.State == Unknown && p.status.hasEnded():
		p.status.Provisional = status.Provisional
	default:
		p.status = h.asMeant(id, status)
	}
	if p.parent == 0 { // An orphan gets another.
		p.parent = status.Parent
	}
	if status.Parent != 0 {
		p.forked = status.Forked
	}
	if status.Command != (Command{}) {
		p.command, p.forked = status.Command, status.Forked
	}
	h.noteLimited(p)
	h.lostProducer = h.lostProducer || status.LostProducer && !p.feeds
	p.mergesErrors = p.mergesErrors || status.MergesErrors
	switch {
	case p == h.opener():
	case p.feeds:
		h.stopsReading = h.stopsReading || p.command.has(habits.StopsReading)
	case p.firstWrite != 0 || p.delegated:
		if p.parent != 0 {
			h.findOrAdd(p.parent).delegated = true
		}
	case p.isIdle() && !h.mayHaveBeenCutShort(p) && (p.status.succeeded() || p.status.stoppedBy() != 0): // A failure may be passed on.
		h.forget(func(other *program) bool { return other == p })
	}
}

func (h *history) findOrAdd(id ID) *program {
	if p := h.find(id); p != nil {
		return p
	}
	return h.actor(id)
}

// mayHaveBeenCutShort concerns a program that was not seen to write. It may have been about to fill the file, or have
// stored through the mapping. Or its death may be why the opener closes the file, as when Ctrl-C stops a shell's loop.
func (h *history) mayHaveBeenCutShort(p *program) bool {
	signal, opener := p.status.stoppedBy(), h.opener()
	switch {
	case h.endedLoop(p):
		return true
	case p.atClose.State == Running: // Many commands close their output before they exit.
		return !h.written && p.status.failed() && opener.command.IsShell() && !p.atClose.Forked && !p.atClose.Command.IsShell()
	case !h.written || h.mapped:
		return signal != 0 || p.status.failed() || p.status.Provisional || p.status.State == Unknown
	}
	suspect := signal != 0 && !dismissals.has(signal) || p.status.State == Unknown && p.status.Provisional
	return suspect && p.parent == opener.id && opener.atClose.State == Running
}

// endedLoop reports a shell's command that had let go of the file, as one in $(…) does, and whose Ctrl-C ends all that the shell was writing to it.
func (h *history) endedLoop(p *program) bool {
	opener := h.opener()
	return p.isIdle() && p.atClose.State == Running && p.parent == opener.id && opener.command.IsShell() && p.status.stoppedBy() == Interrupt
}

// MovedOn notes that a program has begun to write another file, which one that is being stopped does not.
// The same goes for one whose child has.
func (h *history) MovedOn(id ID) {
	if p := h.find(id); p != nil && p.status.State == Running && !p.command.has(habits.KeepsControlFile) {
		p.movedOn = true
	}
}

// isLeftBehind reports a file that its only program has closed and moved on from, so that no news of it could matter.
func (h *history) isLeftBehind() bool {
	p := h.opener()
	return len(h.programs) == 1 && h.released && p.movedOn && !p.failed && p.atClose.State == Running
}

// release settles, once, how each program stood when the last descriptor and mapping had gone.
func (h *history) release(now time.Time) {
	const recently = time.Second
	if h.released {
		return
	}
	h.released = true
	h.forget(func(p *program) bool { return p.feeds && !p.failed && !p.endedInput && p.status.State == Running })
	if opener := h.opener(); opener.closed != 0 && !h.mapped && !opener.feeds && now.Sub(opener.closedAt) > recently {
		opener.movedOn = true // It left the file to its children.
	}
	for _, p := range h.programs {
		// A mapping outlives its descriptor, and the kernel's own writers have none.
		keptMapping := h.mapped && p == h.opener() && p.atClose.State == Running &&
			(p.status.State != Unknown || p.status.Provisional || now.Sub(p.closedAt) > recently)
		if p.closed == 0 && (p.firstWrite != 0 || p == h.opener()) || keptMapping {
			h.step++
			p.closed, p.atClose = h.step, p.status
		}
	}
}

// Restart follows the end of a draft, as when a person accepts it, while the file stays open.
func (h *history) Restart() {
	opener := h.opener()
	opener.firstWrite, opener.lastWrite, opener.delegated, opener.failed, opener.misread = 0, 0, false, false, false
	opener.feeds, opener.child, opener.directs, opener.endedInput = false, 0, false, false
	*h = history{programs: h.programs[:1], step: h.step, released: h.released, takesErrors: h.takesErrors}
}
