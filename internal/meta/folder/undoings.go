package folder

import (
	"vouch/internal/meta/formats"
	"vouch/internal/meta/kv"
	"vouch/internal/wire"
)

// An order that is repeated finds only part of what it first undid. The rest is with authors who may be away for any
// length of time, so its description is kept for good, and reaches them with the snapshot by which they plan.

func (s shard) keepUndoing(u *wire.Undoing) {
	if s.format >= formats.Undoings {
		kv.Save(s.tx, view{s.tx, u.Folder}.table(undoingTag).Number(uint64(u.End.GetTimeNs())).Number(u.Through), u)
	}
}

func (v view) undoings() []*wire.Undoing { return loadAll[wire.Undoing](v, v.table(undoingTag)) }
