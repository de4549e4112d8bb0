// Package plan decides, for one file at a time, how the local, last agreed and
// remote trees come together. It sees values only: no disk, clock or network.
//
// Local changes always go first. They become ops on top of the last agreed
// state, and the servers settle any race. Only when a file has nothing left to
// say is it made to match the remote tree, so that step never has to merge.
package plan

import (
	"fmt"
	"path"
	"time"
	"unicode/utf8"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/order"
	"vouch/internal/device/rules/settle"
	"vouch/internal/device/rules/timings"
	"vouch/internal/wire"
)

// Step is the next thing to do to the local tree.
type Step int

const (
	// Done: there is nothing to bring in.
	Done Step = iota
	// AwaitServers: the file's own changes must be settled first.
	AwaitServers
	// AwaitWriter: a draft, open or held, stands in the way.
	AwaitWriter
	// AwaitBytes: nothing is left but to download it.
	AwaitBytes
	// GoBack to its last whole revision, or to having no name, until the device is connected again.
	GoBack
	// Merge it into the file that the servers took it for.
	Merge
	// Remove it here.
	Remove
	// Move it to its remote place.
	Move
	// Replace its content, or create it.
	Replace
	// Agree: take the remote attributes, and follow that revision from now on.
	Agree
)

// Waits reports whether something on this device must end first.
func (s Step) Waits() bool { return s == AwaitServers || s == AwaitWriter }

// Facts is what an entry does not say about itself.
type Facts struct {
	Queued bool // It has ops whose effects have not come back yet.
	// OnlyEdits says that none of those changes its name.
	OnlyEdits bool
	// InUse is a database that its programs have open, or that has a hot journal. It
	// would notice a change of name or inode, so neither may happen.
	InUse bool
	// Offline means that no bytes can be had for now.
	Offline bool
}

// Incoming returns the next step towards the remote tree.
func Incoming(e *entry.Entry, facts Facts) Step {
	staysWhole := facts.Offline && e.Kind == wire.Kind_FILE && !e.Saved.GetPartial()
	moves := isMoved(e) && (!staysWhole || !lacksContent(e)) // Its new name may never have had the bytes that are here.
	switch {
	case facts.Offline && order.MayGoBack(e):
		return GoBack
	case facts.Queued && facts.OnlyEdits && !facts.InUse && moves:
		return Move
	case facts.Queued:
		return AwaitServers
	case e.Agreed == nil && (e.Place != nil || !e.Alive()):
		return Done // It is only here, or nowhere.
	case e.Agreed == nil && staysWhole:
		return AwaitBytes
	case e.Agreed == nil:
		return Replace
	case e.InAgreement():
		return Done
	case e.Vacated():
		return AwaitServers
	case facts.InUse:
		return AwaitWriter
	case moves:
		if e.Draft == nil && e.Unsent == nil && !e.AttributesUnsent && lacksContent(e) {
			return Replace // The move then follows at once.
		}
		return Move
	case e.Draft != nil:
		return AwaitWriter
	case e.Unsent != nil || e.AttributesUnsent:
		return AwaitServers
	case e.Landed != 0:
		return Merge
	case !e.Alive():
		return Remove
	case e.ShowsRemote(), lacksContent(e) && staysWhole:
		return AwaitBytes
	case lacksContent(e):
		return Replace
	case e.Link != 0 && !entry.SameAttributes(e.Saved.Attributes, e.Remote.Attributes):
		return Replace // Its hard links keep the attributes that they had, so it needs an inode of its own.
	}
	return Agree
}

// isMoved reports a file that the servers have moved, and this device has not.
func isMoved(e *entry.Entry) bool {
	return e.Alive() && e.Agreed != nil && !e.Vacated() && !e.Remote.Place.EqualVT(e.Place) && e.Landed == 0
}

func lacksContent(e *entry.Entry) bool {
	return e.Saved == nil || !entry.SameContent(e.Saved.Content, e.Remote.Content)
}

// Outgoing returns the ops that an entry's local changes call for, in order, and
// the longest to leave them alone first.
func Outgoing(e *entry.Entry) (verbs []wire.Op_Verb, wait time.Duration) {
	// A file that was emptied and is being written again is mid-save, however long it takes.
	empty := e.Kind == wire.Kind_FILE && e.Unsent != nil && e.Saved.GetContent().GetSize() == 0
	overwritten := e.Unsent.GetOverwritten() && e.Draft != nil && e.Draft.Held == ""
	written := e.Unsent != nil && (!empty || e.Draft == nil) && !overwritten && !e.Saved.GetNeedsJournal() && !e.Saved.GetBeginning()
	if written && empty {
		wait = timings.LongStep
	}
	switch {
	case e.Agreed == nil && (e.Place == nil || !written || e.Refused != ""):
		return nil, 0
	case e.Agreed == nil:
		if e.Kind != wire.Kind_DIRECTORY && settle.IsTemporary(string(e.Place.Name)) {
			wait = max(wait, timings.Temporary)
		}
		if e.Unsent.Parent != nil {
			return []wire.Op_Verb{wire.Op_WRITE}, wait
		}
		return []wire.Op_Verb{wire.Op_CREATE}, wait
	case e.Place == nil:
		return []wire.Op_Verb{wire.Op_DELETE}, timings.LongStep
	}
	if e.Vacated() {
		verbs = append(verbs, wire.Op_MOVE)
		// Directories move at once, so that no order of ops can form a cycle.
		if e.Kind != wire.Kind_DIRECTORY && !written {
			wait = timings.LongStep
		}
	}
	if written {
		verbs = append(verbs, wire.Op_WRITE)
	} else if e.AttributesUnsent && e.Unsent == nil {
		verbs = append(verbs, wire.Op_SET_ATTRIBUTES)
		if e.Kind != wire.Kind_DIRECTORY || !e.Vacated() {
			wait = max(wait, settleAttributes(e.Saved.GetAttributes()))
		}
	}
	return verbs, wait
}

// settleAttributes lets a burst of changes share a revision, since each revision holds every attribute.
func settleAttributes(attributes *wire.Attributes) time.Duration {
	const fewBytes = 1 << 10
	if attributes.XattrBytes() <= fewBytes {
		return 0
	}
	return timings.LongStep
}

// Suffixed puts a note before a name's extension, and shortens the rest to fit.
func Suffixed(name, note string) string {
	extension := path.Ext(name)
	if extension == name || len(extension) > 32 {
		extension = ""
	}
	stem, suffix := name[:len(name)-len(extension)], " ("+note+")"+extension
	for len(stem)+len(suffix) > wire.MaxNameBytes && stem != "" {
		_, size := utf8.DecodeLastRuneInString(stem)
		stem = stem[:len(stem)-size]
	}
	return stem + suffix
}

// KeptName is a name to try, from 1, for an open database that steps aside.
func KeptName(name string, try int) string {
	if len(name) > wire.MaxNameBytes-32 { // That leaves room for the note and a companion's suffix.
		name = "database"
	}
	if try == 1 {
		return Suffixed(name, "still open")
	}
	return Suffixed(name, fmt.Sprint("still open ", try))
}
