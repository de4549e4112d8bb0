package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/plan"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// chore is one spot to put right.
type chore struct {
	spot
	path, folded string
	want         image
	deep         bool
	audit        bool   // No change here called for it.
	from         string // Where the directory that belongs here is now, if it moved.
	to           string // For a folder's former name: where the folder belongs.
}

func (m *Mirror) choreAt(s spot, deep bool) chore {
	if s.isFormerName() {
		return m.leaving(s)
	}
	job := chore{spot: s, path: m.shownPath(s), deep: deep, audit: m.audits[s]}
	job.folded = plan.Fold(job.path)
	delete(m.audits, s)
	if s.directory == 0 {
		job.want = image{kind: wire.Kind_DIRECTORY, id: wire.RootDirectory}
	} else if e := m.core.At(s.folder, s.place()); e.Entry != nil {
		job.want = imageOf(e.ID, e.Entry)
	}
	return job
}

// Update runs in a round, and puts the marked spots right. It reports whether none is left wrong.
func (m *Mirror) Update(ctx context.Context) bool {
	var marked map[spot]bool
	var moved map[tree.Key]string
	var failedBefore bool
	m.core.Locked(func() {
		marked, moved = m.takeMarks()
		failedBefore = len(m.failed) > 0
		m.clearing, m.toClear = m.toClear, map[entry.ContentKey]bool{}
	})
	if len(marked) == 0 {
		m.known = m.known || len(m.unsynced) == 0
		return m.clearParked() == nil && !failedBefore
	}
	var chores []chore
	m.inRound = map[spot]bool{}
	defer func() { m.inRound = nil }()
	tree.InChunks(m.core, slices.Collect(maps.Keys(marked)), func(s spot) {
		if job := m.choreAt(s, marked[s]); job.path != "" {
			chores, m.inRound[s] = append(chores, job), !job.audit
			if job.want.id != 0 || s.isFormerName() {
				return
			}
			// On a disk that ignores case, clearing a name also clears its neighbour.
			if other := m.core.Neighbour(s.folder, s.place()); other.Exists() {
				m.mark(spotOf(s.folder, other.Place), true)
			}
		}
	})
	// A change to files/ must not outlive the mark that would undo it. On a disk
	// too full for that, the worst result is a wrong link until the next scrub.
	var isPressing bool
	if m.core.Locked(func() { isPressing = m.index.IsPressing() }); isPressing {
		_ = m.index.Sync()
	}
	parked, allParked := m.park(moved)
	// A directory sorts before what is in it, and a name that goes before another spelling of it.
	slices.SortFunc(chores, func(a, b chore) int {
		return cmp.Or(cmp.Compare(a.folded, b.folded), cmp.Compare(a.want.id, b.want.id))
	})

	m.putOff = false
	var failure error
	for _, job := range chores {
		k := job.folder.Key(job.want.id)
		job.from, job.deep = parked[k], job.deep || !allParked
		delete(parked, k)
		if err := m.reflect(ctx, job); err != nil {
			failure = err
			m.core.Locked(func() { m.failed[job.spot] = true })
			m.core.WantRetry()
			delete(marked, job.spot)
		}
	}
	failure = errors.Join(failure, m.clearParked())
	m.known = failure == nil
	m.unsynced = slices.AppendSeq(m.unsynced, maps.Keys(marked))
	m.core.Locked(func() {
		if failure != nil || len(m.failed) == 0 {
			m.err = failure
		}
		if m.putOff {
			maps.Copy(m.toClear, m.clearing)
		}
		m.clearing = nil
	})
	return failure == nil && !failedBefore && !m.putOff
}

// clearParked removes the directories that a crash or a failed rename left on their way.
func (m *Mirror) clearParked() (err error) {
	if m.parking {
		err = m.clearPath(movingDir, image{})
		m.parking = err != nil
	}
	return err
}

// park takes moved directories out of files/, deepest first, so that they can
// then be put back in any order. Any that stay behind are linked anew instead.
func (m *Mirror) park(moved map[tree.Key]string) (parked map[tree.Key]string, all bool) {
	parked, all = map[tree.Key]string{}, true
	for _, k := range slices.SortedFunc(maps.Keys(moved), func(a, b tree.Key) int { return cmp.Compare(moved[b], moved[a]) }) {
		if moved[k] == "" {
			continue
		}
		m.parking = true
		_ = m.disk.Mkdir(movingDir, 0o700) // If it is not there after this, the rename fails.
		if to := fmt.Sprintf("%s/%x-%x", movingDir, k.Folder.Slot, k.ID); m.known && m.disk.Rename(moved[k], to) == nil {
			parked[k] = to
		} else {
			all = false
		}
	}
	return parked, all
}
