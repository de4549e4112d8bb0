package check

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"

	"vouch/internal/sim/workload"
	"vouch/internal/wire"
)

// searchTimeout bounds Porcupine on one file. A good history needs no backtracking.
const searchTimeout = 2 * time.Minute

// linkChains checks that each file's revisions form one chain. It reports
// false if the log is too broken for the other checks to mean anything.
func (q *inquiry) linkChains() bool {
	q.entries = make([]entry, len(q.folder.Log))
	heads := map[uint64]*entry{}
	for i := range q.entries {
		r := &q.folder.Log[i]
		if int(r.Seq) != i+1 {
			q.fail(Retention, "the log has revision %d where %d belongs", r.Seq, i+1)
			return false
		}
		e, wantParent := &q.entries[i], wire.ID{}
		*e = entry{Revision: r, previous: heads[r.File], committed: Never}
		if e.previous != nil {
			e.previous.next, wantParent = e, e.previous.ID
		} else if r.ConflictOf != 0 {
			q.ConflictCopies++
		}
		if heads[r.File] = e; r.Parent != wantParent {
			q.fail(OneChain, "revision %d of %s does not name the one before it as its parent", r.Seq, r.Name)
		}
	}
	return true
}

// dateCommits finds a moment by which each revision was certainly committed.
func (q *inquiry) dateCommits() {
	for _, s := range q.folder.Sightings {
		if s.Seq > 0 && int(s.Seq) <= len(q.entries) {
			q.entries[s.Seq-1].committed = min(q.entries[s.Seq-1].committed, s.At)
		}
	}
	for i := range q.folder.Saves {
		if s := &q.folder.Saves[i]; s.Seq > 0 && int(s.Seq) <= len(q.entries) {
			q.entries[s.Seq-1].committed = min(q.entries[s.Seq-1].committed, s.Told)
		}
	}
	for i := len(q.entries) - 1; i > 0; i-- {
		q.entries[i-1].committed = min(q.entries[i-1].committed, q.entries[i].committed)
	}
}

// swap is a save as its application saw it: content put in place of a base.
type swap struct {
	base, content Digest
	// Equal bytes were saved twice, so a conflict over them may still be real.
	ambiguous bool
}

// register is a file as a compare-and-swap register of content. A save wins
// exactly when the file still holds what its application had read.
func register(initial Digest) porcupine.Model {
	return porcupine.Model{
		Init: func() any { return initial },
		Step: func(state, input, won any) (bool, any) {
			op, _ := input.(swap)
			if won == true {
				return state == op.base, op.content
			}
			return op.ambiguous || state != op.base, state
		},
	}
}

// checkRaces checks promise 2: every file's saves are linearizable as swaps.
func (q *inquiry) checkRaces() {
	firsts, operations, versions := map[uint64]*entry{}, map[uint64][]porcupine.Operation{}, map[[2]uint64]int{}
	published := map[Digest]bool{}
	for i := range q.entries {
		if e := &q.entries[i]; e.wrote() {
			versions[[2]uint64{e.File, uint64(e.Content)}]++
			published[e.Content] = true
		}
	}
	heads := map[uint64]*entry{}
	for i := range q.entries {
		e := &q.entries[i]
		heads[e.File] = e
		file, won := e.File, e.previous != nil
		if !won {
			firsts[e.File], file = e, e.ConflictOf
		}
		q.countRacer(e, won)
		if !e.wrote() || file == 0 {
			continue
		}
		op, call := swap{content: e.Content}, Time(0)
		// A save without a known base fits anywhere, so pin it after its predecessor.
		if e.previous != nil {
			op.base = e.previous.lastContent()
		}
		if save := e.save; save != nil && save.Kind.Writes() {
			call = save.Started.Add(-q.ClockError)
			fresh := save.Kind == workload.Create || save.Kind == workload.Copy || !won && q.madeAnew(save, heads[file])
			if won && fresh && !e.previous.Deleted {
				q.fail(OneChain, "device %d's new file %s silently replaced another, in revision %d", save.Device, e.Name, e.Seq)
			}
			// Bringing a deleted file back overwrites nothing, whatever the base.
			if !fresh && published[save.Base] && (save.light() || save.Base != empty) && (!won || !e.previous.Deleted) {
				op.base = save.Base
			}
		}
		if op.base == 0 {
			continue
		}
		op.ambiguous = versions[[2]uint64{file, uint64(op.base)}] > 1
		operations[file] = append(operations[file], porcupine.Operation{
			Input: op, Output: won, Call: int64(call), Return: int64(max(call, min(e.committed, Never/2).Add(q.ClockError))),
		})
	}
	for _, file := range slices.Sorted(maps.Keys(operations)) {
		first := firsts[file]
		if first == nil {
			q.fail(OneChain, "a conflict copy lost to file %x, which the log does not have", file)
			continue
		}
		if verdict := porcupine.CheckOperationsTimeout(register(first.Content), operations[file], searchTimeout); verdict != porcupine.Ok {
			q.fail(OneChain, "no order of the %d saves of %s explains who won (Porcupine: %s)%s", len(operations[file]), first.Name, verdict, first.firstOverwrite())
		}
	}
}

// lastContent looks through a deletion to what the file held before.
func (e *entry) lastContent() Digest {
	for e.Deleted && e.previous != nil {
		e = e.previous
	}
	return e.Content
}

func (q *inquiry) countRacer(e *entry, won bool) {
	if e.save == nil || e.save.Race == 0 {
		return
	}
	race := q.Races[e.save.Race]
	if race == nil {
		race = &Race{}
		q.Races[e.save.Race] = race
	}
	if race.Racers++; won {
		race.Winners++
	} else {
		race.Copies++
	}
}

// firstOverwrite points at the plainest cause of a failed search, if there is one.
func (e *entry) firstOverwrite() string {
	for e = e.next; e != nil; e = e.next {
		if e.wrote() && e.save != nil && e.save.Base != 0 && !e.previous.Deleted && e.save.Base != e.previous.Content {
			return fmt.Sprintf(": in revision %d, device %d's %s replaced content that it had not seen", e.Seq, e.Device, e.save.Kind)
		}
	}
	return ": a save became a conflict copy without cause"
}
