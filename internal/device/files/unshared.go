package files

import (
	"bytes"
	"cmp"
	"encoding/binary"

	"vouch/internal/device/report"

	"vouch/internal/device/entry"
	"vouch/internal/device/sharing"
	"vouch/internal/wire"
)

// Values in the unshared table. A name stays there when its file goes, since most programs save by replacing the file.
var nameTaken, nameFree = []byte{1}, []byte{2}

func unsharedKey(f *folder, place *wire.Place) []byte {
	return append(unsharedTable.in(f, place.Directory), place.Name...)
}

func (c *Core) wasPrivateName(f *folder, place *wire.Place) bool {
	return c.index.Get(unsharedKey(f, place)) != nil
}

// onceIgnored is true of a directory whose new files stay here, even if some of it was accepted.
func (e *file) onceIgnored() bool {
	return e != nil && (e.Ignored && e.Sharing != entry.Sharing_POSTPONED || e.Sharing == entry.Sharing_PARTLY_ACCEPTED)
}

func (c *Core) match(e *file, place *wire.Place) sharing.Match {
	return c.matchAt(e.folder, place, e.isDir())
}

// matchAt lets a subdirectory's rules add to those above it, but bring nothing back. A likely secret counts as one whose rule is missing.
func (c *Core) matchAt(f *folder, place *wire.Place, isDir bool) (match sharing.Match) {
	for r, path := range c.rulesAbove(f, place) {
		if match = max(match, r.rules.At(c.cfg.Stopwatch()).Match(path, isDir)); r.rivals.match(path, isDir) && c.hasReadRivals(r) || r.isTop() && sharing.LooksSecret(path, isDir) {
			match = max(match, sharing.Missing)
		}
	}
	return match
}

func (c *Core) looksSecret(e *file) bool {
	return sharing.LooksSecret(c.pathWithin(e.folder, e.Place, whereabouts), e.isDir())
}

func (c *Core) matchAllIn(directory *file) sharing.Match {
	return c.matchAt(directory.folder, placeIn(directory.id, sharing.AnyName), false)
}

// judgeSharing takes an entry that has a name, and that the servers lack.
func (c *Core) judgeSharing(e *file) sharing.Verdict {
	f, name := e.folder, string(e.Place.Name)
	born, _ := c.births.Peek(e.inode())
	parent, namesake := c.parent(e), c.at(f, placeIn(e.Place.Directory, cmp.Or(sharing.Original(name), sharing.Stem(name))))
	match := c.match(e, e.Place)
	if e.Intended != nil {
		match = max(match, c.match(e, e.Intended))
	}
	return sharing.Judge(sharing.Facts{
		Match:     match,
		Continues: e.Sharing == entry.Sharing_CONTINUED && e.Intended != nil,
		Accepted:  e.Sharing == entry.Sharing_ACCEPTED || e.Sharing == entry.Sharing_PARTLY_ACCEPTED,
		OnceIgnored: e.onceIgnored() || parent.onceIgnored() && (parent.Ignored || c.matchAllIn(parent) != sharing.Current) ||
			c.wasPrivateName(f, e.Place) || namesake.onceIgnored() && (!namesake.isDir() || sharing.Original(name) != "") ||
			!born.inPlace && c.sources.Explain(born.author, parent.key, sharing.Written{Name: name, IsUnique: born.unique, HasNamesake: namesake != nil}),
		RulesUnread: c.unreadAbove(e) != nil,
	})
}

// cannotLeave gives the reasons for staying here that have nothing to do with the rules.
func (c *Core) cannotLeave(e *file) bool {
	return c.isCompanion(e) || c.parent(e).Ignored || c.parent(e).Refused != ""
}

// ignores reports whether an entry that the servers lack stays on this device, at least for now.
func (c *Core) ignores(e *file) bool { return c.cannotLeave(e) || c.judgeSharing(e) != sharing.Share }

