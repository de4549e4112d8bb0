package files

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"vouch/internal/device/content"
	"vouch/internal/device/ignore"
	"vouch/internal/wire"
)

// A rule counts from when somebody writes it. So the draft of an ignore file, and its
// conflict copies, keep new files back too, for as long as they are there.

const rulesCopyPrefix = ignore.FileName + " (conflict from "

// rivals is what has been read of those.
type rivals struct {
	copies    map[uint64]bool
	rules     []*ignore.Rules
	stateRead string
}

func (r *rivals) match(path string, isDir bool) bool {
	return slices.ContainsFunc(r.rules, func(rules *ignore.Rules) bool { return rules.Match(path, isDir) })
}

func isRulesCopy(place *wire.Place) bool {
	return bytes.HasPrefix(place.GetName(), []byte(rulesCopyPrefix))
}

// copiesIn begins the keys of a directory's copies, which are kept beneath its rules' key.
func copiesIn(f *folder, directory uint64, id ...uint64) []byte {
	return rulesTable.in(f, append([]uint64{directory, 0}, id...)...)
}

func (c *Core) recallCopies(r *rulesFile) {
	r.rivals.copies = map[uint64]bool{}
	for _, id := range c.lastParts(copiesIn(r.directory.folder, r.directory.id)) {
		r.rivals.copies[id] = true
	}
}

// watchCopies hears of each change to an entry.
func (c *Core) watchCopies(e *file, from *wire.Place) {
	if isRulesCopy(from) {
		c.index.Delete(copiesIn(e.folder, from.Directory, e.id))
		if r := e.folder.rulesIn(from.Directory); r != nil {
			delete(r.rivals.copies, e.id)
		}
	}
	if isRulesCopy(e.Place) {
		if r := c.addRules(key{e.folder, e.Place.Directory}); r != nil {
			r.rivals.copies[e.id] = true
			c.index.Put(copiesIn(e.folder, e.Place.Directory, e.id), present)
		}
	}
}

// rivalsOf returns the ignore file's draft or nil, where its copies are, and a text that changes when any of those does.
func (c *Core) rivalsOf(r *rulesFile) (draft *content.Draft, copies []*wire.Place, state string) {
	f := r.directory.folder
	if e := c.at(f, r.place()); e != nil && e.Draft != nil {
		if n := c.byEntry[e.key]; n != nil && n.work != nil {
			draft, state = n.work.draft, fmt.Sprint(e.Draft.Id, n.work.changes)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(r.rivals.copies)) {
		if e := c.get(key{f, id}); e.exists() && !isComing(e) {
			copies, state = append(copies, e.Place), state+string(e.Saved.GetContent().GetHashes())
		}
	}
	return draft, copies, state
}

func (c *Core) hasReadRivals(r *rulesFile) bool {
	_, _, state := c.rivalsOf(r)
	return state == r.rivals.stateRead
}

// readRivals leaves out what cannot be parsed. The core is not locked.
func (c *Core) readRivals(r *rulesFile) (rules []*ignore.Rules, state string, _ error) {
	var draft *content.Draft
	var copies []*wire.Place
	c.locked(func() { draft, copies, state = c.rivalsOf(r) })
	add := func(text []byte) {
		if some, err := r.parse(text); err == nil && len(text) > 0 {
			rules = append(rules, some)
		}
	}
	if draft != nil {
		ctx, cancel := context.WithTimeout(c.ctx, settingsPatience)
		defer cancel()
		text := make([]byte, ignore.MaxBytes+1)
		size, err := draft.ReadAt(ctx, text, 0)
		if err != nil && !errors.Is(err, io.EOF) { // It may just have ended, and is then read as a save.
			size = 0
		}
		add(text[:size])
	}
	for _, place := range copies {
		text, _, err := c.readSettings(r.directory.folder, place)
		if err != nil {
			return nil, "", err
		}
		add(text)
	}
	return rules, state, nil
}
