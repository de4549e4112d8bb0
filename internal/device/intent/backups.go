package intent

import (
	"vouch/internal/device/entry"
	"vouch/internal/device/seen"
	"vouch/internal/device/settle"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// A backup that only holds an earlier revision of its original is nothing new to a program that has read the latest, and makes that the backup.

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

// meetBackup runs before a program puts a file at a place, in the stead of what old holds.
func (j *Judge) meetBackup(program *seen.Program, original, old tree.File, place *wire.Place) {
	name, ok := j.outdated.Peek(outdated{old.Folder.Key(place.Directory), entry.SumOf(old.Saved.Content)})
	if ok && original.Place.EqualVT(tree.PlaceIn(place.Directory, name)) && settle.IsBackup(original.Place, place) && program.Holds(j.TargetOf(original)) {
		program.Outdate(j.TargetOf(old))
	}
}
