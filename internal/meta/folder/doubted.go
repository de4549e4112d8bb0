package folder

import (
	"errors"
	"math"

	"vouch/internal/meta/formats"
	"vouch/internal/meta/kv"
	"vouch/internal/wire"
)

// Each commit keeps the list of doubted files in step. Those of earlier formats are found once, in the log.

const (
	wholeLog = math.MaxUint64
	// searchedEntries bounds one command's share of that.
	searchedEntries = 4096
)

// ErrDoubtsUnlisted means that a folder needs ShardCommand.ListDoubts first.
var ErrDoubtsUnlisted = errors.New("the folder's doubted files have yet to be listed")

func isDoubted(r *wire.Revision) bool { return r.GetDoubt() != nil && !r.Deleted }

func (v view) doubtedKey(file uint64) kv.Key { return v.table(doubtedTag).Number(file) }

func (v view) searchedForDoubts() (through uint64) {
	if stored := kv.Get(v, v.table(searchedTag)); stored != nil {
		return kv.LastNumber(stored)
	}
	return 0
}

func (w *writer) listDoubt(previous, next *wire.Revision) {
	switch {
	case w.format < formats.DoubtLists:
	case isDoubted(next):
		w.tx.Set(w.doubtedKey(next.File), present)
	case isDoubted(previous):
		w.tx.Delete(w.doubtedKey(next.File))
	}
}

func (s shard) listEarlierDoubts(folder uint64) {
	v := view{s.tx, folder}
	through, left := v.searchedForDoubts(), searchedEntries
	if s.format < formats.DoubtLists || through == wholeLog {
		return
	}
	var doubted []*wire.Revision
	v.scanLog(through, func(entry *wire.LogEntry) bool {
		if through = entry.Revision.Seq; isDoubted(entry.Revision) {
			doubted = append(doubted, entry.Revision)
		}
		left -= 1 + wire.BlockCount(entry.Revision.Content.GetSize())/64
		return left > 0
	})
	for _, r := range doubted {
		if _, node := v.node(r.File); node.GetSeq() == r.Seq {
			s.tx.Set(v.doubtedKey(r.File), present)
		}
	}
	if s.More = left <= 0; !s.More {
		through = wholeLog
	}
	s.tx.Set(v.table(searchedTag), number(through))
}
