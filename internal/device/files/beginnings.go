package files

import (
	"bytes"

	"vouch/internal/device/rules/settle"
	"vouch/internal/device/rules/sharing"
	"vouch/internal/wire"
)

// A script may build a file in several steps and then rename it. If the last step is unfinished,
// what the earlier ones saved is only its beginning, which the new name has never shown.

// mayPutDraftInPlace reports what may be the last step of an unfinished save whose temporary file has been sent. As a move, it would show the beginning.
// A file that was moved to its temporary name was whole before. A new file that has only taken over a name has no save at all.
func (c *Core) mayPutDraftInPlace(e *file, to *wire.Place) bool {
	if e.Agreed == nil || e.Draft == nil || settle.IsTemporary(string(to.Name)) || !settle.IsTemporary(string(e.Agreed.Place.Name)) {
		return e.Agreed != nil && e.Draft.GetOfNewFile()
	}
	work := c.workOn(e.key)
	return e.Draft.OfNewFile || work.MovedSeq <= work.WroteSeq
}

// putsDraftInPlace is sure of it. What was sent is deleted for everyone, so it must have been written here, under a name that plainly led to this one.
func (c *Core) putsDraftInPlace(e *file, to *wire.Place) bool {
	if !c.mayPutDraftInPlace(e, to) {
		return false
	}
	sent := e.Agreed.Place.Name
	return e.Draft.OfNewFile || !e.Saved.GetForeign() && (sharing.IsWorkingName(string(sent), false) || bytes.Contains(sent, to.Name))
}

// dropBeginning goes back to what a name had before, once the draft that came with a beginning has been given up.
func (c *Core) dropBeginning(e *file) {
	if !e.Saved.GetBeginning() || e.Draft != nil || e.Place == nil {
		return
	}
	if e.Agreed == nil && c.staysHere(e) {
		e.Saved.Beginning = false // It has no other past.
		c.save(e)
		return
	}
	c.retireNode(e)
	if e.DropBeginnings(); e.Saved.Beginning || e.Agreed == nil {
		c.withdraw(e)
		return
	}
	c.invalidate(e, e.Place)
	c.save(e)
}
