package folder

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"vouch/internal/brake"
	"vouch/internal/meta/formats"
	"vouch/internal/meta/kv"
	"vouch/internal/wire"
)

// listedStops keeps a list of them within one reply.
const listedStops = 10_000

func (v view) brakeKey(device string) kv.Key { return v.table(brakeTag).Raw([]byte(device)) }
func (v view) stopKey(device string) kv.Key  { return v.table(stopTag).Raw([]byte(device)) }

func (v view) brake(device string) *wire.Brake {
	return cmp.Or(kv.Load[wire.Brake](v, v.brakeKey(device)), &wire.Brake{Folder: v.id, Device: device})
}

// applyBrake counts a commit before any of it is applied, since one that is stopped must leave
// no trace. A commit that harms nothing reads only what applying it is about to.
func (w *writer) applyBrake(commit *wire.ShardCommit, reply *wire.ShardCommitReply) {
	if w.noteRewind(commit.Ops); w.format < formats.Brake || !slices.ContainsFunc(commit.Ops, func(op *wire.Op) bool { return !w.rewinds(op) }) {
		return
	}
	var before, b *wire.Brake
	if slices.Contains(w.folder.Brakes.GetDevices(), w.device) {
		before = w.brake(w.device)
		var oldest int64
		if first := commit.Ops[0]; first.GetSavedNs() != 0 {
			oldest = w.saveTime(first)
		}
		b = brake.Resume(before, w.timeNs, w.horizon(before, commit), oldest)
		if w.format >= formats.Episodes && brake.Stopped(before) && !brake.Stopped(b) {
			recordDamage(w.tx, before, before.StateNs)
		}
	}
	if !brake.Stopped(b) {
		swept := brake.SweepOf(w.folder.Brakes, w.device)
		events, sweep := w.events(commit, swept)
		if sweep != swept {
			w.folder.Brakes = brake.WithSweep(w.folder.Brakes, w.device, sweep, w.timeNs)
		}
		if len(events) > 0 {
			if before == nil {
				before = w.brake(w.device)
			}
			b = brake.Count(cmp.Or(b, before), brake.Commit{
				Events: events, NowNs: w.timeNs, Threshold: brake.Threshold(w.folder.Brakes.GetThreshold()), Elsewhere: commit.BrakeUsed, Format: w.format, Sweep: swept,
			})
			w.prolongDamage(b, events)
		}
	}
	if b != before {
		if w.format >= formats.Approvals {
			b.ApprovedUntilNs = approvedUntil(before)
		}
		if saveBrake(w.tx, w.folder, before, b); b.State == wire.Brake_STOPPED {
			w.noteDamage(b)
		}
		reply.Brake = &wire.Brake{State: b.State, Used: brake.Used(b, w.timeNs), ForScrambling: b.ForScrambling, Destroyed: b.Destroyed, Scrambled: b.Scrambled}
	}
	if brake.Stopped(b) {
		reply.Deferral = brake.Deferral(b)
	}
}

// horizon returns how far an approval goes, on the device's clock. An op that is dated after its commit is from before the clock was set back.
func (w *writer) horizon(b *wire.Brake, commit *wire.ShardCommit) int64 {
	latest := commit.SentNs
	for _, op := range commit.Ops {
		latest = max(latest, op.GetSavedNs())
	}
	if w.format < formats.WeighedHarm || latest > commit.SentNs {
		return latest
	}
	return brake.Horizon(b, w.timeNs, commit.SentNs)
}

// rewinds reports an op of a rewind, which can bring back only content that the folder holds.
func (w *writer) rewinds(op *wire.Op) bool {
	hashes := op.GetContent().GetHashes()
	return op.GetOrigin() != nil && (len(hashes) < wire.HashSize || w.retains(wire.Hash(hashes)))
}

// isKeptElsewhere reports an op that destroys only what version control has, or another folder.
func (w *writer) isKeptElsewhere(op *wire.Op) bool {
	return op.GetVersionControl() || op.GetMoved() && op.Verb == wire.Op_DELETE && w.format >= formats.MovesOut
}

func (w *writer) isOutput(op *wire.Op) bool { return w.format >= formats.Outputs && op.GetOutput() }

