package folder

import (
	"cmp"
	"fmt"
	"time"

	"vouch/internal/meta/folder/undo"
	"vouch/internal/meta/kv"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// sweepGap is the longest pause within what counts as one act of deleting a
// tree, unless one job made it. A device removes the children first, over many commits.
const sweepGap = 2 * time.Minute

// ErrTooLarge is a rewind that needs more than its Effort allows.
var ErrTooLarge = rpc.Errorf(rpc.Invalid, "the rewind is too large")

// Effort bounds the planning of a rewind.
type Effort struct {
	Files     int                      // Its memory goes by the files that it looks at.
	Revisions uint64                   // Its time goes by the revisions that it passes.
	Workers   int                      // How many goroutines read files' chains.
	Progress  func(done, total uint64) // May be nil, and is called from any of those.
}

func (e Effort) allow(files int, revisions uint64) {
	if files > e.Files || revisions > e.Revisions {
		kv.Fail("%w", ErrTooLarge)
	}
}

func (e Effort) tell(done, total uint64) {
	if e.Progress != nil {
		e.Progress(done, total)
	}
}

// PlanRewind plans the ops that bring back an earlier state: undo says what each file should be, arrange makes a tree
// of that, and plan orders the ops. It ignores the request's page. The ops' ids follow from seed, which must be random.
func PlanRewind(r kv.Reader, request *wire.RewindRequest, seed wire.ID, effort Effort) (_ *Plan, err error) {
	defer kv.Catch(&err)
	t, top := target{view{r, request.Folder}, map[uint64]*change{}, map[uint64]*change{}}, cleanPath(request.Path)
	var seen bool
	if request.ToTimeNs == 0 && request.Device == "" {
		err = t.undoLastSweep(top, effort)
	} else {
		seen, err = t.undoScope(undo.Scope{AfterNs: request.ToTimeNs, Device: request.Device, Through: request.Through, Repeats: request.Repeats}, top, effort)
	}
	if err != nil {
		return nil, err
	}
	for _, file := range request.Spared {
		delete(t.changes, file)
	}
	t.spareLocked(request.Asker)
	t.arrange(top)
	plan := t.plan(seed)
	plan.deviceSeen = seen
	return plan, nil
}

// undoScope searches by the time of commit, which is never before the save. It may leave out what is not below top, but seen covers that too.
func (t target) undoScope(scope undo.Scope, top []byte, effort Effort) (seen bool, _ error) {
	state := t.state()
	if scope.AfterNs != 0 && scope.AfterNs < state.ExpiredTimeNs {
		oldest := time.Unix(0, state.ExpiredTimeNs).UTC().Format(time.RFC3339)
		return false, rpc.Errorf(rpc.NotFound, "the folder's history before %s has expired", oldest)
	}
	touched := t.touchedIn(scope, top, effort)
	changes, err := touched.undoAll(effort)
	for _, c := range changes {
		if c != nil {
			t.changes[c.file] = c
		}
	}
	return touched.seen, err
}

func (v view) replacedBy(entry *wire.LogEntry) *wire.Revision {
	if entry.Replaces == 0 {
		return nil
	}
	return v.revisionAt(entry.Replaces)
}

func (v view) revisionAt(seq uint64) *wire.Revision { return v.entry(seq).Revision }

// undoLastSweep undoes the latest run of deletions at or below a path.
func (t target) undoLastSweep(top []byte, effort Effort) error {
	tops, err := t.lookup(top)
	if err != nil {
		return err
	}
	var walked uint64
	deletions := subtree{view: t.view, path: top, tops: tops}.deletions(func() {
		walked++
		effort.allow(0, walked)
	})
	names, taken := newPaths(t.head), map[wire.Hash]bool{}
	var later *wire.Revision
	var newest uint64 // The position of the last save of any file that is taken.
	for i, seq := range deletions {
		effort.allow(len(t.changes), 0)
		effort.tell(uint64(i), uint64(len(deletions)))
		entry := t.entry(seq)
		r, before := entry.Revision, t.replacedBy(entry)
		if r.SavedNs != before.SaveTimeNs() { // One that was held to its parent's time says nothing of a pause.
			if later != nil && time.Duration(later.SaveTimeNs()-r.SaveTimeNs()).Abs() > sweepGap {
				// A deletion that pauses goes on to the file's directory. So does a service that has consumed files there for months, but then more were saved meanwhile.
				parent := t.changes[r.Place.Directory]
				if parent == nil {
					break
				} else if above := t.entry(parent.seq); above.Revision.Device != r.Device {
					break
				} else if newest > r.Seq || entry.Job == 0 || entry.Job != above.Job {
					t.changes[r.File] = unchanged(r)
					t.changes[r.File].leave(fmt.Sprintf("it was deleted earlier, at %s. For it and any before it, rewind to a time", time.Unix(0, r.SaveTimeNs()).UTC().Format(time.RFC3339)))
					break
				}
			}
			later = r
		}
		if !isDirectory(r) {
			newest = max(newest, before.GetSeq())
		}
		if path := wire.Sum(names.of(r)); !taken[path] {
			taken[path] = true
			c := changeTo(r, undo.After(before, undo.Scope{}, nil).Result(), cmp.Or(before, r).SizeVT())
			c.to, t.changes[r.File] = c.at, c // A rewind may have moved it aside before deleting it.
		}
	}
	return nil
}
