// Package catalog is the part of a shard's state machine that knows where its blocks are in the vault.
//
// A block's location is stored with its count of references, and goes with it. An object's live bytes are
// those of the records that are some block's location, so only that can lower them, and at zero the object
// is retired. Nothing is ever located in a retired object, and nothing else is ever deleted.
// It stays until no restore point is from before its retirement. cold.go has the rules for blocks that only the vault keeps.
//
// The keys, with their values:
//
//	Vo slot       VaultObject, until it is deleted
//	Vq position   VaultEntry: blocks to upload
//	Vu block      one that is queued again, since no server supplied it
//	Ve slot       a leaving object whose table has yet to be read
//	Vr position   VaultObject: one to delete
//	Vs name       a stray among those, which has no other row
package catalog

import (
	"encoding/binary"
	"slices"

	"vouch/internal/meta/kv"
	"vouch/internal/wire"
)

// Tag starts all of the catalog's keys.
const Tag = 'V'

// entryBytes bounds an entry's content, so that a huge file's upload makes progress that lasts.
const entryBytes = 64 << 20

func table(kind byte) kv.Key             { return append(kv.Table(Tag), kind) }
func objectKey(slot string) kv.Key       { return table('o').Raw([]byte(slot)) }
func emptyKey(slot string) kv.Key        { return table('e').Raw([]byte(slot)) }
func strayKey(id *wire.ObjectID) kv.Key  { return table('s').Raw([]byte(id.Name())) }
func unreadKey(key wire.BlockKey) kv.Key { return key.Append(table('u')) }
func queueKey(position uint64) kv.Key    { return table('q').Number(position) }
func retiredKey(position uint64) kv.Key  { return table('r').Number(position) }

func slotOf(id *wire.ObjectID) string { return wire.Slot(id.GetTerm().GetNumber(), id.GetNumber()) }

// Block is what the shard has of a retained one.
type Block struct {
	Length   uint32 // Zero if that is not known yet.
	Location []byte // The catalog's, which the shard only keeps.
	Row      []byte // The shard's, which spares Locate a lookup.
}

// Blocks is the shard's table of retained blocks.
type Blocks interface {
	// Get returns nil for each that is not retained.
	Get(keys []wire.BlockKey) []*Block
	Scan(after wire.BlockKey, visit func(wire.BlockKey, Block) bool)
	// Locate sets the location of a block that Get has just returned.
	Locate(key wire.BlockKey, was Block, location []byte)
}

// location is stored as four varints.
type location struct{ term, number, offset, length uint64 }

func (l location) encode() (raw []byte) {
	for _, n := range []uint64{l.term, l.number, l.offset, l.length} {
		raw = binary.AppendUvarint(raw, n)
	}
	return raw
}

// Catalog is a shard's. Run its methods under kv.Catch. The caller stores State after a change.
type Catalog struct {
	// Tx may be one that only reads, for Query.
	Tx     kv.Tx
	Blocks Blocks
	State  *wire.VaultState
}

// decode reports false for no location, and for one in a former vault.
func (c Catalog) decode(raw []byte) (l location, ok bool) {
	for _, field := range []*uint64{&l.term, &l.number, &l.offset, &l.length} {
		n, size := binary.Uvarint(raw)
		if size <= 0 {
			return l, false
		}
		*field, raw = n, raw[size:]
	}
	return l, c.State.Attached() && l.term >= c.State.FirstTerm
}

func (c Catalog) objectAt(l location) *wire.VaultObject {
	o := kv.Load[wire.VaultObject](c.Tx, objectKey(wire.Slot(l.term, l.number)))
	if o.GetLiveBytes() < uint32(l.length) {
		kv.Fail("the shard has lost its count of object %s", wire.Slot(l.term, l.number))
	}
	return o
}

// object returns nil if the shard knows of none with that id.
func (c Catalog) object(id *wire.ObjectID) *wire.VaultObject {
	if o := kv.Load[wire.VaultObject](c.Tx, objectKey(slotOf(id))); o != nil && o.Id.EqualVT(id) {
		return o
	}
	return nil
}

// holder returns nil unless the block is retained, and has a location.
func (c Catalog) holder(b *Block) *wire.VaultObject {
	if b == nil {
		return nil
	} else if l, located := c.decode(b.Location); located {
		return c.objectAt(l)
	}
	return nil
}

