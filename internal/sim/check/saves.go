package check

import (
	"cmp"
	"slices"
	"strings"

	"vouch/internal/sim/workload"
	"vouch/internal/wire"
)

// What inquiry.landed says of a save that has no revision.
const (
	unmatched = -1 // It should have had one.
	unneeded  = -2
)

func (s *Save) light() bool { return s.Op != wire.ID{} }

// empty is the digest of a file with no bytes.
var empty = DigestOf(nil)

// supersededEmpty reports whether a save left a file empty on a full device, which
// then saved that name again, moved it or deleted it before it was sent. An
// empty file looks like the first step of a longer save, so it waits a moment.
func (q *inquiry) supersededEmpty(i int) bool {
	save := &q.folder.Saves[i]
	return !save.light() && save.Content == empty && slices.ContainsFunc(q.folder.Saves[i+1:], func(next Save) bool {
		// Another device may have moved the file meanwhile. The next save then found it empty under its new name.
		followed := func() bool {
			return (next.Base == empty || !next.Kind.Writes()) && q.movedTo(save.Name, cmp.Or(next.From, next.Name))
		}
		return next.Device == save.Device && (next.Name == save.Name || next.From == save.Name || followed())
	})
}

// movedTo reports whether the log has a file under one name, and later under the other.
func (q *inquiry) movedTo(from, to string) bool {
	had := map[uint64]bool{}
	return slices.ContainsFunc(q.folder.Log, func(r Revision) bool {
		had[r.File] = had[r.File] || r.Name == from
		return had[r.File] && r.Name == to
	})
}

// trace is what a save leaves in the log, by which a full device's is found.
type trace struct {
	device     int32
	name, stem string
	content    Digest
	mtime      int64
	deleted    bool
}

func (e *entry) traces() []trace {
	if e.Deleted {
		return []trace{{device: e.Device, deleted: true, name: e.Name}, {device: e.Device, deleted: true, stem: workload.Stem(e.Name)}}
	}
	traces := []trace{{device: e.Device, mtime: e.Mtime}}
	if moved := e.previous == nil || e.previous.Name != e.Name; moved || e.wrote() {
		traces = append(traces, trace{device: e.Device, name: e.Name, content: e.Content},
			trace{device: e.Device, stem: workload.Stem(e.Name), content: e.Content}, trace{device: e.Device, content: e.Content})
	}
	if e.previous != nil && e.previous.Name != e.Name {
		traces = append(traces, trace{device: e.Device, name: e.Name})
	}
	return traces
}

// traces gives the exact trace, then those that are left if the file was moved meanwhile,
// or the save became a conflict copy. The stem tells apart tiny files with equal bytes.
func (s *Save) traces() [3]trace {
	switch {
	case s.Kind == workload.Delete:
		exact := trace{device: s.Device, deleted: true, name: s.Name}
		return [3]trace{exact, exact, {device: s.Device, deleted: true, stem: workload.Stem(s.Name)}}
	case s.Mtime != 0:
		exact := trace{device: s.Device, mtime: s.Mtime}
		return [3]trace{exact, exact, exact}
	case s.Kind == workload.Rename:
		exact := trace{device: s.Device, name: s.Name}
		return [3]trace{exact, exact, exact}
	default:
		return [3]trace{
			{device: s.Device, name: s.Name, content: s.Content},
			{device: s.Device, stem: workload.Stem(s.Name), content: s.Content},
			{device: s.Device, content: s.Content},
		}
	}
}

// matchSaves finds each save's revision, and objects to any save or revision left over.
func (q *inquiry) matchSaves() {
	saves := q.folder.Saves
	q.landed = slices.Repeat([]int{unmatched}, len(saves))
	byID, byTrace, isFull := make(map[wire.ID]int, len(q.entries)), map[trace][]int{}, map[int32]bool{}
	for i := range saves {
		isFull[saves[i].Device] = !saves[i].light()
	}
	for i := range q.entries {
		e := &q.entries[i]
		if first, repeated := byID[e.ID]; repeated {
			q.fail(OneChain, "op %s was applied twice, as revisions %d and %d", e.ID, first+1, e.Seq)
		}
		if byID[e.ID] = i; isFull[e.Device] && !strings.HasSuffix(e.Name, TempSuffix) {
			for _, t := range e.traces() {
				byTrace[t] = append(byTrace[t], i)
			}
		}
	}
	for pass := range 3 {
		// Of several saves with one trace, a revision belongs to the last that began before it.
		for i := range slices.Backward(saves) {
			save, candidates := &saves[i], byTrace[saves[i].traces()[pass]]
			if at, ok := byID[save.Op]; ok && save.light() {
				candidates = []int{at}
			}
			for _, at := range candidates {
				e := &q.entries[at]
				// A copy shares its content with the save that wrote the original.
				sourceOfCopy := pass > 0 && !save.light() && save.Kind == workload.Copy && e.previous != nil
				if q.landed[i] == unmatched && e.save == nil && !sourceOfCopy && (save.light() || e.committed >= save.Started.Add(-2*q.ClockError)) {
					q.landed[i], e.save = at, save
				}
			}
		}
	}
	for i := range saves {
		q.account(i)
	}
}

