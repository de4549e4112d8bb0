package intent

import (
	"cmp"
	"io"
	"maps"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"vouch/internal/device/rules/database"
	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/finished"
	"vouch/internal/device/rules/held"
	"vouch/internal/device/store/content"
	"vouch/internal/device/tree"
)

// A draft that programs have read leaves a trace, if it is unfinished or turns out to be.

// quickSum is how much of a draft may be read with the core locked, as it goes.
const quickSum = 8 << 20

// writingOf describes an inode's draft, but for its bytes.
func (j *Judge) writingOf(n Inode) held.Writing {
	w, e := n.Draft(), j.entryOf(n)
	name := e.GetPlace().GetName()
	if lost := n.Orphan(); lost != nil {
		name = lost.Name
	}
	return held.Writing{
		Draft: w.Id, Writer: held.WriterOf(w.Writer), File: e.ID, Name: xxh3.Hash(name),
		Before: entry.VersionOf(j.savedOf(n)).Content, SizeBefore: j.savedSize(n),
	}
}

// traceOf returns the latest of an inode's draft, which is not stored until it has its bytes.
func (j *Judge) traceOf(n Inode) *held.Trace {
	w := n.Draft()
	if j.recallTrace(w); w.trace == nil {
		w.trace = &held.Trace{Writing: j.writingOf(n)}
	}
	return w.trace
}

// recallTrace finds the one that an earlier run has stored.
func (j *Judge) recallTrace(w *Draft) {
	for _, t := range slices.Backward(j.ledger.Traces()) {
		if w.trace != nil || w.Held == "" && w.LastUse != nil {
			return
		} else if t.Draft == w.Id {
			w.trace = t
		}
	}
}

func (j *Judge) noteReader(n Inode, reader held.Program) {
	w := n.Draft()
	j.traceOf(n).NoteReader(reader)
	// Most drafts that are not held have been closed, and get their verdict in a moment with the bytes that they have now.
	if w.StaysHeld() || w.printedAt != w.Changes+1 && w.LastUse != nil && w.LastUse.MayGoOn() {
		j.takeBytes(n)
	}
	j.ledger.Update(w.trace)
}

// takeBytes stores a trace of what a draft has now, unless there is one. Its readers may have it open still.
func (j *Judge) takeBytes(n Inode) {
	w, last := n.Draft(), j.traceOf(n)
	if w.printedAt == w.Changes+1 || n.Bytes() == nil {
		return
	}
	source, size := j.localBytes(n), n.Bytes().Size()
	t := &held.Trace{Writing: last.Writing, Recovery: w.Recovery, Readers: slices.Clone(last.Readers), IsCrowded: last.IsCrowded, IsStashed: last.IsStashed}
	if n.Orphan() == nil {
		t.Writing = j.writingOf(n)
	}
	t.Print, t.IsSucceeded = held.PrintOf(source, size), !w.mayShorten(size, t.SizeBefore)
	if t.IsHarmless = w.Recovery != entry.Recovery_UNRECOVERABLE || w.IsForItsBytes() || n.Orphan() == nil && !j.mayLeave(n); !t.IsHarmless {
		t.Text = held.LikenessOf(source, size)
	}
	if last.Ended, last.Readers = j.tick(), nil; last.Text.MayComeOf(t.Text) {
		last.Text = held.Likeness{}
	}
	t.IsUnjudged = !w.isUnfinished()
	j.ledger.Update(last)
	j.ledger.Add(t)
	if w.trace, w.printedAt = t, w.Changes+1; !t.IsUnjudged {
		j.reviewBytes(n, t)
	}
}

// mayShorten reports whether a held draft may be why its file's next save is shorter.
func (w *Draft) mayShorten(size, sizeBefore int64) bool {
	return (w.Truncated || w.InPlace || size < sizeBefore) && w.Held != "" && !w.IsForItsBytes() && w.Held != held.ForJournal
}

