// Package entry is what a device remembers about each file.
package entry

//go:generate go -C ../../.. tool -modfile=../tools/generate/go.mod buf generate --config {"version":"v2","modules":[{"path":"wire"},{"path":"device/rules/entry"}]} --template device/rules/entry/buf.gen.yaml device/rules/entry
// The generated code has a variable called wire, so the package needs another name there.
//go:generate perl -pi -e s/\bwire(?=\.[A-Z]|\s"vouch)/model/g entry_vtproto.pb.go

import (
	"bytes"
	"cmp"
	"slices"

	"vouch/internal/wire"
)

// SameContent treats no content and empty content alike.
func SameContent(a, b *wire.Content) bool {
	return a.GetSize() == b.GetSize() && bytes.Equal(a.GetHashes(), b.GetHashes()) && bytes.Equal(a.GetLinkTarget(), b.GetLinkTarget())
}

// SameAttributes treats no attributes and zero ones alike.
func SameAttributes(a, b *wire.Attributes) bool {
	return a.GetMode() == b.GetMode() && a.GetMtimeNs() == b.GetMtimeNs() &&
		slices.EqualFunc(a.GetXattrs(), b.GetXattrs(), (*wire.Xattr).EqualVT)
}

// Alive reports whether the servers have the file, as far as is known.
func (e *Entry) Alive() bool { return e.Remote != nil && !e.Remote.Deleted }

// Vacated reports a move or a deletion that no op carries yet.
func (e *Entry) Vacated() bool { return e.Agreed != nil && !e.Agreed.Place.EqualVT(e.Place) }

// AwaitsJournal reports a finished save that is not sent, since it is only a part of a database.
func (e *Entry) AwaitsJournal() bool {
	return e.Place != nil && e.Unsent != nil && e.Saved.GetNeedsJournal()
}

// Ctime allows for entries from before changed_ns was stored.
func (e *Entry) Ctime() int64 {
	return cmp.Or(e.ChangedNs, e.TouchedNs, e.Saved.GetCtimeNs(), e.Saved.GetAttributes().GetMtimeNs())
}

// Levels returns a bound on how many levels the entry and all in it span. One that is not known is past the limit.
func (e *Entry) Levels() int {
	if e.Kind != wire.Kind_DIRECTORY {
		return 1
	}
	return cmp.Or(int(e.Height), wire.MaxDepth+1)
}

// InAgreement reports whether the three trees say the same about the file, and no bytes are on their way.
func (e *Entry) InAgreement() bool { return e.ShowsRemote() && !e.Saved.Coming }

// ShowsRemote reports whether applications get the newest known revision.
func (e *Entry) ShowsRemote() bool {
	return e.Alive() && e.Agreed != nil && e.Saved != nil && !e.Vacated() &&
		bytes.Equal(e.Agreed.Parent, e.Remote.Id) && e.Remote.Place.EqualVT(e.Place) &&
		SameContent(e.Saved.Content, e.Remote.Content) && SameAttributes(e.Saved.Attributes, e.Remote.Attributes)
}

// Copies lists the stored contents, oldest first.
func (e *Entry) Copies() []*Stored {
	if e.GetSaved() == nil {
		return nil
	}
	if len(e.Earlier) == 0 {
		return []*Stored{e.Saved} // Kept apart so that it needs no allocation.
	}
	return append(slices.Clip(e.Earlier), e.Saved)
}

// Applied returns the newest content that is safely in its body, if any.
func (e *Entry) Applied() *Stored {
	for _, stored := range slices.Backward(e.Copies()) {
		if !stored.Fresh && !stored.Coming && !stored.Beginning {
			return stored
		}
	}
	return nil
}

// LastKept returns the last save, or what is kept in its stead while its bytes are coming, if anything.
func (e *Entry) LastKept() *Stored {
	for _, stored := range slices.Backward(e.Copies()) {
		if !stored.Coming {
			return stored
		}
	}
	return nil
}

