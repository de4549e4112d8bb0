package files

import (
	"vouch/internal/device/entry"
	"vouch/internal/device/report"
	"vouch/internal/device/sharing"
	"vouch/internal/shellword"
	"vouch/internal/wire"
)

// A rule cannot recall a file that has left. Whoever saved the file or the rule is told, until they accept that.

const lateTable table = 'E' // folder, lateListed or lateAccepted, file

const lateListed, lateAccepted = 0, 1

// isLate goes by the name that others see, which a save's steps do not change.
func (c *Core) isLate(e *file) bool {
	return e != nil && e.Kind == wire.Kind_FILE && e.Agreed != nil && c.match(e, e.Agreed.Place) == sharing.Current
}

// reviewLate runs once new rules reach into a directory.
func (c *Core) reviewLate(directory key, ownRules bool) {
	f := directory.folder
	note := func(e *file) {
		if (ownRules || !e.Saved.GetForeign()) && c.isLate(e) && c.index.Get(lateTable.in(f, lateAccepted, e.id)) == nil {
			c.index.Put(lateTable.in(f, lateListed, e.id), present)
		}
	}
	c.review(func() {
		if directory != f.root() {
			c.eachBeneath(directory, note)
			return
		}
		c.skimEntries(f, func(_ uint64, p entry.Plain) bool {
			return c.matchAt(f, placeIn(p.Directory, string(p.Name)), false) == sharing.Current
		}, note)
	})
}

func (c *Core) acceptLate(e *file) {
	if c.isLate(e) {
		c.index.Delete(lateTable.in(e.folder, lateListed, e.id))
		c.index.Put(lateTable.in(e.folder, lateAccepted, e.id), present)
	}
}

func (c *Core) reportLate(s *report.Status, f *folder) {
	var over []uint64
	count, prefix := 0, lateTable.in(f, lateListed)
	for row := range c.index.From(prefix, prefix) {
		if e := c.get(key{f, lastPart(row)}); !c.isLate(e) {
			over = append(over, lastPart(row))
		} else if count++; count <= maxUnshared {
			s.Add(c.path(e), "a rule matches it, but it had left already, so others have it and it goes on syncing. If it is private, copy it out, change any secret in it, "+
				"and have an administrator run `vouch admin purge %s --yes`. If not, `vouch accept` ends this notice", shellword.Quote(c.path(e)))
		} else {
			s.Add(f.Name, "more files had left before a rule matched them. `vouch accept` on a directory ends the notices of those in it")
			break
		}
	}
	for _, id := range over {
		c.index.Delete(lateTable.in(f, lateListed, id))
	}
}