// reviewBytes reads all of them in the background. If they equal the last save, they can do no harm.
func (j *Judge) reviewBytes(n Inode, t *held.Trace) {
	w, changes, source, whole := n.Draft(), n.Draft().Changes, j.core.BytesToCheck(n), t.Print
	file := j.entryOf(n).Key // A discard may come first, and leaves the inode no name.
	j.reviews[t] = sync.OnceFunc(func() {
		if whole.Sum == 0 {
			whole.Sum = held.SumOf(source, whole.Size)
		}
		provesWhole, isGood := held.ShapeOf(source, whole.Size).ProvesWhole, j.isLastSave(file, whole)
		j.core.Locked(func() {
			if delete(j.reviews, t); w.Changes == changes {
				t.Sum, t.IsHarmless = cmp.Or(t.Sum, whole.Sum), t.IsHarmless || provesWhole || isGood
				j.ledger.Update(t)
			}
		})
	})
	j.core.Review(j.reviews[t])
}

// localBytes reads a draft without the network.
func (j *Judge) localBytes(n Inode) io.ReaderAt {
	draft, ctx := n.Bytes(), j.core.LocalContext()
	return database.ReaderFunc(func(p []byte, at int64) (int, error) { return draft.ReadAt(ctx, p, at) })
}

// isLastSave runs with the core unlocked.
func (j *Judge) isLastSave(file tree.Key, draft held.Print) bool {
	if file.Folder == nil {
		return false
	}
	var saved *content.Version
	j.core.Locked(func() {
		if e := j.core.Get(file); e.GetSaved() != nil && int64(e.Saved.Content.GetSize()) == draft.Size && !e.Saved.Beginning {
			saved, _ = j.core.Open(e.Key)
		}
	})
	if saved == nil {
		return false
	}
	defer saved.Close()
	return draft.Equals(held.Print{Size: draft.Size, Sum: held.SumOf(saved.ReaderAt(j.core.LocalContext()), draft.Size)})
}

// isUnfinished leaves out a working file that its own program has deleted.
func (w *Draft) isUnfinished() bool {
	return !w.isAccepted && w.Ended != held.Deleted && w.Held != held.Deleted.Reason && (w.StaysHeld() || w.Failure != "" || w.Ended.Outcome != finished.Finished)
}

// judgeReaders runs at a draft's verdict, which holds for what programs have made of it meanwhile.
func (j *Judge) judgeReaders(n Inode) {
	w := n.Draft()
	j.judgePlaceholder(n)
	j.consumed.Judge(w.Id, !w.isUnfinished(), j.core.UndoDeletion)
	if j.recallTrace(w); w.trace == nil {
		return
	}
	j.judgeTraces(n)
	heirs := w.heirs
	w.heirs = nil
	if j.ledger.NoteVerdict(w.Id, w.isUnfinished()); w.isUnfinished() && w.trace.Serial == 0 && len(w.trace.Readers) > 0 {
		j.takeBytes(n)
	}
	for _, inode := range slices.Sorted(maps.Keys(heirs)) {
		heirs[inode](ofUnfinished, w.isUnfinished())
	}
}

// judgeTraces has those that were taken while a draft was open count, or go.
func (j *Judge) judgeTraces(n Inode) {
	w := n.Draft()
	j.ledger.Clear(func(t *held.Trace) bool {
		isMereStart := t.Size < held.ByChance && !t.IsStashed && (t != w.trace || w.printedAt != w.Changes+1) // Every save begins so.
		return t.IsUnjudged && t.Draft == w.Id && (!w.isUnfinished() || isMereStart)
	})
	for _, t := range j.ledger.Traces() {
		if !t.IsUnjudged || t.Draft != w.Id {
			continue
		}
		t.IsUnjudged, t.IsSucceeded = false, !w.mayShorten(t.Size, t.SizeBefore)
		if j.ledger.Update(t); t == w.trace && w.printedAt == w.Changes+1 {
			j.reviewBytes(n, t)
		}
	}
}

var ofUnfinished = finished.Afterwards("the file that it was made from turned out to be unfinished")

// EndDraft runs before a draft is taken from its inode, whatever its fate.
func (j *Judge) EndDraft(n Inode) {
	w := n.Draft()
	j.ledger.EndHold(n.Number())
	if j.judgeReaders(n); w.trace == nil || w.trace.Serial == 0 {
		return
	}
	t := w.trace
	if t.Ended, t.IsDeleted = j.tick(), n.Orphan() != nil; !w.isUnfinished() {
		t.Text, t.Readers, t.IsSucceeded = held.Likeness{}, nil, true
	} else if t.Sum == 0 && t.Size <= quickSum && w.printedAt == w.Changes+1 {
		t.Sum = held.SumOf(j.localBytes(n), t.Size)
	}
	j.ledger.Update(t)
}
