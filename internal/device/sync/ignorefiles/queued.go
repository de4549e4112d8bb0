package ignorefiles

import (
	"iter"
	"slices"
	"strings"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/ignore"
	"vouch/internal/device/rules/outbox"
	"vouch/internal/device/rules/sharing"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// A file that is queued but has never left does not sync yet, so a new rule still stops it.

func (b *Book) isRuledOut(o tree.Op) bool {
	return b.matchAt(o.Folder, o.Op.Place, o.Op.Kind == wire.Kind_DIRECTORY) == sharing.Current
}

// reaches reports whether a directory's rules match the name that an op gives.
func (b *Book) reaches(rules *ignore.Rules, directory tree.File, o tree.Op) bool {
	path, isWithin := strings.CutPrefix(tree.PathAt(b.core, o.Folder, o.Op.Place), b.core.Path(directory)+"/")
	return isWithin && rules.Match(path, o.Op.Kind == wire.Kind_DIRECTORY)
}

// newEntries returns those that are yet to be created, and of which some op matches.
func (b *Book) newEntries(f *tree.Folder, matches func(tree.Op) bool) map[uint64]bool {
	matched, isNew := map[uint64]bool{}, map[uint64]bool{}
	for o := range b.core.Queue(f, 0) {
		if o.State == outbox.Gone {
			continue
		}
		if _, met := isNew[o.Entry]; !met {
			isNew[o.Entry] = b.core.OpsOf(o.Key())[0].Op.Verb == wire.Op_CREATE
		}
		if isNew[o.Entry] && matches(o) {
			matched[o.Entry] = true
		}
	}
	return matched
}

func (b *Book) unqueue(f *tree.Folder, matches func(tree.Op) bool) {
	matches = b.withKin(f, matches)
	if matched := b.newEntries(f, matches); len(matched) > 0 && !f.Rebuilding {
		for id := range matched {
			if matches(b.core.LastOp(f.Key(id))) {
				b.withhold(f.Key(id))
			}
		}
		b.takeBack(f, matched, matches)
	}
}

// Unmatched yields a new file's saves since the last of its names that a rule matches, each with the op that first gave it such a name.
func Unmatched(ops []tree.Op, matches func(tree.Op) bool) iter.Seq2[tree.Op, tree.Op] {
	return func(yield func(save, named tree.Op) bool) {
		free, last := len(ops), -1
		for free > 0 && !matches(ops[free-1]) {
			free--
		}
		for i, o := range ops {
			if o.Bytes != nil {
				last = i
			}
			if last >= 0 && ops[last].Bytes.Version|ops[last].Bytes.Body != 0 && (i == free || i > free && i == last) && !yield(ops[last], o) {
				return
			}
		}
	}
}

const droppedReason = "unsent: its file was deleted, and an ignore rule then stopped its saves"

// setAside quarantines a save, unless its file, or the name that an op gave it, still has those very bytes.
func (b *Book) setAside(f *tree.Folder, save, at tree.Op) {
	has := func(place *wire.Place) bool {
		return place != nil && entry.SameContent(b.core.At(f, place).GetSaved().GetContent(), save.Op.Content)
	}
	if e := b.core.Get(at.Key()); !has(at.Op.Place) && (e.Entry == nil || !has(e.Place)) {
		b.core.Quarantine(save, tree.PathOfOp(b.core, at), droppedReason)
	}
}

// takeBack drops the ops of some new entries, unless one is out. Nothing else has a deleted file's saves under the names that do not match.
func (b *Book) takeBack(f *tree.Folder, ids map[uint64]bool, matches func(tree.Op) bool) {
	queue, named := slices.Collect(b.core.Queue(f, 0)), map[uint64]int{} // A directory stays while other ops name it.
	for _, o := range queue {
		if o.State != outbox.Gone {
			named[o.Op.Place.GetDirectory()]++
		}
	}
	isOut := func(o tree.Op) bool {
		return o.State == outbox.Sent || o.State == outbox.Answered || o.State == outbox.Failing
	}
	for _, directories := range []bool{false, true} {
		for _, first := range slices.Backward(queue) {
			if !ids[first.Entry] || first.Op.Verb != wire.Op_CREATE || (first.Op.Kind == wire.Kind_DIRECTORY) != directories || named[first.Entry] > 0 {
				continue
			}
			ops, e := b.core.OpsOf(first.Key()), b.core.Get(first.Key())
			if len(ops) == 0 || ops[0].Pending != first.Pending || slices.ContainsFunc(ops, isOut) || e.GetRemote() != nil {
				continue
			}
			for _, o := range ops {
				named[o.Op.Place.GetDirectory()]--
			}
			if !e.Exists() {
				for save, at := range Unmatched(ops, matches) {
					b.setAside(f, save, at)
				}
			}
			b.core.Unqueue(first.Key(), matches)
		}
	}
	b.core.Compact()
}

// Heed applies to the queue the text of a directory's ignore file that cannot be shown yet.
func (b *Book) Heed(k tree.Key, text []byte) {
	rules, err := ignore.ParseNested(text)
	if directory := b.core.Get(k); err == nil && directory.Entry != nil {
		b.unqueue(k.Folder, func(o tree.Op) bool { return b.reaches(rules, directory, o) && !b.isRuledOut(o) })
	}
}
