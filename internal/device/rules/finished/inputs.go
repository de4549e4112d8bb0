package finished

import (
	"slices"

	"vouch/internal/device/rules/habits"
)

// What a program writes while it reads a held file is made from that, however the program ends.

// ids is a set, in order.
type ids []ID

func (s *ids) add(id ID) {
	if i, found := slices.BinarySearch(*s, id); !found {
		*s = slices.Insert(*s, i, id)
	}
}

func (s *ids) has(id ID) bool {
	_, found := slices.BinarySearch(*s, id)
	return found
}

// NoteHeldInput notes that a program has had a held file open for reading while this one was open. It may only write later.
func (h *history) NoteHeldInput(reader ID) {
	h.heldReaders.add(reader)
	h.traceHeldInput()
}

// NoteHeldStep notes the parent of such a program, which counts if it is a loop that feeds the writer.
func (h *history) NoteHeldStep(parent ID) { h.heldParents.add(parent) }

// traceHeldInput runs before any of the programs can be forgotten.
func (h *history) traceHeldInput() {
	h.hasHeldInput = h.hasHeldInput || slices.ContainsFunc(h.programs, func(p *program) bool {
		return (p == h.opener() || p.firstWrite != 0) && h.heldReaders.has(p.id)
	})
}

// traceHeldFeeders runs at a close, since only that tells a producer from a parent that directs the writer.
func (h *history) traceHeldFeeders() {
	h.hasHeldInput = h.hasHeldInput || slices.ContainsFunc(h.programs, func(p *program) bool {
		return p.feeds && !p.directs && (h.heldReaders.has(p.id) || p.command.RunsSteps() && h.heldParents.has(p.id))
	})
}

// IsMadeFromHeld reports whether a program that has read a held file has opened, written or fed this one.
func (h *history) IsMadeFromHeld(save Save) bool { return h.hasHeldInput && h.FollowsItsInput(save) }

// FollowsItsInput leaves out a log and a database, which have a life of their own, and
// what rsync writes: that reads the file it replaces, and checks the result against its source.
func (h *history) FollowsItsInput(save Save) bool {
	return !h.takesErrors && !save.isNamedLog() && !save.Journaled && !h.ChecksItsInput()
}

// HasRead reports a program that NoteHeldInput has named.
func (h *history) HasRead(id ID) bool { return h.heldReaders.has(id) }

// IsFedFromHeldBy reports a producer that will have the file held, once it has ended the input.
func (h *history) IsFedFromHeldBy(id ID, save Save) bool {
	return h.HasRead(id) && slices.Contains(h.Producers(), id) && h.FollowsItsInput(save)
}

// Producers lists the programs that are known to feed the writers.
func (h *history) Producers() (ids []ID) {
	for _, p := range h.programs {
		if p.feeds {
			ids = append(ids, p.id)
		}
	}
	return ids
}

// Makers lists all that have opened, written or fed it.
func (u *Use) Makers() []ID { return u.makers }

// ChecksItsInput reports an opener whose own reads are no source of what it writes.
func (h *history) ChecksItsInput() bool { return h.opener().command.has(habits.KeepsStumps) }