// wants reports a retained block that has no location which is to stay.
func (c Catalog) wants(b *Block) bool {
	o := c.holder(b)
	return b != nil && (o == nil || o.Leaving)
}

// Queue notes blocks that have just come to be retained.
func (c Catalog) Queue(blocks *wire.VaultBlocks, timeNs int64) { c.queue(blocks, timeNs, false) }

func (c Catalog) queue(blocks *wire.VaultBlocks, timeNs int64, unread bool) {
	entry, bytes, left := &wire.VaultEntry{Blocks: &wire.VaultBlocks{}, TimeNs: timeNs, Unread: unread}, uint64(0), blocks.Len()
	for key, length := range blocks.All() {
		entry.Blocks.Add(key, length)
		if bytes, left = bytes+uint64(length), left-1; left == 0 || bytes >= entryBytes || entry.Blocks.Len() == wire.MaxObjectRecords {
			c.State.Queued, c.State.QueuedBytes = c.State.Queued+1, c.State.QueuedBytes+bytes
			kv.Save(c.Tx, queueKey(c.State.Queued), entry)
			entry.Blocks, bytes = &wire.VaultBlocks{}, 0
		}
	}
}

// Release notes that a location is no longer its block's.
func (c Catalog) Release(folder uint64, raw []byte) {
	if l, located := c.decode(raw); located {
		o := c.objectAt(l)
		o.LiveBytes, o.DeadFolders = o.LiveBytes-uint32(l.length), with(o.DeadFolders, folder)
		c.settle(o)
	}
}

func with(sorted []uint64, n uint64) []uint64 {
	if at, found := slices.BinarySearch(sorted, n); !found {
		return slices.Insert(sorted, at, n)
	}
	return sorted
}

// settle stores an object that was live. Under half live it leaves, so at most a byte is uploaded again for each that has died.
func (c Catalog) settle(o *wire.VaultObject) {
	switch s, slot := c.State, slotOf(o.Id); {
	case o.LiveBytes == 0:
		s.Objects, s.Bytes = s.Objects-1, s.Bytes-uint64(o.Size)
		c.setCold(o, false)
		c.retire(o)
		if o.Damaged {
			s.Damaged--
		}
		if o.Unerased {
			s.Unerased, s.EraseThrough = s.Unerased-1, s.Retired
		}
		if o.DeadFolders = nil; o.Leaving {
			c.emptied(slot)
		}
	case !o.Leaving && (o.Unerased || 2*uint64(o.LiveBytes) < uint64(o.RecordBytes)):
		o.Leaving = true
		c.Tx.Set(emptyKey(slot), []byte{1})
		s.ToEmpty++
	}
	kv.Save(c.Tx, objectKey(slotOf(o.Id)), o)
}

func (c Catalog) retire(o *wire.VaultObject) {
	c.State.Retired, c.State.RetiredBytes = c.State.Retired+1, c.State.RetiredBytes+uint64(o.Size)
	kv.Save(c.Tx, retiredKey(c.State.Retired), &wire.VaultObject{Id: o.Id, Size: o.Size, Stray: o.Stray, RetiredNs: c.State.ClockNs})
	c.Changed() // Only a later point lets it go.
}

func (c Catalog) emptied(slot string) {
	if kv.Get(c.Tx, emptyKey(slot)) != nil {
		c.Tx.Delete(emptyKey(slot))
		c.State.ToEmpty--
	}
}

// Purged asks for an audit that rids the vault of a folder's dead blocks.
func (c Catalog) Purged(folder uint64) {
	if c.State.Attached() {
		next := c.askAudit()
		next.Purged, c.State.ErasingAudit = with(next.Purged, folder), next.Number
	}
}

// askAudit returns the next to begin. One that is under way may have passed what is wanted of it.
func (c Catalog) askAudit() *wire.VaultAudit {
	if s := c.State; s.NextAudit == nil {
		s.NextAudit = &wire.VaultAudit{Number: max(s.Audits, s.Audit.GetNumber()) + 1}
	}
	return c.State.NextAudit
}

// Detached returns the state of a shard that has given up its vault, and whose locations are therefore void.
func Detached(s *wire.VaultState) *wire.VaultState {
	return &wire.VaultState{Term: &wire.VaultTerm{Number: s.GetTerm().GetNumber()}, ClockNs: s.GetClockNs()}
}
