package catalog

import (
	"cmp"
	"math"
	"slices"

	"vouch/internal/meta/kv"
	"vouch/internal/wire"
)

// A page of work ends at either of these. A walk also ends after so many rows.
const (
	pageBlocks = 8192
	pageBytes  = 512 << 20
	pageRows   = 32 << 10
)

// Query changes nothing.
func (c Catalog) Query(q *wire.VaultQuery) *wire.VaultPage {
	page := &wire.VaultPage{State: c.State, Blocks: &wire.VaultBlocks{}}
	if !c.State.Attached() {
		return page
	}
	if c.State.Passed < c.State.Queued {
		page.OldestNs = kv.Load[wire.VaultEntry](c.Tx, queueKey(c.State.Passed+1)).TimeNs
	}
	if c.State.Deleted < c.State.Retired {
		page.Deletable = kv.Load[wire.VaultObject](c.Tx, retiredKey(c.State.Deleted+1)).RetiredNs <= c.State.HorizonNs
	}
	limit := int(cmp.Or(min(q.Limit, pageBlocks), pageBlocks))
	add := func(o *wire.VaultObject) bool {
		page.Objects = append(page.Objects, o)
		return len(page.Objects) < limit
	}
	switch q.Kind {
	case wire.VaultQuery_QUEUE:
		page.Pass, page.Dropped = c.queued(page.Blocks, limit, cmp.Or(q.DueNs, math.MaxInt64))
	case wire.VaultQuery_WALK:
		page.Pass = c.walk(page.Blocks, limit)
	case wire.VaultQuery_KEYS:
		c.addWanted(page.Blocks, wire.SplitKeys(q.Keys))
	case wire.VaultQuery_OBJECTS:
		kv.Scan(c.Tx, objectKey(q.After[:min(len(q.After), wire.SlotSize)]), table('o').End(), func(key, value []byte) bool {
			o := kv.Decode[wire.VaultObject](key, value)
			return o.Id.Name() <= q.After || add(o)
		})
	case wire.VaultQuery_TO_EMPTY:
		kv.Scan(c.Tx, table('e'), table('e').End(), func(key, _ []byte) bool {
			return add(kv.Load[wire.VaultObject](c.Tx, objectKey(string(key[len(table('e')):]))))
		})
	case wire.VaultQuery_RETIRED:
		kv.Scan(c.Tx, retiredKey(c.State.Deleted+1), table('r').End(), func(key, value []byte) bool {
			o := kv.Decode[wire.VaultObject](key, value)
			return o.RetiredNs <= c.State.HorizonNs && add(o)
		})
	case wire.VaultQuery_LOCATE:
		for _, b := range c.Blocks.Get(wire.SplitKeys(q.Keys)) {
			page.Retained = b != nil
			if l, located := c.decode(cmp.Or(b, &Block{}).Location); located {
				page.Objects, page.Offset, page.Length = []*wire.VaultObject{c.objectAt(l)}, uint32(l.offset), uint32(l.length)
			}
		}
	}
	return page
}

func (c Catalog) queued(wanted *wire.VaultBlocks, limit int, dueNs int64) (_ *wire.VaultPass, dropped bool) {
	pass, keys, bytes := &wire.VaultPass{}, []wire.BlockKey(nil), uint64(0)
	kv.Scan(c.Tx, queueKey(c.State.Passed+1), table('q').End(), func(key, value []byte) bool {
		entry := kv.Decode[wire.VaultEntry](key, value)
		if entry.TimeNs > dueNs && (bytes >= wire.ObjectBytes || len(keys) >= wire.MaxObjectRecords) {
			return false
		}
		pass.Through, keys, bytes = kv.LastNumber(key), append(keys, wire.SplitKeys(entry.Blocks.Keys)...), bytes+entry.Blocks.Bytes()
		// Passing an entry costs the shard about what shelving a block does.
		return len(keys) < limit && bytes < pageBytes && pass.Through-c.State.Passed < budget
	})
	return pass, c.addWanted(wanted, keys)
}

func (c Catalog) addWanted(wanted *wire.VaultBlocks, keys []wire.BlockKey) (dropped bool) {
	seen := make(map[wire.BlockKey]bool, len(keys))
	for i, b := range c.Blocks.Get(keys) {
		if !seen[keys[i]] && c.wants(b) {
			wanted.Add(keys[i], lengthOf(*b))
		}
		seen[keys[i]], dropped = true, dropped || b == nil
	}
	return dropped
}

func lengthOf(b Block) uint32 { return cmp.Or(b.Length, wire.BlockSize) }

func (c Catalog) walk(wanted *wire.VaultBlocks, limit int) *wire.VaultPass {
	pass, rows, bytes := &wire.VaultPass{Walked: []byte{}}, 0, 0
	after := slices.Concat(wire.SplitKeys(c.State.Walk.GetAfter()), []wire.BlockKey{{}})[0]
	c.Blocks.Scan(after, func(key wire.BlockKey, b Block) bool {
		if c.wants(&b) {
			wanted.Add(key, lengthOf(b))
			bytes += int(lengthOf(b))
		}
		if rows++; rows == pageRows || wanted.Len() == limit || bytes >= pageBytes {
			pass.Walked = key.Append(nil)
		}
		return len(pass.Walked) == 0
	})
	return pass
}