// reviewSharing records whether an entry stays here. As in git, a file that syncs already goes on syncing.
func (c *Core) reviewSharing(e *file) {
	ignored, state := e.Ignored, e.Sharing
	delete(c.undecided, e.key)
	if e.Agreed != nil || e.Place == nil {
		if state != entry.Sharing_PARTLY_ACCEPTED {
			state = entry.Sharing_BY_RULES
		}
	} else {
		judged := c.judgeSharing(e)
		switch ignored = judged != sharing.Share || c.cannotLeave(e); {
		case judged == sharing.Ignore || judged == sharing.Unshared:
			state = entry.Sharing_BY_RULES
		case ignored:
			state = entry.Sharing_POSTPONED
		case state == entry.Sharing_POSTPONED:
			state = entry.Sharing_BY_RULES
		}
		switch {
		case judged == sharing.Postpone:
			c.undecided[e.key] = c.unreadAbove(e)
			c.attend.raise()
		case judged == sharing.Unshared && !c.cannotLeave(e):
			c.noteUnshared(e.folder, e.Place, nameTaken)
			if parent := c.parent(e); !parent.isRoot() && !parent.onceIgnored() && c.matchAllIn(parent).IsFormer() {
				parent.Sharing = entry.Sharing_PARTLY_ACCEPTED // It syncs, but what is put in it never did.
				c.save(parent)
			}
		case ignored:
			c.noteUnshared(e.folder, e.Place, nil)
		}
	}
	if ignored && !e.Ignored {
		c.watchNames(e)
	}
	if ignored != e.Ignored || state != e.Sharing {
		e.Ignored, e.Sharing = ignored, state
		c.save(e)
	}
	if ignored {
		c.reviewOwed(e)
	}
}

func (c *Core) noteUnshared(f *folder, place *wire.Place, value []byte) {
	switch k := unsharedKey(f, place); {
	case bytes.Equal(c.index.Get(k), value):
	case value == nil:
		c.index.Delete(k)
	default:
		c.index.Put(k, value)
	}
}

// leaveName runs as an entry gives up a place.
func (c *Core) leaveName(e *file, place *wire.Place) {
	if e.isDir() && e.Place == nil {
		c.deleteAll(unsharedTable.in(e.folder, e.id))
		c.forgetRules(e.key)
	} else if e.isDir() && e.Agreed != nil {
		c.carryRules(e, place)
	}
	if !e.Ignored || !e.onceIgnored() {
		return
	}
	name, directory, value := string(place.Name), c.get(key{e.folder, place.Directory}), nameFree
	if born, _ := c.births.Peek(e.inode()); born.unique || !directory.exists() || directory.Ignored || c.match(e, place) == sharing.Current || sharing.IsWorkingName(name, e.isDir()) || sharing.Original(name) != "" {
		value = nil
	}
	c.noteUnshared(e.folder, place, value)
}

func (c *Core) renaming(e *file, to *wire.Place) sharing.Rename {
	born, _ := c.births.Peek(e.inode())
	return sharing.Rename{
		From: string(e.Place.Name), To: string(to.Name), IsDir: e.isDir(), Matched: c.match(e, e.Place) != sharing.None,
		IsUnique: born.unique, MovedOut: c.parent(e).onceIgnored() && to.Directory != e.Place.Directory, SingledOut: c.isSingledOut(e),
	}
}

// isSingledOut is as in package sharing. What everyone had until it was moved here may be moved back.
func (c *Core) isSingledOut(e *file) bool {
	if len(e.folder.nested) == 0 || e.Saved.GetWasShared() {
		return false
	}
	for r, path := range c.rulesAbove(e.folder, e.Place) {
		rules, anyOther := r.rules.At(c.cfg.Stopwatch()), path[:len(path)-len(e.Place.Name)]+sharing.AnyName
		if !r.isTop() && rules.Match(path, e.isDir()) != sharing.None && rules.Match(anyOther, false) == sharing.None {
			return true
		}
	}
	return false
}

