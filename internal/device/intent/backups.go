package intent

import (
	"bytes"

	"vouch/internal/device/entry"
	"vouch/internal/device/seen"
	"vouch/internal/device/tree"
)

// A backup that only holds an earlier revision of its original is nothing new to a program that has read the latest.

// maxOutdated revisions are remembered. A forgotten one costs a mark or a conflict copy.
const maxOutdated = 16384

// outdated is content that sync has taken from some name in a directory.
type outdated struct {
	directory tree.Key
	content   seen.Sum
}

func (j *Judge) noteOutdated(e tree.File) {
	if e.Place != nil && e.Saved.GetContent().GetSize() > 0 {
		j.outdated.Add(outdated{e.Folder.Key(e.Place.Directory), entry.SumOf(e.Saved.Content)}, string(e.Place.Name))
	}
}

// meetBackup runs before a program destroys what a file holds.
func (j *Judge) meetBackup(program *seen.Program, e tree.File) {
	place := e.Whereabouts()
	if place == nil || entry.VersionOf(e.Saved).Theirs == 0 {
		return
	}
	name, ok := j.outdated.Peek(outdated{e.Folder.Key(place.Directory), entry.SumOf(e.Saved.Content)})
	if !ok || len(place.Name) <= len(name) || !bytes.HasPrefix(place.Name, []byte(name)) {
		return
	}
	if original := j.core.At(e.Folder, tree.PlaceIn(place.Directory, name)); original.GetSaved() != nil && program.Holds(j.TargetOf(original)) {
		program.Outdate(j.TargetOf(e))
	}
}
