package files

import (
	"maps"
	"slices"
	"time"

	"vouch/internal/device/seen"
	"vouch/internal/device/settle"
	"vouch/internal/device/timings"
)

// An office program keeps its document open, and opens the name again in the course of each save.

// officeSaveTime is how long a save's opens do not count as reading.
const officeSaveTime = 10 * time.Second

type office struct {
	finishing map[key]int // Saves whose programs may still be at work on the name.
	saving    map[officeSave]time.Time
}

type officeSave struct {
	process Process
	key
}

func newOffice() office { return office{map[key]int{}, map[officeSave]time.Time{}} }

// letSaveFinish keeps a name as it is while the program of a save that may lose a race could still be at work on it. An office
// program opens what it has just saved again, and cannot save any more if it finds another document there.
func (c *Core) letSaveFinish(e *file, program *seen.Program) {
	if e.Unsent == nil || e.Place == nil || e.Unsent.Parent == nil && !c.openInOffice(e) {
		return
	}
	c.keepName(e.key, program)
}

// keepName keeps sync from an entry's name until a program's job is over.
func (c *Core) keepName(k key, program *seen.Program) {
	lineage := program.Lineage()
	c.finishing[k]++
	c.spawn(func() {
		var waited time.Duration
		for left := timings.ShortStep; left > 0 && c.pause(left); {
			waited += left
			left = settle.NameKept(seen.NewJobs(c.cfg.Processes.Describe).Of(lineage), waited)
		}
		c.locked(func() {
			if c.finishing[k]--; c.finishing[k] == 0 {
				delete(c.finishing, k)
			}
			c.revisit(c.get(k))
		})
	})
}

// openInOffice reports whether LibreOffice's lock lies beside a file. Any save of
// it may lose a race, so each gets the time to finish.
func (c *Core) openInOffice(e *file) bool {
	return c.at(e.folder, placeIn(e.Place.Directory, ".~lock."+string(e.Place.Name)+"#")) != nil
}

// isPartOfOfficeSave reports whether a stale program opens a file as part of saving it. One that reloads
// a document first closes the old one. One that still has the old one is taking a backup or a lock.
func (c *Core) isPartOfOfficeSave(opened *handle, e *file, stale bool) bool {
	holds := func(h *handle) bool { return h != opened && h.opener == opened.opener && h.writable() }
	// It will let go of the document and open it again, and a revision may arrive in between. It may then hold that one, unread.
	begins := slices.ContainsFunc(opened.node.handles, holds) && c.openInOffice(e)
	if stale {
		for _, h := range c.handles {
			begins = begins || holds(h) && h.node.orphan.where() != nil && h.node.orphan.entry == e.id
		}
	}
	save := officeSave{opened.opener, e.key}
	if begins {
		maps.DeleteFunc(c.saving, func(_ officeSave, since time.Time) bool { return time.Since(since) >= officeSaveTime })
		c.saving[save] = time.Now()
	}
	return stale && time.Since(c.saving[save]) < officeSaveTime
}
