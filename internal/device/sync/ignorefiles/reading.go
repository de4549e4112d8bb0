package ignorefiles

import (
	"cmp"
	"context"
	"io"
	"time"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/ignore"
	"vouch/internal/device/store/content"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

const (
	readPatience = 5 * time.Second
	// youth is longer than a new file waits for its copier.
	youth = 2 * time.Minute
)

// SavedAt returns the entry of a file of patterns, or none if there is nothing to read.
func SavedAt(r tree.Reader, f *tree.Folder, place *wire.Place) tree.File {
	if e := r.At(f, place); e.GetSaved() != nil && e.Kind == wire.Kind_FILE {
		return e
	}
	return tree.File{}
}

// ReadPatterns returns the last save of such a file. The core is not locked.
func ReadPatterns(h tree.Host, f *tree.Folder, place *wire.Place) (text []byte, read *wire.Content, err error) {
	var version *content.Version
	h.Locked(func() {
		if e := SavedAt(h, f, place); e.Entry != nil {
			read = e.Saved.Content
			version, err = h.Open(e.Key)
		}
	})
	if version == nil {
		return nil, nil, err
	}
	defer version.Close()
	ctx, cancel := context.WithTimeout(h.Context(), readPatience)
	defer cancel()
	text, err = io.ReadAll(io.NewSectionReader(version.ReaderAt(ctx), 0, ignore.MaxBytes+1))
	return text, read, err
}

func (b *Book) saved(r *rulesFile) tree.File { return SavedAt(b.core, r.directory.Folder, r.place) }

func (b *Book) hasRead(r *rulesFile) bool { return b.hasReadSave(r) && b.hasReadRivals(r) }

func (b *Book) hasReadSave(r *rulesFile) bool {
	return entry.SameContent(b.saved(r).GetSaved().GetContent(), r.read)
}

// load runs with the core unlocked.
func (b *Book) load(r *rulesFile) {
	r.loading.Lock()
	defer r.loading.Unlock()
	var current bool
	if b.core.Locked(func() { current = b.hasRead(r) && r.problem == nil }); current {
		return
	}
	f := r.directory.Folder
	rivals, rivalState, rivalErr := b.readRivals(r) // First, so that a draft which ends meanwhile is not missed.
	text, read, err := ReadPatterns(b.core, f, r.place)
	rules, parseErr := r.parse(text)
	if err == nil && parseErr == nil {
		b.judgeBefore(r, rules)
	}
	b.core.Locked(func() {
		b.core.Announce()
		defer b.reviewTurns(r)
		if r.problem = cmp.Or(err, rivalErr); r.problem != nil || b.isForgotten(r) {
			return
		}
		r.rivals.rules, r.rivals.stateRead = rivals, rivalState
		if r.read, r.problem = read, parseErr; parseErr != nil {
			return
		}
		if b.index.Put(r.keyIn(b.tables.Rules), text); rules.Text() != r.rules.Current.Text() {
			before := b.newEntries(f, b.isRuledOut)
			b.change(r, r.rules.Then(rules, b.now()))
			b.unqueue(f, func(o tree.Op) bool { return !before[o.Entry] && b.isRuledOut(o) })
			if saved := b.saved(r); saved.Entry != nil {
				b.reviewLate(r.directory, !saved.Saved.Foreign)
			}
		}
		b.Retry()
	})
}

// judgeBefore has rules that are about to be replaced keep the new files that came ahead of them, and are still waiting. The core is not locked.
func (b *Book) judgeBefore(r *rulesFile, next *ignore.Rules) {
	var isDue bool
	b.core.Locked(func() {
		now := b.now()
		isDue = now.Sub(r.rules.Since) < youth && len(r.rules.Then(next, now).Former) > 0 && next.Text() != r.rules.Current.Text()
	})
	judge := func(e tree.File) {
		if e.Exists() && !e.Ignored && b.IsRuledOut(e) {
			b.core.Revisit(e.Key)
		}
	}
	if isDue && r.isTop() {
		b.core.EachBusy(r.directory.Folder, judge)
	} else if isDue {
		b.core.EachBeneath(r.directory, judge)
	}
}
