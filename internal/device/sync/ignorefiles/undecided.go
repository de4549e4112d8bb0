package ignorefiles

import (
	"cmp"
	"slices"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/ignore"
	"vouch/internal/device/tree"
)

// A new file waits until the rules that may reach it have been read.

// isUnread reports whether a directory may have rules that this device has yet to read.
// A file that cannot be parsed counts only if there are no earlier rules to go by.
func (b *Book) isUnread(r *rulesFile) bool {
	f, none := r.directory.Folder, r.rules.Current.Text() == "" && len(r.rules.Former) == 0
	return !b.isForgotten(r) && (!b.hasRead(r) || none && (r.problem != nil || f.Cursor == nil) || b.core.AwaitsRevision(f, r.place))
}

func (b *Book) isOnItsWay(r *rulesFile) bool { return b.isUnread(r) && r.problem == nil }

// AreOnTheirWay reports whether some of a folder's rules will be read with no help from a person.
func (b *Book) AreOnTheirWay(f *tree.Folder) bool { return slices.ContainsFunc(b.all(f), b.isOnItsWay) }

// AreAwaited reports whether a folder's queue can wait for some of them, and has those read.
func (b *Book) AreAwaited(f *tree.Folder) bool {
	return slices.ContainsFunc(b.all(f), func(r *rulesFile) bool { return r.problem == nil && b.pursue(r) && b.core.AwaitedOp(f, r.place) == 0 })
}

// pursue is isUnread, and begins to read what can be.
func (b *Book) pursue(r *rulesFile) bool {
	unread := b.isUnread(r)
	if unread && !b.hasRead(r) && !r.loading.IsHeld() && !b.saved(r).IsComing() {
		b.core.Spawn(func() { b.load(r) })
	}
	return unread
}

// unreadAbove returns rules that a new entry must wait for, or nil. They do not wait for themselves.
func (b *Book) unreadAbove(e tree.File) *rulesFile {
	for r, path := range b.above(e.Folder, e.Place) {
		if path != ignore.FileName && b.isUnread(r) {
			return r
		}
	}
	return nil
}

// AreBeingWritten reports whether an ignore file that reaches an entry has a draft which is not held.
func (b *Book) AreBeingWritten(e tree.File) bool {
	for r := range b.above(e.Folder, e.Place) {
		if draft := b.core.At(e.Folder, r.place).GetDraft(); draft != nil && draft.Held == "" {
			return true
		}
	}
	return false
}

// Undecided counts the new files that wait for rules.
func (b *Book) Undecided() int { return len(b.undecided) }

// Retry has those judged again whose rules are there.
func (b *Book) Retry() {
	var keys []tree.Key
	unread := map[*rulesFile]bool{nil: false}
	for k, r := range b.undecided {
		if _, asked := unread[r]; !asked {
			unread[r] = b.pursue(r)
		}
		if !unread[r] {
			keys = append(keys, k)
		} else if b.core.Get(k).Entry != nil && b.core.IsHeldUp(k.Folder, b.core.AwaitedOp(k.Folder, r.place)) {
			b.core.GiveUpTurn(k) // Its rules come only after an op that it holds up.
		}
	}
	if len(keys) > 0 {
		b.core.Review(func() { tree.InChunks(b.core, keys, b.core.Revisit) })
	}
}

// IsAwaited reports whether some save will be sent, or ignored, with no help from a person.
func (b *Book) IsAwaited() bool {
	for k, r := range b.undecided {
		if k.Folder.Writer && cmp.Or(r, b.folders[k.Folder].top).problem == nil {
			return true
		}
	}
	return false
}

// Delays reports whether a new file stays only until an ignore file has been read.
func (b *Book) Delays(k tree.Key) bool {
	r := b.undecided[k]
	return r != nil && b.isOnItsWay(r) && !k.Folder.Rebuilding
}

// reviewTurns keeps an ignore file that needs mending from holding up its folder.
func (b *Book) reviewTurns(r *rulesFile) {
	if r.problem == nil {
		return
	}
	for k, awaited := range b.undecided {
		if awaited == r && b.core.Get(k).Entry != nil {
			b.core.GiveUpTurn(k)
		}
	}
}

// IsUndecided reports a new file that waits for rules.
func (b *Book) IsUndecided(k tree.Key) bool {
	_, waits := b.undecided[k]
	return waits
}

// EndWait runs before sync moves an entry aside and saves it. No rule will match its new name, so one that waits for the rules stays.
func (b *Book) EndWait(e tree.File) (wasWaiting bool) {
	if wasWaiting = b.IsUndecided(e.Key); wasWaiting {
		e.Sharing = entry.Sharing_BY_RULES
	}
	return wasWaiting
}

// IsAboutToJudge is true of one whose rules need no mending. They go by its name, so it must keep that.
func (b *Book) IsAboutToJudge(k tree.Key) bool {
	r, waits := b.undecided[k]
	return waits && (r == nil || r.problem == nil)
}

// Stopped lists those that wait for a person: for leave to write, or for their folder's own rules to be mended.
func (b *Book) Stopped() (stopped []tree.Key) {
	for k := range b.undecided {
		if !k.Folder.Writer || b.folders[k.Folder].top.problem != nil {
			stopped = append(stopped, k)
		}
	}
	return stopped
}
