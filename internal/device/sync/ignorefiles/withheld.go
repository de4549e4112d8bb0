package ignorefiles

import (
	"cmp"
	"slices"

	"vouch/internal/clock"
	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/outbox"
	"vouch/internal/device/rules/sharing"
	"vouch/internal/device/rules/timings"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// What stays here takes with it the other new entries that have its text: its backups and links, and the files that went into it.
// An op that a commit has cannot be taken back. It is withheld: no further try sends it, and it is taken back when that commit returns.

// traces are those that files leave in a queue when they come to stay here. They are in the index until the queue has been searched for them.
type traces struct {
	ids  map[uint64]bool
	sums map[uint64]bool
	here map[uint64]bool // The sums of what a file or the quarantine has now.
}

// The third part of their keys.
const traceOfID, traceOfSum, traceOfFile = 0, 1, 2

func sumOf(content *wire.Content) uint64 {
	if content.GetSize() == 0 {
		return 0
	}
	return uint64(entry.SumOf(content))
}

// KeepBack hears that what an entry holds is to stay here, before its ops are dropped.
func (b *Book) KeepBack(e tree.File) {
	note := func(kind, value uint64) {
		if value != 0 {
			b.index.Put(b.tables.Late.In(e.Folder, lateTrace, kind, value), tree.Present)
		}
	}
	if !b.unsifted[e.Folder] {
		b.siftSoon(e.Folder)
	}
	note(traceOfID, e.ID)
	note(traceOfID, e.Ino())
	note(traceOfSum, sumOf(e.Saved.GetContent()))
	note(traceOfFile, sumOf(e.Saved.GetContent()))
	for _, o := range b.core.OpsOf(e.Key) {
		note(traceOfSum, sumOf(o.Op.Content))
	}
}

// siftSoon lets one search of the queue serve a burst of moves.
func (b *Book) siftSoon(f *tree.Folder) {
	b.unsifted[f] = true
	b.core.Spawn(func() {
		if clock.Sleep(b.core.Context(), timings.Temporary) {
			b.core.Locked(b.Sift)
		}
	})
}

// takeTraces leaves those of files, which matter for as long as a withheld save may yet be dropped.
func (b *Book) takeTraces(f *tree.Folder) traces {
	defer tree.DeleteAll(b.index, b.tables.Late.In(f, lateTrace, traceOfID))
	defer tree.DeleteAll(b.index, b.tables.Late.In(f, lateTrace, traceOfSum))
	all := func(kind uint64) map[uint64]bool {
		values := map[uint64]bool{}
		for _, value := range tree.LastParts(b.index, b.tables.Late.In(f, lateTrace, kind)) {
			values[value] = true
		}
		return values
	}
	return traces{all(traceOfID), all(traceOfSum), all(traceOfFile)}
}

// withKin extends what matches to the backups and links of the new entries that it keeps.
func (b *Book) withKin(f *tree.Folder, matches func(tree.Op) bool) func(tree.Op) bool {
	kept, links := map[uint64]bool{}, map[uint64]bool{}
	for id := range b.newEntries(f, matches) {
		if e := b.core.Get(f.Key(id)); e.Exists() && !e.IsDir() && e.Remote == nil && matches(b.core.LastOp(e.Key)) {
			kept[id], links[e.Link] = true, e.Link != 0
			b.KeepBack(e)
		}
	}
	if len(kept) == 0 {
		return matches
	}
	return func(o tree.Op) bool {
		name := string(o.Op.Place.GetName())
		original := cmp.Or(sharing.Original(name), sharing.Stem(name))
		return matches(o) || links[b.core.Get(o.Key()).GetLink()] || original != "" && kept[b.core.At(f, tree.PlaceIn(o.Op.Place.Directory, original)).ID]
	}
}

// Withholds reports an entry whose ops no commit may send any more.
func (b *Book) Withholds(k tree.Key) bool {
	return b.unsifted[k.Folder] && b.index.Get(b.tables.Late.In(k.Folder, lateWithheld, k.ID)) != nil
}

// withhold reports whether an entry has to wait for a commit's return.
func (b *Book) withhold(k tree.Key) (waits bool) {
	has := func(state outbox.State) bool {
		return b.core.HasOp(k, func(o tree.Op) bool { return o.State == state })
	}
	var row []byte
	if waits = has(outbox.Sent) && !has(outbox.Answered); waits {
		row, b.unsifted[k.Folder] = tree.Present, true
	}
	tree.SetRow(b.index, b.tables.Late.In(k.Folder, lateWithheld, k.ID), row)
	return waits
}

// Sift runs before an upload is taken, before a commit is taken or tried, and after that has returned.
func (b *Book) Sift() {
	for _, f := range b.core.Folders() {
		if len(b.unsifted) == 0 {
			return
		} else if b.unsifted[f] {
			if b.sift(f); !b.unsifted[f] {
				tree.DeleteAll(b.index, b.tables.Late.In(f, lateTrace))
			}
		}
	}
}

func (b *Book) sift(f *tree.Folder) {
	delete(b.unsifted, f)
	kept, living := b.takeTraces(f), map[uint64]bool{}
	for _, id := range tree.LastParts(b.index, b.tables.Late.In(f, lateWithheld)) {
		if k := f.Key(id); !b.withhold(k) {
			if kept.ids[id] = true; b.core.Get(k).GetAgreed() != nil {
				living[id] = true
			}
		}
	}
	if f.Rebuilding || len(kept.ids) == 0 {
		return
	}
	b.queueDeletions(f, kept)
	if b.dropDeleted(f, kept); len(living) > 0 {
		b.takeBack(f, living, func(tree.Op) bool { return true })
	}
}

// queueDeletions ends the wait of each deletion that dropDeleted would take, since its file's saves could leave meanwhile.
func (b *Book) queueDeletions(f *tree.Folder, kept traces) {
	for _, o := range slices.Collect(b.core.Queue(f, 0)) {
		if o.State != outbox.Gone && (kept.ids[o.Entry] || kept.ids[o.Op.Place.GetDirectory()] || kept.sums[sumOf(o.Op.Content)]) {
			if e := b.core.Get(o.Key()); e.GetAgreed() != nil && e.Place == nil && e.Remote == nil && e.Turn != 0 {
				b.core.QueueNow(e.Key)
			}
		}
	}
}

// dropDeleted drops the saves and names of the entries that were made and deleted in the queue, and that went into what is kept or lay in it.
func (b *Book) dropDeleted(f *tree.Folder, kept traces) {
	var deletions []tree.Op
	named := map[uint64]int{} // A directory stays while other ops name it.
	for o := range b.core.Queue(f, 0) {
		if o.State == outbox.Gone {
			continue
		} else if o.Op.Verb != wire.Op_DELETE {
			named[o.Op.Place.GetDirectory()]++
		} else if e := b.core.Get(o.Key()); e.GetRemote() == nil && e.GetAgreed() == nil {
			deletions = append(deletions, o)
		}
	}
	for _, deletion := range slices.Backward(deletions) {
		ops := b.core.OpsOf(deletion.Key())
		if kept.ids[deletion.Entry] || kept.ids[deletion.Op.Place.GetDirectory()] || slices.ContainsFunc(ops, func(o tree.Op) bool { return kept.sums[sumOf(o.Op.Content)] }) {
			kept.ids[deletion.Entry] = true
			for _, o := range ops {
				kept.sums[sumOf(o.Op.Content)] = o.Op.Content.GetSize() > 0
			}
		}
	}
	for _, deletion := range deletions {
		ops := b.core.OpsOf(deletion.Key())
		hasLeft := func(o tree.Op) bool { return o.State > outbox.Sent || o.Resent != nil }
		if !kept.ids[deletion.Entry] || ops[0].Op.Verb != wire.Op_CREATE || slices.ContainsFunc(ops, hasLeft) || b.withhold(deletion.Key()) || named[deletion.Entry] > 0 {
			continue
		}
		for _, o := range ops[:len(ops)-1] {
			named[o.Op.Place.GetDirectory()]--
			if sum := sumOf(o.Op.Content); o.Bytes != nil && sum != 0 && !kept.here[sum] && !o.Op.VersionControl {
				kept.here[sum] = true
				b.setAside(f, o, o)
			}
		}
		b.core.LeaveOnlyDeletion(deletion.Key())
	}
}
