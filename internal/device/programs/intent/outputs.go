package intent

import (
	"bytes"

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

// RedoneHalf returns a held output at whose name another device has made a later revision, and why it is to go to quarantine. Otherwise it returns nil.
func (j *Judge) RedoneHalf(e tree.File) (_ Inode, reason string) {
	if e.Remote == nil || e.Remote.Device == j.cfg.Device || bytes.Equal(e.Remote.Id, e.Agreed.GetParent()) {
		return nil, ""
	}
	half := e
	if e.Agreed == nil { // It has yet to show, and a new file may have its name.
		if !j.hasDrafts() {
			return nil, ""
		}
		if half = j.core.At(e.Folder, e.Remote.Place); half.Entry == nil || half.Agreed != nil || !e.Alive() {
			return nil, ""
		}
	}
	if half.Draft.GetHeld() == "" || j.core.IsQueued(half.Key) || !j.IsOutput(half.Folder, half.Place, false) {
		return nil, ""
	}
	n := j.core.InodeOf(half.Key)
	if n == nil || n.Draft() == nil || n.Draft().Ending || countNames(n) != 1 || anyOf(n.Handles(), (*Handle).Writable) {
		return nil, ""
	}
	return n, n.Draft().Held + ", and " + e.Remote.Device + " has replaced that output since"
}

func (j *Judge) hasDrafts() bool {
	for range j.core.Drafts() {
		return true
	}
	return false
}
