package folder

import (
	"bytes"
	"cmp"
	"slices"

	"vouch/internal/brake"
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
	if w.format < 4 || !slices.ContainsFunc(commit.Ops, func(op *wire.Op) bool { return !w.rewinds(op) }) {
		return
	}
	var before, b *wire.Brake
	if slices.Contains(w.folder.Brakes.GetDevices(), w.device) {
		before = w.brake(w.device)
		latest := commit.SentNs
		for _, op := range commit.Ops {
			latest = max(latest, op.GetSavedNs())
		}
		var oldest int64
		if first := commit.Ops[0]; first.GetSavedNs() != 0 {
			oldest = w.saveTime(first)
		}
		b = brake.Resume(before, w.timeNs, latest, oldest)
	}
	if !brake.Stopped(b) {
		if events := w.events(commit); len(events) > 0 {
			if before == nil {
				before = w.brake(w.device)
			}
			b = brake.Count(cmp.Or(b, before), brake.Commit{
				Events: events, NowNs: w.timeNs, Threshold: brake.Threshold(w.folder.Brakes.GetThreshold()), Elsewhere: commit.BrakeUsed,
			})
		}
	}
	if b != before {
		saveBrake(w.tx, w.folder, before, b)
		reply.Brake = &wire.Brake{State: b.State, Used: brake.Used(b, w.timeNs), ForScrambling: b.ForScrambling, Destroyed: b.Destroyed, Scrambled: b.Scrambled}
	}
	if brake.Stopped(b) {
		reply.Deferral = brake.Deferral(b)
	}
}

// rewinds reports an op of a rewind, which can bring back only content that the folder holds.
func (w *writer) rewinds(op *wire.Op) bool {
	hashes := op.GetContent().GetHashes()
	return op.GetOrigin() != nil && (len(hashes) < wire.HashSize || w.references(wire.Hash(hashes)) > 0)
}

func (w *writer) events(commit *wire.ShardCommit) (events []brake.Event) {
	formatted := map[string]bool{} // The names at which the commit has so far created a known format.
	for i, op := range commit.Ops {
		if op.GetKind() == wire.Kind_DIRECTORY || op.GetVersionControl() || op.GetPlace() == nil {
			continue
		}
		e := brake.Event{File: op.File, Deletes: op.Verb == wire.Op_DELETE, DatedNs: op.SavedNs}
		after := brake.Content{Size: op.Content.GetSize(), Look: lookOf(commit, i)}
		switch {
		case e.Deletes:
			if e.Harm = w.harm(op, brake.Delete, op.File, after); e.Harm != brake.None && w.compressed(op.File, formatted) {
				continue
			}
		case op.Verb == wire.Op_WRITE && len(commit.Looks) > 0: // An older gateway sends none.
			e.Harm = w.harm(op, brake.Replace, op.File, after)
		case op.Verb == wire.Op_CREATE && after.Look.Kind() == brake.Format:
			formatted[string(w.nameKey(op.Place))] = true
		case op.Verb == wire.Op_CREATE && after.Look.Kind() == brake.Noise:
			e.Noise = true
			if stem := stemOf(op.Place); stem != nil {
				e.File = w.occupant(stem)
				e.Harm = w.harm(op, brake.Accompany, e.File, after)
			}
		}
		if (e.Harm != brake.None || e.Noise) && !w.rewinds(op) && w.memo(op.Id) == nil {
			e.SavedNs = w.saveTime(op)
			events = append(events, e)
		}
	}
	return events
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
		Theirs: writerOf(old) != w.device,
	}
	if verb == brake.Replace && sameStart(old.Revision.Content, op.Content) {
		change.Before.Look, change.After.Look = brake.Unchanged, brake.Unchanged
	}
	return brake.Judge(change)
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
	if w.format < 4 || next.Content == nil {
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
	if request.Verb == wire.BrakeRequest_SET_THRESHOLD {
		state.Brakes = &wire.FolderBrakes{Threshold: request.Threshold, Devices: state.Brakes.GetDevices()}
		kv.Save(s.tx, v.table(folderTag), state)
	} else if brake.Stopped(before) {
		saveBrake(s.tx, state, before, brake.Decide(before, request.Verb, timeNs))
	}
	s.Brake = brakeReply(state, before)
}

func brakeReply(state *wire.FolderState, b *wire.Brake) *wire.BrakeReply {
	reply := &wire.BrakeReply{Threshold: brake.Threshold(state.Brakes.GetThreshold())}
	if brake.Stopped(b) {
		reply.Stop = b
	}
	return reply
}

// Brake answers a request without acting on it.
func Brake(r kv.Reader, request *wire.BrakeRequest) (_ *wire.BrakeReply, err error) {
	defer kv.Catch(&err)
	v := view{r, request.Folder}
	return brakeReply(v.state(), v.brake(request.Device)), nil
}

// Stops lists the devices that are stopped in a shard's folders.
func Stops(r kv.Reader, _ *wire.ShardRequest) (_ *wire.Stops, err error) {
	defer kv.Catch(&err)
	var keys []kv.Key
	kv.Scan(r, kv.Table(stopTag), kv.Table(stopTag).End(), func(key, _ []byte) bool {
		keys = append(keys, kv.Table(brakeTag).Raw(key[1:]))
		return len(keys) < listedStops
	})
	list := &wire.Stops{}
	for _, key := range keys {
		stop := kv.Load[wire.Brake](r, key)
		stop.Recent, list.Stops = nil, append(list.Stops, stop)
	}
	return list, nil
}