// account checks promises 1 and 6 for one save.
func (q *inquiry) account(i int) {
	save := &q.folder.Saves[i]
	acknowledged := save.Told != 0 && (save.Result == wire.Outcome_APPLIED || save.Result == wire.Outcome_CONFLICT_COPY)
	if save.Finished == 0 {
		q.Unfinished++
		q.checkFailure(save)
		return
	}
	if q.landed[i] != unmatched {
		e := &q.entries[q.landed[i]]
		// Saving the same bytes again is a touch, which may land on newer content.
		changed := save.Kind.Writes() && (save.light() || save.Content != save.Base || save.Kind == workload.Copy)
		if changed && e.Content != save.Content || save.Told != 0 && (!acknowledged || e.Seq > save.Seq) {
			q.Lost++
			q.fail(SavedMeansSaved, "device %d was told %s at %d for its %s of %s, but revision %d differs", save.Device, save.Result, save.Seq, save.Kind, save.Name, e.Seq)
		}
		return
	}
	switch {
	case acknowledged:
		q.Lost++
		q.fail(SavedMeansSaved, "device %d was told that its %s of %s is revision %d, but the log does not have it", save.Device, save.Kind, save.Name, save.Seq)
	case save.light() && save.Told == 0:
		q.fail(RealWork, "device %d's %s of %s was never acknowledged", save.Device, save.Kind, save.Name)
	case save.Result != wire.Outcome_REFUSED && (!save.Kind.Writes() || q.supersededEmpty(i) || q.alreadyHeld(save)):
		q.landed[i] = unneeded
		q.Dropped++
	case q.destroyedBeforeUpload(save):
		q.landed[i] = unneeded
		q.SetAside++
	default:
		q.Lost++
		q.fail(RealWork, "device %d's %s of %s was fsynced and closed, but is not in the log", save.Device, save.Kind, save.Name)
	}
}

// alreadyHeld reports whether someone else put the same bytes under the same name.
func (q *inquiry) alreadyHeld(save *Save) bool {
	return save.Content == save.Base || slices.ContainsFunc(q.folder.Log, func(r Revision) bool {
		return r.Content == save.Content && r.Name == save.Name
	})
}

// destroyedBeforeUpload covers the two cases in which a device can only keep
// the remains: the one copy of a save rotted, or the record of it is gone.
func (q *inquiry) destroyedBeforeUpload(save *Save) bool {
	forgotten := slices.ContainsFunc(q.outages[save.Device], func(o Outage) bool { return o.ForgotIndex >= save.Finished })
	return q.kept[Kept{save.Device, save.Content, true}] || forgotten && (save.Content == empty || q.kept[Kept{save.Device, save.Content, false}])
}

// checkContent checks promise 3, and that stored content can still be read.
func (q *inquiry) checkContent() {
	written, authors := map[Digest]bool{}, map[trace]bool{}
	for i := range q.folder.Saves {
		if save := &q.folder.Saves[i]; save.Kind.Writes() {
			written[save.Content], authors[trace{device: save.Device, content: save.Content}] = true, true
		}
	}
	poison := func(format string, args ...any) {
		q.Poisoned++
		q.fail(NoPoison, format, args...)
	}
	for i := range q.entries {
		switch e := &q.entries[i]; {
		case e.wrote() && !written[e.Content]:
			poison("device %d published %s in revision %d with content that no application saved", e.Device, e.Name, e.Seq)
		case e.save != nil, !e.wrote() && !e.Deleted, strings.HasSuffix(e.Name, TempSuffix):
		case !e.Deleted && authors[trace{device: e.Device, content: e.Content}]:
			q.fail(RealWork, "device %d uploaded one save of %s again, as revision %d", e.Device, e.Name, e.Seq)
		default:
			poison("device %d changed %s in revision %d, though no application there did", e.Device, e.Name, e.Seq)
		}
	}
	for i := range q.folder.Saves {
		if save := &q.folder.Saves[i]; save.Base != 0 && !written[save.Base] {
			poison("an application on device %d read content that nobody saved, before its %s of %s", save.Device, save.Kind, save.Name)
		}
	}
	for _, read := range q.folder.Reads {
		if !written[read.Content] {
			poison("device %d was handed %s with content that no application saved", read.Device, read.Name)
		}
	}
	for _, seq := range q.folder.Unreadable {
		e, promise := &q.entries[seq-1], SavedMeansSaved
		if e.next != nil {
			promise = Retention
		}
		q.Lost++
		q.fail(promise, "the content of %s in revision %d cannot be read back", e.Name, seq)
	}
}

// checkTrees checks that each full device ended with exactly the folder's files.
func (q *inquiry) checkTrees() {
	want := map[string]Digest{}
	for i := range q.entries {
		if e := &q.entries[i]; e.next == nil && !e.Deleted {
			if _, taken := want[e.Name]; taken {
				q.fail(OneChain, "two files are named %s", e.Name)
			}
			want[e.Name] = e.Content
		}
	}
	for _, tree := range q.folder.Trees {
		for name, content := range want {
			if got, has := tree.Files[name]; got != content {
				q.fail(InOrder, "device %d ended without the last revision of %s (has the name: %t)", tree.Device, name, has)
			}
		}
		for name := range tree.Files {
			if _, shared := want[name]; !shared && !strings.HasSuffix(name, TempSuffix) {
				q.fail(InOrder, "device %d ended with %s, which the folder does not have", tree.Device, name)
			}
		}
	}
}
