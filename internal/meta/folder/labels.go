package folder

import (
	"cmp"
	"slices"

	"vouch/internal/meta/formats"
	"vouch/internal/meta/kv"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// A label is a position in the log, so adding one costs the same in any folder. When expiry comes to a revision that was
// current at a label, it leaves that where it is: in the log, in its chain, and with its blocks counted. So quotas,
// collection, backups and purges need no rule for labels. Removing one sweeps up what only it had kept.

func (v view) labelKey(name string) kv.Key     { return v.table(labelTag).Raw([]byte(name)) }
func (v view) labelsAtKey(seq uint64) kv.Key   { return v.table(labelledTag).Number(seq) }
func (v view) keptKey(replaced uint64) kv.Key  { return v.table(keptTag).Number(replaced) }
func (v view) label(name string) *wire.Label   { return kv.Load[wire.Label](v, v.labelKey(name)) }
func (v view) placingKey(l *wire.Label) kv.Key { return v.labelsAtKey(l.At.Seq).Raw([]byte(l.Name)) }

// eachLabel visits them from a position on, oldest first.
func (v view) eachLabel(from uint64, visit func(*wire.Label) bool) {
	start := v.labelsAtKey(from)
	kv.Scan(v, start, v.table(labelledTag).End(), func(key, _ []byte) bool { return visit(v.label(string(key[len(start):]))) })
}

// firstLabel returns the first at or after a position, or nil.
func (v view) firstLabel(from uint64) (first *wire.Label) {
	v.eachLabel(from, func(l *wire.Label) bool {
		first = l
		return false
	})
	return first
}

// isLabelled reports a revision that was current at some label, given its position and its successor's.
func (v view) isLabelled(seq, replaced uint64) bool {
	return exists(v, v.labelsAtKey(seq), v.labelsAtKey(replaced))
}

// Labels lists a folder's.
func Labels(r kv.Reader, request *wire.LabelsRequest) (_ *wire.Labels, err error) {
	defer kv.Catch(&err)
	labels := &wire.Labels{}
	view{r, request.Folder}.eachLabel(0, func(l *wire.Label) bool {
		labels.All = append(labels.All, l)
		return true
	})
	return labels, nil
}

func (s shard) changeLabels(request *wire.LabelRequest, timeNs int64) {
	if s.format < formats.Labels {
		return
	}
	v := view{s.tx, request.Folder}
	state := s.keepUsage(v.state())
	state.Labels = cmp.Or(state.Labels, &wire.FolderLabels{})
	switch old, invalid := v.label(request.Name), wire.CheckLabel(request.Name); {
	case len(request.Id) != wire.IDSize:
		s.Refusal = rpc.Errorf(rpc.Invalid, "the request has no id")
	case v.memo(request.Id) != nil: // It is a repeat.
	case request.Remove && old == nil:
		s.Refusal = rpc.Errorf(rpc.NotFound, "the folder has no label %.100q", request.Name)
	case request.Remove:
		s.removeLabel(v, state, old)
	case invalid != nil:
		s.Refusal = rpc.Errorf(rpc.Invalid, "%v", invalid)
	case old != nil:
		s.Refusal = rpc.Errorf(rpc.Exists, "the folder has a label %q already", request.Name)
	case state.Labels.Count >= wire.MaxLabels:
		s.Refusal = rpc.Errorf(rpc.Invalid, "the folder is at its limit of %d labels", wire.MaxLabels)
	default:
		added := &wire.Label{Name: request.Name, At: state.Head, TimeNs: timeNs, Device: request.Device, User: request.User}
		kv.Save(s.tx, v.labelKey(added.Name), added)
		s.tx.Set(v.placingKey(added), present)
		state.Labels.Count++
	}
	if s.Refusal != nil {
		return
	}
	s.withdraw(v, request.Id)
	e := &expiry{shard: s, budget: expiryBudget}
	s.More = !e.sweep(v, state)
	e.release()
	kv.Save(s.tx, v.table(folderTag), state)
}

func (s shard) removeLabel(v view, state *wire.FolderState, old *wire.Label) {
	s.tx.Delete(v.labelKey(old.Name))
	s.tx.Delete(v.placingKey(old))
	labels, after, through := state.Labels, old.At.Seq, state.Expired.Seq
	labels.Count--
	if next := v.firstLabel(after); next != nil { // It keeps all that this one kept and that outlived it.
		through = min(through, next.At.Seq)
	}
	if after >= through {
		return
	} else if labels.SweepAfter < labels.SweepThrough {
		after, through = min(after, labels.SweepAfter), max(through, labels.SweepThrough)
	}
	labels.SweepAfter, labels.SweepThrough = after, through
	s.tx.Set(kv.Table(queueTag).Number(s.State.Period).Number(v.id), present) // Expiry ends a sweep that nobody else does.
}

// spare reports whether a label keeps a revision that expiry has come to.
func (e *expiry) spare(v view, state *wire.FolderState, old, next *wire.Revision) bool {
	if state.Labels.GetCount() == 0 || old.Purge != nil || !v.isLabelled(old.Seq, next.Seq) {
		return false
	}
	e.tx.Set(v.keptKey(next.Seq), number(old.Seq))
	return true
}

// keptBefore returns the last revision of a file that a label keeps from before one that is due, or nil.
func (v view) keptBefore(state *wire.FolderState, r *wire.Revision) *wire.Revision {
	if state.Labels == nil {
		return nil
	}
	return v.lastInChain(r.File, r.Seq-1)
}

// sweep drops the kept revisions that have lost their last label, and reports whether it got to the end.
func (e *expiry) sweep(v view, state *wire.FolderState) (done bool) {
	labels, wasEarly := state.Labels, e.early
	if labels.GetSweepAfter() >= labels.GetSweepThrough() {
		return true
	}
	e.early = true // An administrator's order may be what came to them.
	defer func() { e.early = wasEarly }()
	for _, key := range e.keys(v.keptKey(labels.SweepAfter+1), v.keptKey(labels.SweepThrough+1)) {
		if e.budget <= 0 {
			break
		}
		e.budget--
		labels.SweepAfter = kv.LastNumber(key)
		if seq := kv.LastNumber(kv.Get(v, key)); !v.isLabelled(seq, labels.SweepAfter) {
			e.tx.Delete(key)
			e.dropKept(v, state, v.entry(seq).Revision)
		}
	}
	if done = e.budget > 0; done {
		labels.SweepAfter, labels.SweepThrough = 0, 0
	}
	return done
}

func (e *expiry) dropKept(v view, state *wire.FolderState, old *wire.Revision) {
	if old.Purge != nil { // It has left its chain.
		e.drop(v, state.Usage, nil, old, nil)
		return
	}
	next := v.head(old.File)
	kv.Scan(v, v.chainKey(old.File).Number(old.Seq+1), v.chainKey(old.File).End(), func(key, _ []byte) bool {
		next = v.entry(kv.LastNumber(key)).Revision
		return false
	})
	if e.drop(v, state.Usage, v.keptBefore(state, old), old, next); next.Seq <= state.Expired.Seq {
		e.forgetDeleted(v, state, next)
	}
}

// endedRuns returns a hash for each run of a file's retained revisions that goes when one is dropped from between two others,
// which may be nil. A run goes if it is of that revision alone, or if the runs on either side become one.
func endedRuns(earlier, old, next *wire.Revision) []wire.Hash {
	before, own, after := earlier.GetContent().GetHashes(), old.Content.GetHashes(), next.GetContent().GetHashes()
	ended := subtract(own, after)
	if len(before) == 0 {
		return ended
	}
	had := hashSet(before)
	ended = slices.DeleteFunc(ended, func(hash wire.Hash) bool { return had[hash] })
	return append(ended, slices.DeleteFunc(subtract(after, own), func(hash wire.Hash) bool { return !had[hash] })...)
}
