package folder

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"vouch/internal/meta/formats"
	"vouch/internal/meta/kv"
	"vouch/internal/wire"
)

// Retention never trusts the time on a revision, which is one server's word.
// Each revision records the shard's period instead. From time to time the
// leader ends the period, and only afterwards asks a majority for the time and
// dates the new one. Whatever was replaced in an earlier period was certainly
// replaced before that date, however long anyone was paused in between.

// A majority's clocks can be wrong together, so a period also has a date by the shard's running
// clock, which no change of the time moves. Ninety days must have passed by both.

// Retention is how long a revision is kept once it has been replaced.
const Retention = 90 * 24 * time.Hour

// expiryBudget bounds the work in one command, so that commits keep flowing.
const expiryBudget = 512

const queuedLogKeySize = 1 + 8 + 8

func dateKey(timeNs int64) kv.Key { return kv.Table(dateTag).Number(uint64(max(timeNs, 0))) }

func (s shard) datePeriod(period uint64, timeNs int64) {
	if period <= s.State.Period && period >= s.State.DatedPeriod {
		s.State.DatedPeriod = period
		if s.format >= formats.RunningClock && s.State.RunningNs != 0 {
			s.tx.Set(dateKey(timeNs), kv.Key(number(uint64(s.State.RunningNs))).Number(period))
		} else {
			s.tx.Set(dateKey(timeNs), number(period))
		}
	}
}

// ripeByRunning takes a date from before the running clock as it stands, since that clock was set by the time.
func (s shard) ripeByRunning(key kv.Key, value []byte) bool {
	dated := kv.LastNumber(key)
	if len(value) > 8 {
		dated = binary.BigEndian.Uint64(value)
	}
	return s.format < formats.RunningClock || int64(dated) < s.State.RunningNs-int64(Retention)
}

// Chores says which of a leader's retention commands would do something.
type Chores struct {
	EndPeriod bool // Something has been recorded that no date covers.
	Expire    bool
}

// Due returns the chores at a time that need only be roughly right.
func Due(r kv.Reader, now time.Time) (_ Chores, err error) {
	defer kv.Catch(&err)
	state := shardState(r)
	return Chores{
		EndPeriod: exists(r, kv.Table(queueTag).Number(state.DatedPeriod), kv.Table(queueTag).End()),
		Expire: exists(r, kv.Table(dateTag), ripeDates(now.UnixNano())) ||
			exists(r, expiryStart(state), kv.Table(queueTag).Number(state.Horizon)),
	}, nil
}

func exists(r kv.Reader, lower, upper kv.Key) (found bool) {
	if bytes.Compare(lower, upper) < 0 {
		kv.Scan(r, lower, upper, func(_, _ []byte) bool {
			found = true
			return false
		})
	}
	return found
}

func ripeDates(nowNs int64) kv.Key { return dateKey(nowNs - int64(Retention)) }

func expiryStart(state *wire.ShardState) kv.Key { return kv.Table(queueTag).Raw(state.ExpiryPosition) }

// expiry is one command's worth of forgetting.
type expiry struct {
	shard
	budget   int
	released []byte
	early    bool // An administrator is dropping history.
}

func (s shard) expire(nowNs int64) {
	e := &expiry{shard: s, budget: expiryBudget}
	for _, key := range e.keys(kv.Table(dateTag), ripeDates(nowNs)) {
		value := kv.Get(s.tx, key)
		if !s.ripeByRunning(key, value) {
			break
		}
		s.State.Horizon = max(s.State.Horizon, kv.LastNumber(value))
		s.tx.Delete(key)
		e.budget--
	}
	for _, key := range e.keys(expiryStart(s.State), kv.Table(queueTag).Number(s.State.Horizon)) {
		s.State.ExpiryPosition = key[1:]
		v := view{s.tx, binary.BigEndian.Uint64(key[1+8:])}
		if rest := key[queuedLogKeySize:]; len(rest) > wire.IDSize {
			s.tx.Delete(rest)
		} else if len(rest) > 0 {
			s.tx.Delete(v.memoKey(rest))
		} else if !e.log(v) {
			break
		}
		s.tx.Delete(key)
		e.budget--
	}
	e.release()
	s.More = e.budget <= 0
}

