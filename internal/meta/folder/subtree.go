package folder

import (
	"iter"
	"slices"

	"vouch/internal/meta/formats"
	"vouch/internal/meta/kv"
	"vouch/internal/wire"
)

// What a path has is found from the path: its names, its graves, and its departures, which are the names that files have left.

func (v view) departuresKey(p *wire.Place) kv.Key {
	return v.table(departureTag).Number(p.Directory).Name(string(p.Name))
}

// noteDeparture lists the name that a revision leaves, for as long as the one before it is retained.
func (w *writer) noteDeparture(previous, next *wire.Revision) {
	if w.format < formats.Departures {
		return
	}
	if w.folder.DeparturesFrom == 0 {
		w.folder.DeparturesFrom = next.Seq
	}
	if previous != nil && !previous.Place.EqualVT(next.Place) {
		w.tx.Set(w.departuresKey(previous.Place).Number(previous.Seq), number(next.File))
	}
}

// dropDeparture leaves an earlier revision listed just if the one that now follows it has another name.
func (e *expiry) dropDeparture(v view, earlier, old, next *wire.Revision) {
	if e.format < formats.Departures || next == nil {
		return
	}
	if !old.Place.EqualVT(next.Place) {
		e.tx.Delete(v.departuresKey(old.Place).Number(old.Seq))
	}
	if earlier == nil {
		return
	} else if key := v.departuresKey(earlier.Place).Number(earlier.Seq); earlier.Place.EqualVT(next.Place) {
		e.tx.Delete(key)
	} else {
		e.tx.Set(key, number(earlier.File))
	}
}

// listedFrom returns the position from which no revision has left its name unlisted.
func listedFrom(state *wire.FolderState) uint64 {
	from := state.DeparturesFrom
	if from == 0 {
		from = state.Head.Seq + 1
	}
	if from <= state.Expired.Seq+1 {
		return 0
	}
	return from
}

// filesAt visits the files that a range of names, graves or departures lists.
func (v view) filesAt(prefix kv.Key, visit func(file uint64) bool) (whole bool) {
	whole = true
	kv.Scan(v, prefix, prefix.End(), func(_, value []byte) bool {
		whole = visit(kv.LastNumber(value))
		return whole
	})
	return whole
}

// subtree is everything at and below a path, living or deleted.
type subtree struct {
	view
	path  []byte
	tops  []*wire.Revision // As lookup returns them.
	names paths
}

// files visits each file that is there now. The path must not be the root's.
func (s subtree) files(visit func(file uint64, node *wire.TreeNode) bool) {
	var directories []uint64
	one := func(file uint64) bool {
		_, node := s.node(file)
		if node.IsDirectory {
			directories = append(directories, file)
		}
		return visit(file, node)
	}
	for _, top := range s.tops {
		if !one(top.File) {
			return
		}
	}
	for len(directories) > 0 {
		directory := directories[len(directories)-1]
		directories = directories[:len(directories)-1]
		if !s.filesAt(s.namesKey(directory), one) || !s.filesAt(s.table(graveTag).Number(directory), one) {
			return
		}
	}
}

// holds reports whether a revision belongs to the path's history.
func (s subtree) holds(r *wire.Revision) bool {
	return slices.ContainsFunc(s.tops, func(top *wire.Revision) bool { return top.File == r.File }) || within(s.names.of(r), s.path)
}

// positions yields, in no order, those after a position of every file that is there or is listed as having left.
// Each step costs a few reads at most, so a file with none yields zero.
func (s subtree) positions(after uint64) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		chain := func(file uint64, node *wire.TreeNode) (more bool) {
			if node.GetSeq() <= after {
				return yield(0)
			}
			if more = yield(node.Seq); more {
				kv.Scan(s, s.chainKey(file).Number(after+1), s.chainKey(file).End(), func(key, _ []byte) bool {
					more = yield(kv.LastNumber(key))
					return more
				})
			}
			return more
		}
		met := map[uint64]bool{}
		departed := func(file uint64) bool {
			if met[file] {
				return yield(0)
			}
			met[file] = true
			return chain(s.node(file))
		}
		for _, place := range s.placesOf(s.path) {
			if !s.filesAt(s.departuresKey(place), departed) {
				return
			}
		}
		s.files(func(file uint64, node *wire.TreeNode) bool {
			return chain(file, node) && (!node.IsDirectory || s.filesAt(s.table(departureTag).Number(file), departed))
		})
	}
}

// entriesPerStep is about how many entries of the log can be scanned for the cost of one step through the tree.
const entriesPerStep = 4

// history visits the path's revisions after a position, oldest or newest first. Scanning the log suits a path that has
// much of it, and walking the tree one that has little. They run in step, so the cost is twice the cheaper one's at most.
func (s subtree) history(after uint64, newestFirst, withPurged bool, visit func(*wire.Revision) bool) {
	state := s.state()
	if after >= state.Head.Seq {
		return
	}
	more, from, to := true, after+1, state.Head.Seq+1 // What is left to visit.
	offer := func(r *wire.Revision) {
		if newestFirst {
			to = r.Seq
		} else {
			from = r.Seq + 1
		}
		more = !s.holds(r) || visit(r)
	}
	scan := func(goOn func() bool) {
		direction := kv.Scan
		if newestFirst {
			direction = kv.ScanBack
		}
		direction(s, s.logKey(from), s.logKey(to), func(key, value []byte) bool {
			offer(kv.Decode[wire.LogEntry](key, value).Revision)
			return more && goOn()
		})
	}
	listed := listedFrom(state)
	if len(s.path) == 0 || withPurged || listed >= to { // A purged file's revisions are in no chain.
		scan(func() bool { return true })
		return
	}
	step, stop := iter.Pull(s.positions(after))
	defer stop()
	var found []uint64
	scanned, walking := 0, true
	scan(func() bool {
		if scanned++; walking && scanned%entriesPerStep == 0 {
			var seq uint64
			if seq, walking = step(); seq >= max(listed, 1) {
				found = append(found, seq)
			}
		}
		return walking || !newestFirst && from < listed
	})
	if walking {
		return
	}
	if slices.Sort(found); newestFirst {
		slices.Reverse(found)
	}
	for _, seq := range found {
		if more && from <= seq && seq < to {
			offer(s.entry(seq).Revision)
		}
	}
	if to = min(to, listed); more && from < to {
		scan(func() bool { return true })
	}
}

// deletions lists the positions of the retained deletions at and below the path, newest first.
func (s subtree) deletions(step func()) (found []uint64) {
	expired := s.state().Expired.Seq
	note := func(_ uint64, node *wire.TreeNode) bool {
		if step(); node.Deleted && node.Seq > expired {
			found = append(found, node.Seq)
		}
		return true
	}
	if len(s.path) == 0 {
		s.filesAt(s.table(graveTag), func(file uint64) bool { return note(s.node(file)) })
	} else {
		s.files(note)
	}
	slices.Sort(found)
	slices.Reverse(found)
	return found
}
