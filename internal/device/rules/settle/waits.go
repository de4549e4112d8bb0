package settle

import (
	"slices"
	"time"

	"vouch/internal/device/rules/seen"
	"vouch/internal/device/rules/timings"
)

// Change is a program's change, for as long as evidence may end its wait.
type Change struct {
	Evidence
	Made    time.Time
	Lineage seen.Lineage
	Copier  seen.Process // Set if the change is only right once that has taken its next step.
}

// Wait keeps a change from becoming an op.
type Wait struct {
	Until   time.Time
	Change  *Change // If set, its job is looked at then, and the wait may go on.
	Awaited bool    // By a later change, a colleague's revision or a person.
}

func (w Wait) made() time.Time {
	if w.Change != nil {
		return w.Change.Made
	}
	return w.Until.Add(-timings.LongStep)
}

// Waits has those of the files that a K names.
type Waits[K comparable] map[K]Wait

// Set returns when the wait ends. A crowd of deletions or unpacked files shares fewer wake-ups: each passes over them all, and its commit syncs the index.
func (ws Waits[K]) Set(k K, w Wait) time.Time {
	const crowd, crowdGrain = 256, 2 * timings.ShortStep
	if len(ws) >= crowd && w.Change != nil && (w.Change.Step == Clear || w.unpacks()) {
		w.Until = roundUp(w.Until, 0, crowdGrain)
	}
	ws[k] = w
	return w.Until
}

// Due returns those that have run out.
func (ws Waits[K]) Due(now time.Time) Waits[K] {
	due := Waits[K]{}
	for k, w := range ws {
		if !now.Before(w.Until) {
			due[k] = w
		}
	}
	return due
}

// Await asks about each for which that matters. With nil, all are awaited.
func (ws Waits[K]) Await(isAwaited func(K) bool) Waits[K] {
	for k, w := range ws {
		if w.Change != nil && w.Change.Step == Backup && (isAwaited == nil || isAwaited(k)) {
			w.Awaited = true
			ws[k] = w
		}
	}
	return ws
}

func (w Wait) unpacks() bool { return w.Change != nil && w.Change.Step == Unpack }

// EndedCopiers looks at the jobs that were unpacking.
func (ws Waits[K]) EndedCopiers(jobs seen.Jobs) map[seen.Process]bool {
	ended := map[seen.Process]bool{}
	for _, w := range ws {
		if w.unpacks() && jobs.Of(w.Change.Lineage) == seen.Over {
			ended[w.Change.Lineage.First()] = true
		}
	}
	return ended
}

// AddFilesOf takes in all the waits for some copiers, which need not run out first.
func (ws Waits[K]) AddFilesOf(copiers map[seen.Process]bool, from Waits[K]) {
	for k, w := range from {
		if w.unpacks() && copiers[w.Change.Lineage.First()] {
			ws[k] = w
		}
	}
}

// Left looks at each change's job, and returns how much longer the change waits.
func (ws Waits[K]) Left(jobs seen.Jobs, now time.Time) map[K]time.Duration {
	left := map[K]time.Duration{}
	for k, w := range ws {
		if w.Change != nil {
			evidence := w.Change.Evidence
			evidence.Job = jobs.Of(w.Change.Lineage)
			waited := now.Sub(w.Change.Made)
			if left[k] = evidence.Left(waited); left[k] == 0 && !w.Awaited && evidence.isRendering() && waited < longestRendering {
				left[k] = timings.LongStep
			}
		}
	}
	return left
}

// AsMade lists the files in the order of their changes.
func (ws Waits[K]) AsMade() []K {
	type dated struct {
		file K
		made time.Time
	}
	all, files := make([]dated, 0, len(ws)), make([]K, len(ws))
	for k, w := range ws {
		all = append(all, dated{k, w.made()})
	}
	slices.SortFunc(all, func(a, b dated) int { return a.made.Compare(b.made) })
	for i := range all {
		files[i] = all[i].file
	}
	return files
}

// Last returns when the changes made by some time will all have been looked at, and whether any may then wait on.
func (ws Waits[K]) Last(madeBy time.Time) (until time.Time, mayGoOn bool) {
	for _, w := range ws {
		if w.Change != nil && w.Change.Made.After(madeBy) {
			continue
		}
		if mayGoOn = mayGoOn || w.Change != nil; w.Until.After(until) {
			until = w.Until
		}
	}
	return until, mayGoOn
}
