package intent

import (
	"os"

	"vouch/internal/device/rules/seen"
)

// A write is judged by its open file, and not only by the process that makes it.

// writerOf returns the program that a write is judged by, and whether the opener has read the file for it. p is zero for mapped pages.
func (j *Judge) writerOf(p Process, h *Handle) (_ *seen.Program, isInformed bool) {
	if p == h.Opener || h.Use == nil {
		return j.Program(h.Opener), false
	} else if p == 0 || j.Program(p).IsKernel() {
		return h.Use.program, false // It may have ended.
	}
	program, e := j.Program(p), j.entryOf(h.Inode)
	if e.GetSaved() == nil {
		return program, false
	}
	handed, t := seen.Handed{Opener: h.Use.program, CanRead: h.canShowLastSave(), ReadTo: min(h.readTo, h.readers[p]), Size: j.savedSize(h.Inode)}, j.TargetOf(e)
	program.WriteThrough(handed, t)
	return program, handed.IsInformed(t)
}

// NoteReader follows Judge.Read for a read by another process than the opener.
func (h *Handle) NoteReader(p Process, end int64) {
	if h.readers == nil {
		h.readers = map[Process]int64{}
	}
	h.readers[p] = max(h.readers[p], end)
}

func (h *Handle) canShowLastSave() bool { return h.Access() != os.O_WRONLY && h.Flags&os.O_TRUNC == 0 }

func (h *Handle) mayHaveShown() bool { return h.canShowLastSave() && (!h.isWatched || h.readTo > 0) }

// IsShownToOthers reports an open file that a process did not open, and whose bytes must stay beneath it.
// The one that it writes through does not count if that is known to have shown nothing.
func IsShownToOthers(p Process, through *Handle) bool {
	return anyOf(through.Inode.Handles(), func(h *Handle) bool {
		return h.Opener != p && (h != through || h.mayHaveShown())
	})
}
