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
		page.Deletable = c.deletable(c.State.Deleted+1, kv.Load[wire.VaultObject](c.Tx, retiredKey(c.State.Deleted+1)))
	}
	limit := int(cmp.Or(min(q.Limit, pageBlocks), pageBlocks))
	add := func(o *wire.VaultObject) bool {
		page.Objects = append(page.Objects, o)
		return len(page.Objects) < limit
	}
	switch q.Kind {
	case wire.VaultQuery_STATE:
		page.CoolestNs = c.coolest()
	case wire.VaultQuery_COLD:
		c.addCold(page.Blocks, wire.SplitKeys(q.Keys))
	case wire.VaultQuery_TO_MOVE:
		page.Move = c.toMove(q.DueNs, add)
	case wire.VaultQuery_STRAYS:
		page.Pass = c.strays(add)
	case wire.VaultQuery_QUEUE:
		page.Pass, page.Dropped = c.queued(page, limit, cmp.Or(q.DueNs, math.MaxInt64))
	case wire.VaultQuery_WALK:
		page.Pass = c.walk(page, limit)
	case wire.VaultQuery_KEYS:
		c.addWanted(page, wire.SplitKeys(q.Keys))
	case wire.VaultQuery_OBJECTS:
		kv.Scan(c.Tx, objectKey(q.After[:min(len(q.After), wire.SlotSize)]), table('o').End(), func(key, value []byte) bool {
			o := kv.Decode[wire.VaultObject](key, value)
			return o.Id.Name() <= q.After || add(o)
		})
	case wire.VaultQuery_TO_EMPTY:
		kv.Scan(c.Tx, table('e'), table('e').End(), func(key, _ []byte) bool {
			return add(kv.Load[wire.VaultObject](c.Tx, objectKey(string(key[len(table('e')):]))))
		})
	case wire.VaultQuery_RETIRED: // With a time, those that have yet to pass the horizon too.
		kv.Scan(c.Tx, retiredKey(c.State.Deleted+1), table('r').End(), func(key, value []byte) bool {
			o := kv.Decode[wire.VaultObject](key, value)
			return (q.DueNs != 0 || c.deletable(kv.LastNumber(key), o)) && add(o)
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

func (c Catalog) deletable(position uint64, o *wire.VaultObject) bool {
	return o.RetiredNs <= c.State.HorizonNs && (!o.Stray || position <= c.State.Salvaged)
}

// strays gives those that have yet to be searched. After a rollback they may have the only copies of retained blocks.
func (c Catalog) strays(add func(*wire.VaultObject) bool) *wire.VaultPass {
	from := max(c.State.Salvaged, c.State.Deleted)
	pass := &wire.VaultPass{DamageFound: c.State.DamageFound}
	kv.Scan(c.Tx, retiredKey(from+1), retiredKey(min(from+pageRows, c.State.Strays)+1), func(key, value []byte) bool {
		o := kv.Decode[wire.VaultObject](key, value)
		pass.Salvaged = kv.LastNumber(key)
		return !o.Stray || add(o)
	})
	return pass
}

func (c Catalog) queued(page *wire.VaultPage, limit int, dueNs int64) (_ *wire.VaultPass, dropped bool) {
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
	return pass, c.addWanted(page, keys)
}

func (c Catalog) addWanted(page *wire.VaultPage, keys []wire.BlockKey) (dropped bool) {
	seen := make(map[wire.BlockKey]bool, len(keys))
	for i, b := range c.Blocks.Get(keys) {
		if !seen[keys[i]] {
			c.addIfWanted(page, keys[i], b)
		}
		seen[keys[i]], dropped = true, dropped || b == nil
	}
	return dropped
}

func (c Catalog) addIfWanted(page *wire.VaultPage, key wire.BlockKey, b *Block) (bytes uint32) {
	if c.wants(b) {
		bytes, page.Cold = cmp.Or(b.Length, wire.BlockSize), page.Cold || c.holder(b).GetCold()
		page.Blocks.Add(key, bytes)
	}
	return bytes
}

func (c Catalog) walk(page *wire.VaultPage, limit int) *wire.VaultPass {
	pass, rows, bytes := &wire.VaultPass{Walked: []byte{}}, 0, 0
	after := slices.Concat(wire.SplitKeys(c.State.Walk.GetAfter()), []wire.BlockKey{{}})[0]
	c.Blocks.Scan(after, func(key wire.BlockKey, b Block) bool {
		bytes += int(c.addIfWanted(page, key, &b))
		if rows++; rows == pageRows || page.Blocks.Len() == limit || bytes >= pageBytes {
			pass.Walked = key.Append(nil)
		}
		return len(pass.Walked) == 0
	})
	return pass
}
