package folder

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"vouch/internal/meta/formats"
	"vouch/internal/meta/kv"
	"vouch/internal/wire"
)

// A purge leaves the log without gaps, so that every cursor still holds. It adds a deletion, and turns each earlier
// revision of the file into one, oldest first as expiry would drop them. Its record is kept for good, since
// a device may have the file for any length of time.

func (v view) purgeKey(file uint64) kv.Key { return v.table(purgeTag).Number(file) }

func (w *writer) wasPurged(s subject) bool {
	return w.folder.Usage.GetPurges() > 0 && !s.alive() && kv.Get(w, w.purgeKey(s.file)) != nil
}

func (w *writer) refusePurged() error {
	w.eraseAgain()
	return errors.New(wire.WasPurged)
}

// eraseAgain follows an op on a purged file, whose blocks were stored before it came.
func (w *writer) eraseAgain() {
	w.folder.Usage.Purges++
	kv.Save(w.tx, w.table(folderTag), w.folder)
}

func (v view) purgeID(file uint64) []byte { return derive(v.purgeKey(file), 0)[:wire.IDSize] }

// isFirstPurge stands in for the memo that an earlier format did not store. A repeated one has the same id, in another history.
func (v view) isFirstPurge(id []byte) bool {
	return slices.ContainsFunc(v.purges(), func(p *wire.Purge) bool { return !p.Repeated && bytes.Equal(id, v.purgeID(p.File)) })
}

func (v view) purges() []*wire.Purge { return loadAll[wire.Purge](v, v.table(purgeTag)) }

func (s shard) purge(command *wire.PurgeCommand, timeNs int64) {
	v, purge := view{s.tx, command.Folder}, command.Purge
	head := v.head(purge.GetFile())
	if s.format < formats.Purges || purge.GetFile() <= wire.RootDirectory || head != nil && (isDirectory(head) || head.File != purge.File) {
		return
	} else if s.format >= formats.BoundedPurges && command.Through != nil && head.GetSeq() > *command.Through && head.Purge == nil {
		return
	}
	state, e := s.keepUsage(v.state()), &expiry{shard: s, budget: expiryBudget, early: true}
	defer kv.Save(s.tx, v.table(folderTag), state)
	if s.More = !e.count(v, state.Usage); s.More {
		return
	}
	kv.Save(s.tx, v.purgeKey(purge.File), purge)
	s.catalog().Purged(v.id)
	if state.Usage.Purges++; head.GetPurge() == nil {
		// Devices are told even of a file that has expired or that a restore has lost, since a quarantine may have it.
		last := cmp.Or(head, &wire.Revision{Place: &wire.Place{Directory: wire.RootDirectory, Name: []byte("purged")}, Kind: wire.Kind_FILE})
		op := &wire.Op{Id: v.purgeID(purge.File), Verb: wire.Op_DELETE}
		w := &writer{view: v, result: s.Result, tx: s.tx, format: s.format, folder: state, period: s.State.Period, device: command.Device, timeNs: timeNs, savedNs: timeNs, op: op}
		memo := w.add(head, &wire.Revision{Id: op.Id, File: purge.File, Kind: last.Kind, Place: last.Place, Deleted: true, Purge: purge})
		if s.format >= formats.BoundedPurges {
			w.remember(op.Id, memo)
		}
		s.Commits = append(s.Commits, w.finish()...)
	}
	s.More = !e.blankChain(v, state.Usage, v.head(purge.File))
	e.release()
}

// blankChain reports whether it got to the end. Until then the file is found by its path, so that the purge can be given again.
func (e *expiry) blankChain(v view, usage *wire.Usage, head *wire.Revision) (done bool) {
	var chain []uint64
	kv.Scan(v, v.chainKey(head.File), v.chainKey(head.File).End(), func(key, _ []byte) bool {
		chain = append(chain, kv.LastNumber(key))
		return len(chain) <= expiryBudget
	})
	for i, seq := range chain {
		if e.budget--; e.budget < 0 {
			return false
		}
		entry, next := v.entry(seq), head
		if i+1 < len(chain) {
			next = v.entry(chain[i+1]).Revision
		}
		r := entry.Revision
		r.Attributes = nil
		e.drop(v, usage, nil, r, next)
		entry.Look, entry.Revision = 0, &wire.Revision{
			Seq: seq, Id: r.Id, Parent: r.Parent, File: r.File, Kind: r.Kind, Place: r.Place, Device: r.Device, User: r.User, TimeNs: r.TimeNs, SavedNs: r.SavedNs, Fork: r.Fork,
			Deleted: true, Purge: &wire.Purge{File: r.File},
		}
		kv.Save(e.tx, v.logKey(seq), entry)
	}
	e.tx.Delete(v.placeKey(head))
	return true
}
