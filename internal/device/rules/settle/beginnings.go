package settle

import "vouch/internal/device/rules/entry"

// IsBeginning reports whether an entry's last save is none for the next name that its inode gets.
// A writer that was killed may still have a temporary file open as its script renames that.
func IsBeginning(e *entry.Entry) bool {
	return e.Draft != nil && (e.Draft.Held != "" || e.Draft.OfNewFile || e.Agreed == nil || IsTemporary(string(e.Agreed.Place.Name)))
}

// NoteBeginning runs before an entry's inode is moved to another name.
func NoteBeginning(e *entry.Entry) {
	if IsBeginning(e) {
		e.MakeBeginning()
	}
}
