package moving

import (
	"bytes"
	"encoding/binary"
	"time"

	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// Tables are those of Moves in the index.
type Tables struct {
	Waiting tree.Table // folder, original → record, while its deletion has yet to leave
	Idle    tree.Table // The same, before it is deleted and after: a restore may undo the move.
	Copies  tree.Table // folder, copy, original's folder id, original. The bare key says that every record has its row.
	Refused tree.Table // folder, directory, name → refusal
}

// link is all that the sixth release stored of a record.
type link struct {
	Folder, Copy uint64
	IsResumed    bool
	ArrivedNs    int64 // Zero until it has.
	ByRename     bool  // A refused rename named the original, or a directory above it.
}

// record ties an original to its copy. It is stored big-endian.
type record struct {
	Link    link
	Copied  version // Of the original.
	BeganNs int64   // By Moves.Tick.
	Copier  uint64  // The run whose rename was refused, or that read the original.
	After   uint64  // The copy's ops up to this position have other bytes.
	Former  uint64  // The entry that the copy was last moved from.
	// RefillUntilNs is when the original's deletion can no longer be a step of a save.
	RefillUntilNs int64

	IsUnsure   bool // Only their sizes have been compared so far.
	IsCarried  bool // The copy has the original's mark and origin.
	IsRemoved  bool // A program has taken the copy's name.
	IsUncopied bool // What was deleted has no copy, and must come back.
	IsEnded    bool // The deletion has left.
	IsUnsent   bool // The copy was seen to be made, and no op of it has been acknowledged.

	LastSum uint64 // Of the copy's last acknowledged save. It may have been edited since the move.
	// KeptAs is the standing of an original that a restore has brought back for want of its copy's folder, or zero.
	KeptAs wire.ID
}

func (r record) isOfCopy(sum uint64) bool {
	return sum != 0 && (sum == r.Copied.Sum || sum == r.LastSum)
}

func encode(value any) []byte {
	encoded, _ := binary.Append(nil, binary.BigEndian, value) // Cannot fail: its size is fixed.
	return encoded
}

// decode takes the fields that a row lacks for zero.
func decode[T any](row []byte) (value T, found bool) {
	if row == nil {
		return value, false
	}
	padded := make([]byte, binary.Size(value))
	copy(padded, row)
	_, err := binary.Decode(padded, binary.BigEndian, &value)
	return value, err == nil
}

func (m Moves) in(table tree.Table, original tree.Key) (record, bool) {
	return decode[record](m.Index.Get(table.In(original.Folder, original.ID)))
}

// recorded returns an original's record and its table, which is Idle if it has none.
func (m Moves) recorded(original tree.Key) (_ record, _ tree.Table, found bool) {
	if r, waits := m.in(m.Waiting, original); waits {
		return r, m.Waiting, true
	}
	r, found := m.in(m.Idle, original)
	return r, m.Idle, found
}

func (m Moves) put(table tree.Table, original tree.Key, r record) {
	if old, was, found := m.recorded(original); found && was == table && old == r {
		return
	}
	m.forget(original)
	m.Index.Put(table.In(original.Folder, original.ID), encode(r))
	if copied := m.keyOf(r); copied.Folder != nil {
		m.Index.Put(m.Copies.In(copied.Folder, copied.ID, original.Folder.Id, original.ID), tree.Present)
	}
}

func (m Moves) forget(original tree.Key) {
	r, table, found := m.recorded(original)
	if !found {
		return
	}
	m.Index.Delete(table.In(original.Folder, original.ID))
	if copied := m.keyOf(r); copied.Folder != nil {
		m.Index.Delete(m.Copies.In(copied.Folder, copied.ID, original.Folder.Id, original.ID))
	}
}

func (m Moves) keyOf(r record) tree.Key {
	return tree.FolderWithID(m.Core, r.Link.Folder).Key(r.Link.Copy)
}

// get takes a key whose folder may be nil.
func (m Moves) get(k tree.Key) tree.File {
	if k.Folder == nil {
		return tree.File{}
	}
	return m.Core.Get(k)
}

func (m Moves) originalsOf(copied tree.Key) (originals []tree.Key) {
	prefix := m.Copies.In(copied.Folder, copied.ID)
	for row := range m.Index.From(prefix, prefix) {
		if f := tree.FolderWithID(m.Core, binary.BigEndian.Uint64(row[len(prefix):])); f != nil {
			originals = append(originals, f.Key(tree.LastPart(row)))
		}
	}
	return originals
}

// update changes each record of a copy, or forgets it.
func (m Moves) update(copied tree.Key, change func(original tree.Key, r *record) (keeps bool)) {
	if m.isIdle() {
		return
	}
	for _, original := range m.originalsOf(copied) {
		if r, table, _ := m.recorded(original); change(original, &r) {
			m.put(table, original, r)
		} else {
			m.forget(original)
		}
	}
}

// upgrade lists an earlier release's records by their copies, once.
func (m Moves) upgrade() {
	if m.Index.Get(m.Copies.Key()) != nil {
		return
	}
	for _, f := range m.Core.Folders() {
		for _, table := range []tree.Table{m.Waiting, m.Idle} {
			for _, id := range tree.LastParts(m.Index, table.In(f)) {
				r, _ := m.in(table, f.Key(id))
				m.Index.Delete(table.In(f, id))
				if _, _, found := m.recorded(f.Key(id)); !found {
					r.IsEnded = r.IsEnded || r.BeganNs == 0 && table == m.Idle
					m.put(table, f.Key(id), r)
				}
			}
		}
	}
	m.Index.Put(m.Copies.Key(), tree.Present)
}

// ForgetEnded forgets the moves that ended, or were given up, before a time. The core is not locked.
func (m Moves) ForgetEnded(before time.Time) {
	var old []tree.Key
	var refused [][]byte
	isOld := func(r record) bool { return max(r.Link.ArrivedNs, r.BeganNs) < before.UnixNano() }
	m.Core.Locked(func() {
		for _, f := range m.Core.Folders() {
			for row, value := range m.Index.From(m.Idle.In(f), m.Idle.In(f)) {
				if r, _ := decode[record](value); isOld(r) {
					old = append(old, f.Key(tree.LastPart(row)))
				}
			}
		}
		for row, value := range m.Index.From(m.Refused.Key(), m.Refused.Key()) {
			if r, _ := decode[refusal](value); !m.isRecent(r.AtNs) {
				refused = append(refused, bytes.Clone(row))
			}
		}
		for _, row := range refused {
			m.Index.Delete(row)
		}
	})
	tree.InChunks(m.Core, old, func(k tree.Key) {
		if r, found := m.in(m.Idle, k); found && isOld(r) {
			m.forget(k)
		}
	})
}
