package ignorefiles

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"vouch/internal/device/rules/ignore"
	"vouch/internal/device/store/content"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// A rule counts from when somebody writes it. So the draft of an ignore file, and its
// conflict copies, keep new files back too, for as long as they are there.

const copyPrefix = ignore.FileName + " (conflict from "

// rivals is what has been read of those.
type rivals struct {
	copies    map[uint64]bool
	rules     []*ignore.Rules
	stateRead string
}

func (r *rivals) match(path string, isDir bool) bool {
	return slices.ContainsFunc(r.rules, func(rules *ignore.Rules) bool { return rules.Match(path, isDir) })
}

func isCopyAt(place *wire.Place) bool { return bytes.HasPrefix(place.GetName(), []byte(copyPrefix)) }

// copiesIn begins the keys of a directory's copies, which are kept beneath its rules' key.
func (b *Book) copiesIn(directory tree.Key, id ...uint64) []byte {
	return b.tables.Rules.In(directory.Folder, append([]uint64{directory.ID, 0}, id...)...)
}

func (b *Book) watchCopies(e tree.File, from *wire.Place) {
	if isCopyAt(from) {
		b.index.Delete(b.copiesIn(e.Folder.Key(from.Directory), e.ID))
		if r := b.in(e.Folder.Key(from.Directory)); r != nil {
			delete(r.rivals.copies, e.ID)
		}
	}
	if isCopyAt(e.Place) {
		if r := b.add(e.Folder.Key(e.Place.Directory)); r != nil {
			r.rivals.copies[e.ID] = true
			b.index.Put(b.copiesIn(r.directory, e.ID), tree.Present)
		}
	}
}

// rivalsOf returns the ignore file's draft or nil, where its copies are, and a text that changes when any of those does.
func (b *Book) rivalsOf(r *rulesFile) (draft *content.Draft, copies []*wire.Place, state string) {
	f := r.directory.Folder
	if e := b.core.At(f, r.place); e.GetDraft() != nil {
		var changes uint64
		if draft, changes = b.core.DraftOf(e.Key); draft != nil {
			state = fmt.Sprint(e.Draft.Id, changes)
		}
	}
	if len(r.rivals.copies) == 0 {
		return draft, nil, state
	}
	for _, id := range slices.Sorted(maps.Keys(r.rivals.copies)) {
		if e := b.core.Get(f.Key(id)); e.Exists() && !e.IsComing() {
			copies, state = append(copies, e.Place), state+string(e.Saved.GetContent().GetHashes())
		}
	}
	return draft, copies, state
}

func (b *Book) hasReadRivals(r *rulesFile) bool {
	_, _, state := b.rivalsOf(r)
	return state == r.rivals.stateRead
}

// readRivals leaves out what cannot be parsed. The core is not locked.
func (b *Book) readRivals(r *rulesFile) (rules []*ignore.Rules, state string, _ error) {
	var draft *content.Draft
	var copies []*wire.Place
	b.core.Locked(func() { draft, copies, state = b.rivalsOf(r) })
	add := func(text []byte) {
		if some, err := r.parse(text); err == nil && len(text) > 0 {
			rules = append(rules, some)
		}
	}
	if draft != nil {
		ctx, cancel := context.WithTimeout(b.core.Context(), readPatience)
		defer cancel()
		text := make([]byte, ignore.MaxBytes+1)
		size, err := draft.ReadAt(ctx, text, 0)
		if err != nil && !errors.Is(err, io.EOF) { // It may just have ended, and is then read as a save.
			size = 0
		}
		add(text[:size])
	}
	for _, place := range copies {
		text, _, err := ReadPatterns(b.core, r.directory.Folder, place)
		if err != nil {
			return nil, "", err
		}
		add(text)
	}
	return rules, state, nil
}
