package held

import "vouch/internal/device/rules/entry"

// Resume overrules what NoteEdit has made of a held draft, unless it is a database's. isCut has the save marked as resumed.
func (r *Record) Resume(isWhole, isCut bool) {
	if r.Held != "" && r.Recovery == entry.Recovery_UNRECOVERABLE && (!r.resumed || r.Appended) {
		r.resumed, r.Appended = isWhole, isWhole && isCut
	}
}