// noteRename runs before a program here moves an entry.
func (c *Core) noteRename(p Process, e *file, to *wire.Place) {
	if !e.isPrivate() || c.match(e, to) == sharing.Current || c.isLinkToPrivate(e) {
		return
	}
	rename := c.renaming(e, to)
	all := rename.Frees()
	if returns := e.isDir() && e.Saved.GetWasShared() && rename.Returns(); !all && !returns {
		return
	}
	c.leaveName(e, e.Place)
	e.justFreed = e.isDir()
	c.awaitItsRules(p, e, to)
	for _, freed := range c.asSaved(e) {
		if (all || freed.Saved.GetWasShared() && freed.Draft == nil) && !c.isLinkToPrivate(freed) {
			freed.Ignored = false
			c.save(freed)
		}
	}
}

// keepsNewFiles reports whether a new entry like e would stay here at a place.
func (c *Core) keepsNewFiles(e *file, place *wire.Place) bool {
	return c.match(e, place) >= sharing.Missing || c.wasPrivateName(e.folder, place)
}

// leavesSync reports whether a file that syncs would not if it were moved to a place.
// One that merely matched the rules all along goes on syncing.
func (c *Core) leavesSync(e *file, to *wire.Place) bool {
	parent := c.get(key{e.folder, to.Directory})
	return parent.Agreed == nil && !parent.isRoot() || c.keepsNewFiles(e, to) && !c.keepsNewFiles(e, e.Agreed.Place)
}

// share publishes a once-ignored entry and the directories above it, but nothing else in those.
func (c *Core) share(e *file) {
	if c.endRules(e); e.isDir() {
		c.deleteAll(unsharedTable.in(e.folder, e.id))
	}
	for state := entry.Sharing_ACCEPTED; e.Ignored || state == entry.Sharing_ACCEPTED && e.onceIgnored(); e = c.parent(e) {
		if state != entry.Sharing_ACCEPTED && e.onceIgnored() {
			c.review(c.reviewerOf(e.key)) // Status now lists what is left in it.
		} else {
			state = entry.Sharing_ACCEPTED
		}
		c.noteUnshared(e.folder, e.Place, nil)
		e.Ignored, e.Sharing, state = false, state, entry.Sharing_PARTLY_ACCEPTED
		c.save(e)
	}
}

// maxUnshared names in a folder are listed. Past that, a directory stands for all that is in it.
const maxUnshared = 50

func (c *Core) reportUnshared(s *report.Status, f *folder) {
	c.reportOwed(s, f)
	c.reportLate(s, f)
	c.moves().Report(s, f.shared(), maxUnshared)
	var tops []*file
	count, prefix := 0, unsharedTable.in(f)
	for k, value := range c.index.From(prefix, prefix) {
		if !bytes.Equal(value, nameTaken) {
			continue
		}
		if count++; len(tops) < maxUnshared {
			if e := c.at(f, placeIn(binary.BigEndian.Uint64(k[len(prefix):]), string(k[len(prefix)+8:]))); e != nil && e.Ignored && c.match(e, e.Place) != sharing.Current {
				tops = append(tops, e)
			} else {
				count--
			}
		}
	}
	listed := tops
	for i := 0; i < len(listed) && len(listed) <= maxUnshared; i++ {
		inside := nameTable.in(f, listed[i].id)
		for k := range c.index.From(inside, inside) {
			if e := c.get(key{f, lastPart(k)}); !c.isCompanion(e) && c.match(e, e.Place) != sharing.Current {
				if listed = append(listed, e); len(listed) > maxUnshared {
					break
				}
			}
		}
	}
	if len(listed) > maxUnshared {
		listed = tops
	}
	for _, e := range listed {
		switch {
		case c.looksSecret(e):
			s.AddUnsynced(c.path(e), "its name is a likely secret's, so it stays on this device. Run `vouch accept` on it to publish it, or add it to .vouchignore")
		case e.isDir():
			s.AddUnsynced(c.path(e), "it was once ignored, so it stays on this device with all that is in it. Run `vouch accept` to publish them")
		default:
			s.AddUnsynced(c.path(e), "it was once ignored, so it stays on this device. Run `vouch accept` to publish it")
		}
	}
	if s.Unshared += count; count > len(tops) {
		s.AddUnsynced(f.Name, "%d more files and directories were once ignored, so they stay on this device. Run `vouch accept` on a directory to publish those in it, or put their rule back", count-len(tops))
	}
}
