package files

import (
	"strings"

	"vouch/internal/device/ignore"
	"vouch/internal/device/order"
	"vouch/internal/device/sharing"
	"vouch/internal/wire"
)

// carryRules runs as a directory that syncs is moved, by anyone. It takes along the rules whose reach it leaves.
func (c *Core) carryRules(e *file, from *wire.Place) {
	if f := e.folder; len(f.nested)+len(f.rules.Former)+len(f.rules.TakenBack) == 0 && !f.rules.Current.NamePaths() && c.match(e, from) == sharing.None {
		return
	}
	var before, after []string
	if string(from.Name) != order.AsideName(e.id) {
		for r, path := range c.rulesAbove(e.folder, from) {
			before = append(before, r.rules.At(c.cfg.Stopwatch()).Beneath(path)...)
		}
	}
	own := e.folder.nested[e.id]
	if own != nil {
		before = append(strings.Split(own.rules.Carried.Text(), "\n"), before...)
	}
	for r, path := range c.rulesAbove(e.folder, e.Place) {
		after = append(after, r.rules.At(c.cfg.Stopwatch()).Beneath(path)...)
	}
	if carried := sharing.Lost(before, after); carried != nil || own != nil {
		r := c.addRules(e.key)
		r.rules.Carried = carried
		c.setRules(r, r.rules)
	}
	if gained := sharing.Lost(after, before); gained != nil && c.match(e, e.Place) != sharing.Current {
		c.afterwards(func() { c.locked(func() { c.gainRules(e.key, gained) }) })
	}
}

// gainRules runs once a move has brought a directory within the reach of more rules.
func (c *Core) gainRules(k key, gained *ignore.Rules) {
	if directory := c.get(k); directory.exists() {
		c.unqueue(k.folder, func(o *op) bool { return c.reaches(gained, directory, o) && c.isRuledOut(o) })
		c.reviewLate(k, false)
	}
}

// keepLostRules runs before a revision from another history replaces a file whose content the servers have lost.
func (c *Core) keepLostRules(e *file) {
	if !e.exists() || !isRulesFile(e.Place) {
		return
	}
	if r := e.folder.rulesIn(e.Place.Directory); r != nil {
		c.setRules(r, r.rules.Lose())
	}
}

// endRules runs as an entry is accepted: the person knows that the rules which kept it are gone.
func (c *Core) endRules(e *file) {
	if own := e.folder.rulesIn(e.id); own != nil {
		c.setRules(own, sharing.Rules{Current: own.rules.Current})
	}
	for r, path := range c.rulesAbove(e.folder, e.Place) {
		rules := r.rules
		if e.Ignored && (sharing.Rules{Current: rules.Current, Former: rules.Former}).Match(path, e.isDir()) == sharing.Missing {
			rules.Former = nil
		}
		if e.Ignored && (sharing.Rules{Current: rules.Current, TakenBack: rules.TakenBack}).Match(path, e.isDir()) == sharing.Missing {
			rules.TakenBack = nil
		}
		if e.isDir() && rules.Carried != nil {
			rules.Carried = rules.Carried.Without(path)
		}
		if len(rules.Former) != len(r.rules.Former) || rules.Carried != r.rules.Carried || len(rules.TakenBack) != len(r.rules.TakenBack) {
			c.setRules(r, rules)
		}
	}
}
