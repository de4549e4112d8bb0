package locks

import (
	"cmp"
	"errors"
	"strings"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/ignore"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// A file that its folder lists takes its lock when it is opened for writing.

var patternsPlace = &wire.Place{Directory: wire.RootDirectory, Name: []byte(ignore.LocksFileName)}

// listing is what is known of a folder's file of patterns.
type listing struct {
	absent   bool
	patterns *Patterns
	read     *wire.Content
	problem  error
}

// MayList is false for a folder that is known to have no file of patterns.
func (g *Guard) MayList(f *tree.Folder) bool { return !g.in(f).absent }

// Named hears that an entry has taken a place.
func (g *Guard) Named(f *tree.Folder, place *wire.Place) {
	if place.EqualVT(patternsPlace) {
		g.in(f).absent = false
	}
}

// IsListed goes by the last ReadPatterns.
func (g *Guard) IsListed(e tree.File) bool {
	return e.Exists() && e.Agreed != nil && e.Folder.Writer && g.in(e.Folder).patterns.Match(strings.TrimPrefix(g.core.Path(e), e.Folder.Name+"/"))
}

// ReadPatterns brings a folder's patterns up to date. The last good ones stay if it cannot. The core is not locked.
func (g *Guard) ReadPatterns(f *tree.Folder) {
	row := g.tables.Patterns.In(f)
	var l *listing
	var current bool
	g.core.Locked(func() {
		l = &g.in(f).listing
		switch e := g.core.At(f, patternsPlace); {
		case e.Entry != nil && e.Kind != wire.Kind_FILE:
			current, l.read, l.problem = true, nil, errors.New(ignore.LocksFileName+" is not a regular file")
		case e.GetSaved() != nil:
			current = l.read != nil && entry.SameContent(e.Saved.Content, l.read)
		case e.Entry != nil || g.core.Leaver(f, patternsPlace).Entry != nil: // It is being saved.
			current = true
		default:
			if current, *l = true, (listing{absent: true}); g.index.Get(row) != nil {
				g.index.Delete(row)
			}
		}
	})
	if current {
		return
	}
	text, read, err := g.core.ReadSettings(f, patternsPlace)
	patterns, parseErr := Parse(text)
	g.core.Locked(func() {
		if l.problem, l.read = cmp.Or(err, parseErr), nil; err == nil {
			l.read = read
		}
		if l.problem == nil {
			l.patterns = patterns
			g.index.Put(row, append([]byte{}, text...))
		} else if l.patterns == nil {
			l.patterns, _ = Parse(g.index.Get(row)) // It was good when it was stored.
		}
	})
}
