package intent

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"vouch/internal/clock"
	"vouch/internal/device/rules/seen"
	"vouch/internal/device/rules/settle"
	"vouch/internal/device/rules/timings"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// An office program keeps its document open, and opens the name again in the course of each save.

// officeSaveTime is how long a save's opens do not count as reading.
const officeSaveTime = 10 * time.Second

type office struct {
	finishing map[tree.Key][]*keeping // Saves whose programs may still be at work on the name.
	keptNames *atomic.Int64           // How many those are, for reading without the lock.
	saving    map[officeSave]time.Time
}

type officeSave struct {
	process Process
	file    tree.Key
}

func newOffice() office {
	return office{map[tree.Key][]*keeping{}, new(atomic.Int64), map[officeSave]time.Time{}}
}

// IsFinishing reports a name that sync must leave as it is, since a program may still be at work on it.
func (j *Judge) IsFinishing(k tree.Key) bool { return len(j.finishing[k]) > 0 }

// letSaveFinish keeps the name of a save that may lose a race. An office program opens
// what it has just saved again, and cannot save any more if it finds another document there.
func (j *Judge) letSaveFinish(e tree.File, program *seen.Program) {
	if e.Unsent != nil && e.Place != nil && (e.Unsent.Parent != nil || j.isOpenInOffice(e)) {
		j.keepName(e, program)
	}
}

// keeping is a program's claim on a name.
type keeping struct {
	yieldsAt time.Time // From then on it holds up no colleague's later change.
	end      context.CancelFunc
	ended    chan struct{}
}

// keepName keeps sync from an entry's name until a program's job is over.
func (j *Judge) keepName(e tree.File, program *seen.Program) {
	k, lineage, patience := e.Key, program.Lineage(), timings.Yield
	if j.isOpenInOffice(e) {
		patience = timings.LostRace
	}
	ctx, end := context.WithCancel(j.core.Context())
	kept := &keeping{time.Now().Add(patience), end, make(chan struct{})}
	j.finishing[k] = append(j.finishing[k], kept)
	j.keptNames.Add(1)
	j.core.Spawn(func() {
		defer j.keptNames.Add(-1)
		defer close(kept.ended)
		defer end()
		var waited time.Duration
		for left := timings.ShortStep; left > 0 && clock.Sleep(ctx, left); {
			waited += left
			left = settle.NameKept(seen.NewJobs(j.cfg.Processes.Describe).Of(lineage), waited)
		}
		j.core.Locked(func() {
			if j.finishing[k] = slices.DeleteFunc(j.finishing[k], func(other *keeping) bool { return other == kept }); len(j.finishing[k]) == 0 {
				delete(j.finishing, k)
			}
			j.core.Revisit(k)
		})
	})
}

// YieldNames runs before an update is learnt, since any of its changes may be a marker.
// It returns once no save that has lost keeps the winner from its name. The core is not locked.
func (j *Judge) YieldNames(update *wire.Update) {
	if j.keptNames.Load() == 0 {
		return
	}
	var ahead []*keeping
	j.core.Locked(func() {
		for k, kept := range j.finishing {
			if k.Folder.Id == update.Folder && j.wouldBePassed(j.core.Get(k), update.Revisions) {
				ahead = append(ahead, kept...)
			}
		}
	})
	for _, kept := range ahead {
		timer := clock.AfterFunc(time.Until(kept.yieldsAt), kept.end)
		select {
		case <-kept.ended:
		case <-j.core.Context().Done():
		}
		timer.Stop()
	}
}

// wouldBePassed reports a save that hides a colleague's, while some revisions bring a colleague's change to another name.
func (j *Judge) wouldBePassed(e tree.File, revisions []*wire.Revision) bool {
	if !e.Exists() || e.IsDir() {
		return false
	}
	hides, passes := e.Unsent.GetParent() != nil || !j.followsRemote(e), false
	for _, r := range revisions {
		if r.Device != j.cfg.Device && r.Seq > e.Folder.Cursor.GetSeq() {
			isRival := r.File == e.ID || r.Place.EqualVT(e.Place)
			hides, passes = hides || isRival, passes || !isRival
		}
	}
	return hides && passes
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