// events returns what the brake takes an interest in, and the device's sweep after the commit.
func (w *writer) events(commit *wire.ShardCommit, sweep *wire.Sweep) (events []brake.Event, _ *wire.Sweep) {
	formatted := map[string]bool{} // The names at which the commit has so far created a known format.
	dated := false                 // Only the first deletion can begin a run.
	loses := map[string]bool{}     // By op.
	for i, op := range commit.Ops {
		if op.GetKind() == wire.Kind_DIRECTORY || op.GetPlace() == nil {
			_, sweep = w.sweep(sweep, op, false)
			continue
		}
		file := op.File
		if w.format >= formats.WeighedHarm && op.Verb != wire.Op_CREATE {
			s := w.subject(op)
			lost, follows := loses[string(op.Parent)]
			lost = lost || !follows && s.alive() && s.stale() && !w.missedOnlyMerges(s) && !holds(s.head, op)
			if file, loses[string(op.Id)] = s.file, lost; lost { // It is dropped, or becomes a conflict copy.
				_, sweep = w.sweep(sweep, op, false)
				continue
			}
		}
		if w.isKeptElsewhere(op) {
			_, sweep = w.sweep(sweep, op, false)
			continue
		}
		e := brake.Event{File: file, Deletes: op.Verb == wire.Op_DELETE, DatedNs: op.SavedNs}
		after := brake.Content{Size: op.Content.GetSize(), Look: lookOf(commit, i)}
		switch {
		case e.Deletes:
			if e.Harm = w.harm(op, brake.Delete, file, after); e.Harm != brake.None && w.compressed(file, formatted) {
				continue
			}
		case op.Verb == wire.Op_WRITE && len(commit.Looks) > 0: // An older gateway sends none.
			e.Harm = w.harm(op, brake.Replace, file, after)
		case op.Verb == wire.Op_CREATE && after.Look.Kind() == brake.Format:
			formatted[string(w.nameKey(op.Place))] = true
		case op.Verb == wire.Op_CREATE && after.Look.Kind() == brake.Noise:
			e.Noise = true
			if stem := stemOf(op.Place); stem != nil {
				e.File = w.occupant(stem)
				e.Harm = w.harm(op, brake.Accompany, e.File, after)
			}
		}
		spared := e.Harm == brake.Destroyed && w.format >= formats.WeighedHarm && w.installed(w.head(e.File))
		if spared {
			e.Harm = brake.None
		}
		e.Sweep, sweep = w.sweep(sweep, op, spared)
		if (e.Harm != brake.None || e.Noise) && !w.rewinds(op) && w.memo(op.Id) == nil {
			if e.SavedNs = w.saveTime(op); e.Deletes && w.format >= formats.WeighedHarm && !dated {
				e.SavedNs, dated = min(e.SavedNs, w.replacedAt(op, e.SavedNs, commit.Ops)), true
			}
			events = append(events, e)
		}
	}
	return events, sweep
}

// sweep returns the sweep that leads up to an op, and the sweep after it. Anything but a removal breaks one, so undoing it loses no work.
// A directory's times change with each removal in it, and say nothing.
func (w *writer) sweep(before *wire.Sweep, op *wire.Op, spared bool) (leading, after *wire.Sweep) {
	empties := op.GetVerb() == wire.Op_WRITE && op.Content != nil && op.Content.Size == 0
	removes := (spared || empties || op.GetVerb() == wire.Op_DELETE) && !w.isKeptElsewhere(op) && !w.rewinds(op)
	if w.format < formats.WeighedHarm || op == nil || before == nil && !removes {
		return nil, nil
	}
	savedNs := w.saveTime(op)
	if brake.Continues(before, savedNs) {
		leading = before
	}
	switch {
	case removes:
		return leading, brake.Sweep(before, w.device, savedNs)
	case op.Kind == wire.Kind_DIRECTORY && op.Verb == wire.Op_SET_ATTRIBUTES:
		return leading, before
	}
	return leading, brake.Break(before, savedNs)
}

// replacedAt returns when the device began to replace a file that it deletes: when it saved
// one whose name is that file's with an extension added, if that was just before.
func (w *writer) replacedAt(deletion *wire.Op, savedNs int64, ops []*wire.Op) int64 {
	const justBefore, most = int64(time.Minute), 16
	began, stem := savedNs, &wire.Place{Directory: deletion.Place.Directory, Name: slices.Concat(deletion.Place.Name, []byte("."))}
	note := func(ns int64) {
		if ns > savedNs-justBefore {
			began = min(began, ns)
		}
	}
	for _, op := range ops {
		if op.GetVerb() == wire.Op_CREATE && op.Place.GetDirectory() == stem.Directory && bytes.HasPrefix(op.Place.GetName(), stem.Name) {
			note(w.saveTime(op))
		}
	}
	var files []uint64
	kv.Scan(w, w.nameKey(stem), w.nameKey(stem).End(), func(_, file []byte) bool {
		files = append(files, kv.LastNumber(file))
		return len(files) < most
	})
	for _, file := range files {
		if r := w.head(file); r.Device == w.device {
			note(r.SaveTimeNs())
		}
	}
	return began
}

