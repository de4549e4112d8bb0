package record

import (
	"slices"

	"vouch/internal/wire"
)

// Sheets is what drafts, and the versions that they become, are folded with.
var Sheets wire.Sheets

// Content may be folded.
func (f *Frozen) Content() *wire.Content {
	return &wire.Content{Size: f.Size, Hashes: f.Hashes, Sheets: f.Sheets}
}

// With sets the content, and returns f.
func (f *Frozen) With(c *wire.Content) *Frozen {
	f.Size, f.Hashes, f.Sheets = c.Size, c.Hashes, c.Sheets
	return f
}

func (f *Frozen) fold() {
	if len(f.GetHashes()) > wire.HashSize {
		f.With(Sheets.Fold(f.Content()))
	}
}

func (f *Frozen) isFolded() bool { return len(f.GetSheets()) > 0 }

func (e *Entry) frozen() []*Frozen {
	return []*Frozen{e.Sealed, e.Base, e.Whole.GetSealed(), e.Whole.GetBase()}
}

// unfolded returns the entry as it is stored.
func (e *Entry) unfolded() *Entry {
	if !slices.ContainsFunc(e.frozen(), (*Frozen).isFolded) {
		return e
	}
	e = e.CloneVT()
	for _, f := range e.frozen() {
		if f.isFolded() {
			f.With(f.Content().Unfolded())
		}
	}
	return e
}
