package intent

import (
	"strings"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/seen"
	"vouch/internal/device/rules/settle"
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

// originalOf returns the file beside a place of which old is an outdated backup, if a program has read that. Otherwise it is none.
func (j *Judge) originalOf(program *seen.Program, old tree.File, place *wire.Place) tree.File {
	name, ok := j.outdated.Peek(outdated{old.Folder.Key(place.Directory), entry.SumOf(old.Saved.GetContent())})
	if !ok || !settle.NamesBackupOf(name, string(place.Name)) {
		return tree.File{}
	}
	if original := j.core.At(old.Folder, tree.PlaceIn(place.Directory, name)); original.GetSaved() != nil && program.Holds(j.TargetOf(original)) {
		return original
	}
	return tree.File{}
}

// replaceBackup runs before a program puts source at a place, in the stead of what old holds.
func (j *Judge) replaceBackup(program *seen.Program, source, old tree.File, place *wire.Place) {
	if j.originalOf(program, old, place).Key == source.Key {
		program.Outdate(j.TargetOf(old))
	}
}

// clearBackup runs before a stale program deletes a file. That makes way for a backup if the original's next save is ready beside it.
func (j *Judge) clearBackup(program *seen.Program, old tree.File) {
	original := j.originalOf(program, old, old.Place)
	if original.Entry == nil {
		return
	}
	for id := range j.core.Children(old.Folder.Key(old.Place.Directory)) {
		next := j.core.Get(old.Folder.Key(id))
		if name := string(next.Place.Name); strings.HasPrefix(name, string(original.Place.Name)) && settle.IsTemporary(name) && j.birthOf(next).author == program {
			program.Outdate(j.TargetOf(old))
			return
		}
	}
}
