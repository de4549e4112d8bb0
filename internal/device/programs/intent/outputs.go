package intent

import (
	"vouch/internal/device/rules/seen"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// An output is made afresh, and never from the one that it replaces. So whoever begins one has as good as read what the device had by then.

// IsOutput goes by the folder's rules.
func (j *Judge) IsOutput(f *tree.Folder, place *wire.Place, isDir bool) bool {
	return j.outputs.Match(f, place, isDir)
}

// redoes runs before a program that began at some tick replaces all of a file, and reports whether it is so excused.
func (j *Judge) redoes(program *seen.Program, e tree.File, began int64) bool {
	if e.Kind != wire.Kind_FILE || e.Saved == nil {
		return false
	}
	t := j.TargetOf(e)
	if t.Theirs == 0 || t.Arrived > began || !j.IsOutput(e.Folder, e.Whereabouts(), false) {
		return false
	}
	program.Outdate(t)
	return true
}
