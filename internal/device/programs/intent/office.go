package intent

import (
	"maps"
	"time"

	"vouch/internal/clock"
	"vouch/internal/device/rules/seen"
	"vouch/internal/device/rules/settle"
	"vouch/internal/device/rules/timings"
	"vouch/internal/device/tree"
)

// An office program keeps its document open, and opens the name again in the course of each save.

// officeSaveTime is how long a save's opens do not count as reading.
const officeSaveTime = 10 * time.Second

type office struct {
	finishing map[tree.Key]int // Saves whose programs may still be at work on the name.
	saving    map[officeSave]time.Time
}

type officeSave struct {
	process Process
	file    tree.Key
}

func newOffice() office { return office{map[tree.Key]int{}, map[officeSave]time.Time{}} }

// IsFinishing reports a name that sync must leave as it is, since a program may still be at work on it.
func (j *Judge) IsFinishing(k tree.Key) bool { return j.finishing[k] > 0 }

// letSaveFinish keeps the name of a save that may lose a race. An office program opens
// what it has just saved again, and cannot save any more if it finds another document there.
func (j *Judge) letSaveFinish(e tree.File, program *seen.Program) {
	if e.Unsent != nil && e.Place != nil && (e.Unsent.Parent != nil || j.isOpenInOffice(e)) {
		j.keepName(e.Key, program)
	}
}

// keepName keeps sync from an entry's name until a program's job is over.
func (j *Judge) keepName(k tree.Key, program *seen.Program) {
	lineage := program.Lineage()
	j.finishing[k]++
	j.core.Spawn(func() {
		var waited time.Duration
		for left := timings.ShortStep; left > 0 && clock.Sleep(j.core.Context(), left); {
			waited += left
			left = settle.NameKept(seen.NewJobs(j.cfg.Processes.Describe).Of(lineage), waited)
		}
		j.core.Locked(func() {
			if j.finishing[k]--; j.finishing[k] == 0 {
				delete(j.finishing, k)
			}
			j.core.Revisit(k)
		})
	})
}

// isOpenInOffice reports whether LibreOffice's lock lies beside a file. Any save of
// it may lose a race, so each gets the time to finish.
func (j *Judge) isOpenInOffice(e tree.File) bool {
	return j.core.Child(e.Folder.Key(e.Place.Directory), ".~lock."+string(e.Place.Name)+"#").Entry != nil
}

// isPartOfOfficeSave reports whether a stale program opens a file as part of saving it. One that reloads
// a document first closes the old one. One that still has the old one is taking a backup or a lock.
func (j *Judge) isPartOfOfficeSave(opened *Handle, e tree.File, stale bool) bool {
	holds := func(h *Handle) bool { return h != opened && h.Opener == opened.Opener && h.Writable() }
	save := officeSave{opened.Opener, e.Key}
	// It will let go of the document and open it again, and a revision may arrive in between. It may then hold that one, unread.
	if (anyOf(opened.Inode.Handles(), holds) || stale && j.holdsOld(opened.Opener, e)) && j.isOpenInOffice(e) {
		maps.DeleteFunc(j.saving, func(_ officeSave, since time.Time) bool { return time.Since(since) >= officeSaveTime })
		j.saving[save] = time.Now()
	}
	return stale && time.Since(j.saving[save]) < officeSaveTime
}

func (j *Judge) holdsOld(p Process, e tree.File) bool {
	return anyOf(j.core.Handles(), func(h *Handle) bool {
		return h.Opener == p && h.Writable() && h.Inode.Orphan().wasReplaced() && h.Inode.Orphan().Entry == e.ID
	})
}
