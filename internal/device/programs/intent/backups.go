package intent

import (
	"strings"

	"github.com/zeebo/xxh3"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/seen"
	"vouch/internal/device/rules/settle"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// A backup that only holds an earlier revision of its original is nothing new to a program that has read the latest, and makes that the backup.

// outdated is the fact that sync has taken some content from a name.
func outdated(directory tree.Key, name string, content seen.Sum) uint64 {
	return xxh3.HashStringSeed(name, directory.Folder.Id^directory.ID^uint64(content))
}

func (j *Judge) noteOutdated(e tree.File) {
	if e.Place != nil && e.Saved.GetContent().GetSize() > 0 {
		j.seen.Note(outdated(e.Folder.Key(e.Place.Directory), string(e.Place.Name), entry.SumOf(e.Saved.Content)), true)
	}
}

// originalOf returns the file beside a place of which old is an outdated backup, if a program has read that. Otherwise it is none.
func (j *Judge) originalOf(program *seen.Program, old tree.File, place *wire.Place) tree.File {
	directory, content, backup := old.Folder.Key(place.Directory), entry.SumOf(old.Saved.GetContent()), string(place.Name)
	for end := range len(backup) {
		if name := backup[:end]; j.seen.IsNoted(outdated(directory, name, content)) && settle.NamesBackupOf(name, backup) {
			if original := j.core.At(old.Folder, tree.PlaceIn(place.Directory, name)); original.GetSaved() != nil && program.Holds(j.TargetOf(original)) {
				return original
			}
		}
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