// stemOf returns a place without its name's last extension, or nil if it has none.
func stemOf(p *wire.Place) *wire.Place {
	if dot := bytes.LastIndexByte(p.Name, '.'); dot > 0 {
		return &wire.Place{Directory: p.Directory, Name: p.Name[:dot]}
	}
	return nil
}

func (w *writer) harm(op *wire.Op, verb brake.Verb, file uint64, after brake.Content) brake.Harm {
	if file == 0 {
		return brake.None
	}
	_, node := w.node(file)
	if node == nil || node.Deleted || node.IsDirectory {
		return brake.None
	}
	old := w.entry(node.Seq)
	change := brake.Change{
		Verb: verb, Before: brake.Content{Size: old.Revision.Content.GetSize(), Look: brake.Look(old.Look)}, After: after,
		Theirs: writerOf(old) != w.device && !w.isOutput(op), Format: w.format,
	}
	if verb == brake.Replace && sameStart(old.Revision.Content, op.Content) {
		change.Before.Look, change.After.Look = brake.Unchanged, brake.Unchanged
	}
	return brake.Judge(change)
}

// installed reports whether a file is in a directory that a package manager or an interpreter fills, and can fill again.
func (w *writer) installed(r *wire.Revision) bool {
	for r.Place.Directory != wire.RootDirectory {
		if r = w.head(r.Place.Directory); slices.Contains(brake.InstalledDirectories, string(r.Place.Name)) {
			return true
		}
	}
	return false
}

// compressed reports whether the device has put a compressed copy beside a living file since that last changed.
func (w *writer) compressed(file uint64, formatted map[string]bool) bool {
	original := w.head(file)
	return slices.ContainsFunc(brake.CompressedSuffixes, func(suffix string) bool {
		place := &wire.Place{Directory: original.Place.Directory, Name: slices.Concat(original.Place.Name, []byte(suffix))}
		beside := w.occupant(place)
		if beside == 0 {
			return formatted[string(w.nameKey(place))]
		}
		_, node := w.node(beside)
		entry := w.entry(node.Seq)
		return node.Seq > original.Seq && writerOf(entry) == w.device && brake.Look(entry.Look).Kind() == brake.Format
	})
}

func lookOf(commit *wire.ShardCommit, op int) brake.Look {
	if op >= len(commit.Looks) {
		return 0
	}
	return brake.Look(commit.Looks[op])
}

func writerOf(entry *wire.LogEntry) string { return cmp.Or(entry.Writer, entry.Revision.Device) }

// sameStart reports contents with one first block, or none.
func sameStart(a, b *wire.Content) bool {
	first := func(hashes []byte) []byte { return hashes[:min(len(hashes), wire.HashSize)] }
	return bytes.Equal(first(a.GetHashes()), first(b.GetHashes()))
}

// describe gives an entry its content's look and writer. Both outlast a move, a touch and a rewind.
func (w *writer) describe(entry *wire.LogEntry, previous *wire.Revision) *wire.LogEntry {
	next := entry.Revision
	if entry.Output = w.isOutput(w.op); w.format < formats.Brake || next.Content == nil {
		return entry
	}
	var source *wire.LogEntry
	written := bytes.Equal(next.Id, w.op.Id) && bytes.Equal(next.ContentId, w.op.Id)
	if seq := next.Origin.GetContent(); written && seq != 0 {
		source, written = kv.Load[wire.LogEntry](w, w.logKey(seq)), false
	} else if previous != nil && (!written || w.look == 0) {
		source = w.entry(previous.Seq)
	}
	if entry.Look = uint64(w.look); source != nil && sameStart(source.Revision.Content, next.Content) {
		if entry.Look = cmp.Or(source.Look, entry.Look); !written && writerOf(source) != next.Device {
			entry.Writer = writerOf(source)
		}
	}
	return entry
}

// saveBrake keeps the folder's list of devices, and the shard's of stops, in step with a brake.
func saveBrake(tx kv.Tx, state *wire.FolderState, before, b *wire.Brake) {
	v := view{tx, b.Folder}
	b.ApprovedUntilNs = max(b.ApprovedUntilNs, before.ApprovedUntilNs)
	if kv.Save(tx, v.brakeKey(b.Device), b); b.State == before.State {
		return
	}
	state.Brakes = cmp.Or(state.Brakes, &wire.FolderBrakes{})
	state.Brakes.Devices = slices.DeleteFunc(state.Brakes.Devices, func(device string) bool { return device == b.Device })
	if b.State != wire.Brake_COUNTING {
		state.Brakes.Devices = append(state.Brakes.Devices, b.Device)
	}
	if kv.Save(tx, v.table(folderTag), state); brake.Stopped(b) {
		tx.Set(v.stopKey(b.Device), present)
	} else {
		tx.Delete(v.stopKey(b.Device))
	}
}