func (e *expiry) release() {
	for page := range slices.Chunk(e.released, keysPerPage*wire.BlockKeySize) {
		e.State.Released++
		e.tx.Set(releasedKey(e.State.Released), page)
	}
}

// keys lists as much of a range as the budget allows.
func (e *expiry) keys(lower, upper kv.Key) (keys []kv.Key) {
	if e.budget > 0 && bytes.Compare(lower, upper) < 0 {
		kv.Scan(e.tx, lower, upper, func(key, _ []byte) bool {
			keys = append(keys, bytes.Clone(key))
			return len(keys) < e.budget
		})
	}
	return keys
}

// log moves a folder's expired position up to the horizon, and reports whether
// it got there.
func (e *expiry) log(v view) (done bool) {
	state := e.keepUsage(v.state())
	defer kv.Save(e.tx, v.table(folderTag), state)
	return e.advance(v, state, func(entry *wire.LogEntry) bool { return entry.Period < e.State.Horizon })
}

// advance passes the entries that are due. Passing one expires the revision that it replaced.
func (e *expiry) advance(v view, state *wire.FolderState, due func(*wire.LogEntry) bool) (done bool) {
	if !e.count(v, state.Usage) || !e.sweep(v, state) {
		return false
	}
	for state.Expired.Seq < state.Head.Seq {
		if e.budget--; e.budget < 0 {
			return false
		}
		entry := v.entry(state.Expired.Seq + 1)
		if !due(entry) {
			break
		}
		r := entry.Revision
		if entry.Replaces != 0 {
			if old := v.entry(entry.Replaces).Revision; !e.spare(v, state, old, r) {
				e.drop(v, state.Usage, v.keptBefore(state, old), old, r)
			}
		}
		e.forgetDeleted(v, state, r)
		state.Expired, state.ExpiredTimeNs = &wire.Cursor{Seq: r.Seq, Revision: r.Id}, r.TimeNs
	}
	return true
}

// forgetDeleted takes a revision that expiry has passed. If that is a deletion and all that is left of its file, the file goes.
// A deleted directory is kept for good: a device that has been away for a year may still put a file in it.
func (e *expiry) forgetDeleted(v view, state *wire.FolderState, r *wire.Revision) {
	if !r.Deleted || isDirectory(r) {
		return
	} else if _, node := v.node(r.File); node.Seq == r.Seq && v.keptBefore(state, r) == nil {
		e.drop(v, state.Usage, nil, r, nil)
		e.tx.Delete(v.nodeKey(r.File))
		e.tx.Delete(v.placeKey(r))
		e.tx.Delete(v.copiesKey(r.ConflictOf).Number(r.File))
	}
}

// drop takes a revision from between its retained neighbours, which may be nil. Only a label keeps an earlier one.
func (e *expiry) drop(v view, usage *wire.Usage, earlier, old, next *wire.Revision) {
	e.tx.Delete(v.logKey(old.Seq))
	if old.User != "" {
		e.tx.Delete(v.authorKey(old))
	}
	e.dropMemo(v, old)
	e.dropDeparture(v, earlier, old, next)
	e.tx.Delete(v.chainKey(old.File).Number(old.Seq))
	for _, hash := range endedRuns(earlier, old, next) {
		e.unreference(v, usage, hash)
	}
}

// dropMemo keeps for the usual time the memo of a revision that goes early, since its op may still be sent again.
func (e *expiry) dropMemo(v view, old *wire.Revision) {
	if id := old.Id; !e.early {
		e.tx.Delete(v.memoKey(id))
	} else if memo := kv.Load[wire.Memo](v, v.memoKey(id)); memo != nil {
		if memo.Dropped = true; e.format >= formats.DroppedOps && memo.Had == nil {
			memo.Had = old.Attributes
		}
		kv.Save(e.tx, v.memoKey(id), memo)
		e.tx.Set(kv.Table(queueTag).Number(e.State.Period).Number(v.id).Raw(id), present)
	}
}
