package intent

import (
	"strings"

	"vouch/internal/device/rules/finished"
	"vouch/internal/device/rules/held"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// A save that stays here, or is on its way to another name, only carries the reason to hold it. The rename that lets it out holds it.

// awaitsItsName reports a new file that is probably about to be renamed.
func (j *Judge) awaitsItsName(e tree.File) bool {
	return e.Agreed == nil && (looksTemporary(string(e.Place.Name)) || j.HasUniqueName(e))
}

// MayLetOut reports a rename that could do so: by freeing an ignored file, by making it the next save of a synced one, or by ending a save.
func (j *Judge) MayLetOut(e tree.File, to *wire.Place) bool {
	if !e.Ignored {
		return carries(e, held.WithoutInput) && (looksTemporary(string(e.Place.Name)) || j.HasUniqueName(e)) &&
			!looksTemporary(string(to.Name)) && !j.rules.LeavesSync(e, to)
	}
	return j.replacedAt(e.Folder, to).GetAgreed() != nil ||
		!j.core.Get(e.Folder.Key(to.Directory)).IsPrivate() && !j.rules.Ignores(e, to) && j.rules.Renaming(e, to).Frees()
}

// WhyHold takes each file that such a rename moves, and reports whether it is to be held.
func (j *Judge) WhyHold(e, renamed tree.File, to *wire.Place) (finished.Verdict, bool) {
	switch {
	case e.Draft != nil:
	case e.Saved.GetMadeFromHeld():
		return held.Derived, true
	case carries(e, held.Secret):
		return held.Secret, true
	case carries(e, held.WithoutInput):
		author, replaced := j.birthOf(e).author, j.replacedAt(e.Folder, to)
		isEdit := e.Key == renamed.Key && replaced.Entry != nil && author.Edits(j.TargetOf(replaced))
		author.NoteOutput(nameAt(to))
		return held.WithoutInput, !isEdit && (author == nil || author.Lacks(nameAt(to)))
	}
	return finished.Verdict{}, false
}

func carries(e tree.File, why finished.Verdict) bool {
	return !e.IsDir() && strings.Contains(e.Doubt().GetReason(), why.Reason)
}