func (s shard) decideBrake(request *wire.BrakeRequest, timeNs int64) {
	v := view{s.tx, request.Folder}
	state, before := v.state(), v.brake(request.Device)
	if s.format < formats.WeighedHarm {
		request = &wire.BrakeRequest{Verb: request.Verb, Threshold: request.Threshold}
	}
	s.withdraw(v, request.Withdrawn)
	s.Brake = brakeReply(state, before, request)
	s.decideDamage(v, request, timeNs)
	switch {
	case request.Verb == wire.BrakeRequest_SET_THRESHOLD && s.isRepeat(v, request.Id):
	case request.Verb == wire.BrakeRequest_SET_THRESHOLD:
		state.Brakes = &wire.FolderBrakes{Threshold: request.Threshold, Devices: state.Brakes.GetDevices(), Sweeps: state.Brakes.GetSweeps()}
		kv.Save(s.tx, v.table(folderTag), state)
		s.Brake.Threshold = brake.Threshold(request.Threshold)
	case request.Verb == wire.BrakeRequest_IMPLICATE:
		s.implicate(v, before, request.BeganNs, timeNs)
	case request.Forget:
		saveBrake(s.tx, state, before, &wire.Brake{Folder: v.id, Device: before.Device})
		s.tx.Delete(v.brakeKey(before.Device))
	case s.Brake.Stop != nil:
		decided := brake.Decide(before, request.Verb, timeNs)
		if decided.State == wire.Brake_APPROVED {
			decided.ApprovedNs = request.ApprovedNs // Only a device can say.
			decided.ByAdministrator = s.format >= formats.Episodes && request.ApprovedNs == nil
		}
		saveBrake(s.tx, state, before, decided)
	}
}

// withdraw answers ops before they come. A commit that is deferred leaves no memo, and a copy of it may still be on its way.
func (s shard) withdraw(v view, ids []byte) {
	for id := range slices.Chunk(ids, wire.IDSize) {
		if len(id) == wire.IDSize && v.memo(id) == nil {
			kv.Save(s.tx, v.memoKey(id), &wire.Memo{Result: wire.Outcome_REFUSED, Reason: "it was discarded"})
			s.tx.Set(kv.Table(queueTag).Number(s.State.Period).Number(v.id).Raw(id), present)
		}
	}
}

// brakeReply shows a stop only to a request that is about it, so a late copy of one for an earlier stop decides nothing.
func brakeReply(state *wire.FolderState, b *wire.Brake, request *wire.BrakeRequest) *wire.BrakeReply {
	reply := &wire.BrakeReply{Threshold: brake.Threshold(state.Brakes.GetThreshold()), Used: b.Used, UsedNs: b.LastNs}
	if brake.Stopped(b) && cmp.Or(request.StopNs, b.LastNs) == b.LastNs {
		reply.Stop = b
	}
	return reply
}

// Brake answers a request without acting on it.
func Brake(r kv.Reader, request *wire.BrakeRequest) (_ *wire.BrakeReply, err error) {
	defer kv.Catch(&err)
	v := view{r, request.Folder}
	b := v.brake(request.Device)
	reply := brakeReply(v.state(), b, request)
	if request.Verb == wire.BrakeRequest_IMPLICATE {
		reply.Stop, reply.Damage = nil, v.implicated(b, request.BeganNs)
	}
	return reply, nil
}

// Stops lists the stops and the records of damage in a shard's folders, or else all the brakes of the named ones.
func Stops(r kv.Reader, request *wire.StopsRequest) (_ *wire.Stops, err error) {
	defer kv.Catch(&err)
	var keys []kv.Key
	table, named := kv.Table(stopTag), map[string]bool{}
	for _, device := range request.GetDevices() {
		table, named[device] = kv.Table(brakeTag), true
	}
	kv.Scan(r, table, table.End(), func(key, _ []byte) bool {
		if len(named) == 0 || named[string(key[1+8:])] {
			keys = append(keys, kv.Table(brakeTag).Raw(key[1:]))
		}
		return len(keys) < listedStops
	})
	list := &wire.Stops{}
	for _, key := range keys {
		stop := kv.Load[wire.Brake](r, key)
		stop.Recent, list.Stops = nil, append(list.Stops, stop)
	}
	if len(named) == 0 {
		list.Stops = append(list.Stops, unmended(r, listedStops)...)
		slices.SortStableFunc(list.Stops, func(a, b *wire.Brake) int { return cmp.Compare(a.Folder, b.Folder) })
	}
	return list, nil
}
