package catalog

import (
	"vouch/internal/meta/kv"
	"vouch/internal/wire"
)

// An object is cold if the servers may lack its blocks. They drop those only while the policy allows it, and as they
// drop garbage: below a floor that was raised before they asked. Such a delete may come at any later time.
// So a block stops being cold only by going, or by being stored again with a stamp from after the policy has changed.
// The vault is not given up while any object is cold.

func (c Catalog) setLocalFor(ns int64) {
	s := c.State
	if (ns <= 0) != (s.LocalForNs == 0) {
		s.Policy, s.Moved = s.Policy+1, ""
	}
	s.LocalForNs = max(ns, 0)
	c.Changed()
}

func (c Catalog) setCold(o *wire.VaultObject, cold bool) {
	switch s := c.State; {
	case cold && !o.Cold:
		s.ColdObjects, s.ColdBytes = s.ColdObjects+1, s.ColdBytes+uint64(o.Size)
	case o.Cold && !cold:
		s.ColdObjects, s.ColdBytes = s.ColdObjects-1, s.ColdBytes-uint64(o.Size)
	}
	o.Cold = cold
}

// movable leaves out a damaged object, whose blocks take their coldness to a new one.
func (c Catalog) movable(o *wire.VaultObject) bool {
	return o.GetLiveBytes() > 0 && !o.Damaged && o.Cold == (c.State.LocalForNs == 0)
}

func (c Catalog) move(m *wire.VaultMove) {
	if m == nil || m.Policy != c.State.Policy {
		return
	}
	for _, id := range m.Objects {
		if o := c.object(id); c.movable(o) {
			c.setCold(o, !o.Cold)
			c.settle(o)
		}
	}
	c.State.Moved = m.Through
}

// unmoved visits objects in the order of their shelving.
func (c Catalog) unmoved(visit func(*wire.VaultObject) bool) {
	kv.Scan(c.Tx, kv.After(objectKey(c.State.Moved)), table('o').End(), func(key, value []byte) bool {
		return visit(kv.Decode[wire.VaultObject](key, value))
	})
}

func (c Catalog) coolest() (shelvedNs int64) {
	if c.State.LocalForNs != 0 {
		c.unmoved(func(o *wire.VaultObject) bool {
			shelvedNs = max(o.ShelvedNs, 1)
			return false
		})
	}
	return shelvedNs
}

// toMove goes round again for those that could not be made warm.
func (c Catalog) toMove(dueNs int64, add func(*wire.VaultObject) bool) *wire.VaultMove {
	m, cools, rows := &wire.VaultMove{Policy: c.State.Policy}, c.State.LocalForNs != 0, 0
	if cools {
		m.Through = c.State.Moved
	}
	c.unmoved(func(o *wire.VaultObject) bool {
		if cools && o.ShelvedNs > dueNs {
			return false
		}
		m.Through, rows = slotOf(o.Id), rows+1
		return (!c.movable(o) || add(o)) && rows < pageRows
	})
	return m
}

func (c Catalog) addCold(cold *wire.VaultBlocks, keys []wire.BlockKey) {
	if c.State.ColdObjects == 0 {
		return
	}
	for i, b := range c.Blocks.Get(keys) {
		if o := c.holder(b); o.GetCold() && !o.Damaged {
			cold.Add(keys[i], b.Length)
		}
	}
}