// LastWhole is LastKept if all of that is on this disk, and otherwise nil.
func (e *Entry) LastWhole() *Stored {
	if kept := e.LastKept(); !kept.GetPartial() {
		return kept
	}
	return nil
}

// Outline copies what the index's other tables follow from, so that it can be
// compared with the entry after a change.
func (e *Entry) Outline() *Entry {
	outline := &Entry{Kind: e.Kind, Place: e.Place, Link: e.Link, ConflictOf: e.ConflictOf, Refused: e.Refused, Draft: e.Draft}
	if e.Vacated() {
		outline.Agreed = &Agreed{Place: e.Agreed.Place}
	}
	for _, s := range e.Copies() {
		if outline.Saved != nil {
			outline.Earlier = append(outline.Earlier, outline.Saved)
		}
		outline.Saved = &Stored{Attributes: s.Attributes, Content: s.Content, Body: s.Body, Partial: s.Partial, Version: s.Version, Fresh: s.Fresh, Coming: s.Coming, Beginning: s.Beginning}
	}
	return outline
}

// Encode stores one tree instead of three when they agree, as they nearly always do.
func (e *Entry) Encode() []byte {
	if e.InAgreement() {
		agreed, remote := e.Agreed, e.Remote
		e.Settled, e.SettledDoubt, e.Agreed, e.Remote = remote.Id, remote.Doubt, nil, nil
		defer func() { e.Settled, e.SettledDoubt, e.Agreed, e.Remote = nil, nil, agreed, remote }()
	}
	copies := e.Copies()
	for i, s := range copies[:max(0, len(copies)-1)] { // A burst of saves would otherwise store them for each save, at each save.
		if full := s.Attributes; len(full.GetXattrs()) > 0 && full.SameXattrs(copies[i+1].Attributes) {
			s.Attributes, s.XattrsOfNext = &wire.Attributes{Mode: full.Mode, MtimeNs: full.MtimeNs}, true
			defer func() { s.Attributes, s.XattrsOfNext = full, false }()
		}
	}
	data, _ := e.MarshalVT() // It has no way to fail.
	return data
}

// Decode reads what Encode wrote. The trees may share their parts, so replace
// a place, content or attributes rather than changing them.
func Decode(data []byte) (*Entry, error) {
	e := new(Entry)
	if err := e.UnmarshalVT(data); err != nil {
		return nil, err
	}
	for i, s := range slices.Backward(e.Earlier) {
		if s.XattrsOfNext {
			s.Attributes.Xattrs, s.XattrsOfNext = e.Copies()[i+1].Attributes.Xattrs, false
		}
	}
	if e.Settled != nil {
		e.Agreed = &Agreed{Parent: e.Settled, Place: e.Place}
		e.Remote = &wire.Revision{Id: e.Settled, Kind: e.Kind, Place: e.Place, Attributes: e.Saved.Attributes, Content: e.Saved.Content, Doubt: e.SettledDoubt}
		e.Settled, e.SettledDoubt = nil, nil
	}
	return e, nil
}

// AssumeContent is for a file with a queued save or deletion. Only content that differs from its base is then a rival.
func (e *Entry) AssumeContent(base *wire.Content) {
	e.Remote = e.Remote.CloneVT()
	e.Remote.Content = base
}

// MarkAsCopy is for what a stale save has moved away. The colleague's content stays in the original, so this may go.
func (e *Entry) MarkAsCopy() *Entry {
	if e.Saved != nil {
		e.Saved.Foreign, e.Saved.BuiltOn = false, 0
	}
	return e
}

// LacksOnlyBytes is true of a new file whose download was cut short. It has nothing to recover.
func (e *Entry) LacksOnlyBytes() bool {
	return e.Place != nil && e.Saved.GetComing() && e.ShowsRemote() && e.Earlier == nil && e.Draft == nil && e.Turn == 0
}
