package intent

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"vouch/internal/device/rules/seen"
	"vouch/internal/device/rules/sharing"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// "Ignored" belongs to the content, not to the name that it has now. These follow it, and
// its opposite, to the other names that programs give it: links, working copies and synced files' names.

// maxRecent is how many steps of saves under way are remembered.
const maxRecent = 4096

// privacy says which programs last did what to an entry.
type privacy struct {
	sources                            *sharing.Sources[*seen.Program, tree.Key]
	leftBy, linkedBy, privatelySavedBy *simplelru.LRU[tree.Key, *seen.Program]
	// unread has the synced files whose ignored name a shell has filled, and the inode that was moved from there, until that is read.
	unread map[tree.Key]uint64
	// lookedUpBy has the name by which each process last found a file that is partly shared.
	lookedUpBy *simplelru.LRU[Process, tree.Key]
}

func newPrivacy() privacy {
	byEntry := func() *simplelru.LRU[tree.Key, *seen.Program] { return newLRU[tree.Key, *seen.Program](maxRecent) }
	return privacy{
		leftBy: byEntry(), linkedBy: byEntry(), privatelySavedBy: byEntry(),
		unread: map[tree.Key]uint64{}, lookedUpBy: newLRU[Process, tree.Key](maxRecent),
	}
}

func (j *Judge) noteSource(program *seen.Program, f *tree.Folder, place *wire.Place) {
	if !program.IsMany() && j.sources.Note(program, f.Key(place.Directory), string(place.Name)) {
		program.OpenPrivate(f.Id, place.Directory)
	}
}

// recallSources finds, in what running programs are known to have read, the ignored files that they opened in an earlier run.
func (j *Judge) recallSources() {
	j.sources = sharing.NewSources[*seen.Program, tree.Key](j.seen.Programs)
	for program := range j.seen.Programs {
		if program.IsMany() {
			continue
		}
		files := program.PrivateReadings()
		for _, f := range j.core.Folders() {
			for o := range program.Openings {
				if o.Folder == f.Id && o.Job != 0 {
					j.sources.NoteOfJob(o.Job, f.Key(o.Directory), true)
				} else if o.Folder == f.Id {
					j.sources.NoteUnnamed(program, f.Key(o.Directory), o.IsJobs)
				}
			}
			for _, id := range files {
				if place := j.core.Peek(f.Key(id)).GetPlace(); place != nil {
					j.sources.Note(program, f.Key(place.Directory), string(place.Name))
				}
			}
		}
	}
}

// IsPrivate reports the parent of a save that goes on from an ignored file. No op ever has it.
func IsPrivate(parent []byte) bool { return bytes.Equal(parent, seen.Private[:]) }

// parentFor returns the parent of a save, given the one that the stale check found.
func parentFor(private bool, stale []byte) []byte {
	switch {
	case private:
		return seen.Private[:]
	case IsPrivate(stale): // The file has been shared since.
		return NoRevision
	}
	return stale
}

// ParentAt returns the parent of a save that was placed at an entry.
func (j *Judge) ParentAt(e tree.File, judged Placing) []byte {
	return parentFor(j.savesPrivately(judged.Program, e), judged.StaleParent)
}

// ComesOfPrivate reports whether a new file's program may have made it from an ignored one.
func (j *Judge) ComesOfPrivate(e tree.File, hasNamesake bool) bool {
	born := j.birthOf(e)
	return !born.inPlace && j.sources.Explain(born.author, e.Folder.Key(e.Place.Directory), sharing.Written{Name: string(e.Place.Name), IsUnique: born.unique, HasNamesake: hasNamesake})
}

// knowsPrivate reports whether what a program knows at a target is an ignored file that has not been shared since.
func (j *Judge) knowsPrivate(program *seen.Program, f *tree.Folder, t seen.Target) bool {
	known := program.Known(t)
	e := j.core.Get(f.Key(known.RevisionOf))
	return e.IsPrivate() && e.Exists() || known.Revision == seen.Private && (e.Entry == nil || !e.Exists() && e.Agreed == nil && !e.Alive())
}

// editsPrivately runs before each edit, and reports whether the draft must stay here whatever its file does.
func (j *Judge) editsPrivately(p Process, n Inode) bool {
	w := n.Draft()
	if w.Changes > 0 && (IsPrivate(w.Parent) || p == 0 || slices.Contains(w.writers, p)) || w.Held != "" && IsPrivate(w.Parent) {
		return IsPrivate(w.Parent)
	}
	e, program := j.entryOf(n), j.Program(p)
	if e.Entry != nil && e.Agreed == nil && !e.IsPrivate() {
		j.KeepIfRewritten(program, e)
		j.core.Revisit(e.Key) // It may be a working copy of what this writer has read.
	}
	return j.savesPrivately(program, e)
}

// KeepIfRewritten ignores a new file that has the path of an ignored one which its writer has read or saved, or is named as the working copy of one that it has read.
// One that sounds private counts wherever it was read, since whoever copies a project is not thinking of each thing in it.
func (j *Judge) KeepIfRewritten(program *seen.Program, e tree.File) {
	own := string(e.Place.Name)
	holds := func(name string) bool {
		if name == "" {
			return false
		}
		t := j.rivalOf(e, tree.PlaceIn(e.Place.Directory, name))
		known := program.Known(t)
		hasSaved := name == own && known.Source == seen.BySaving && known.Revision == seen.Private &&
			j.core.Get(e.Folder.Key(known.RevisionOf)).Exists() // One that is gone may have been shared first.
		return (known.Source == seen.ByReading || hasSaved) && j.knowsPrivate(program, e.Folder, t)
	}
	if j.sources.HasOpened(program, own) && j.rules.SoundsPrivate(e) || holds(own) || holds(cmp.Or(sharing.Original(own), sharing.Stem(own))) {
		j.core.SetIgnored(e.Key, true)
	}
}

// savesPrivately reports whether a program writes to a synced file in the belief that it is an ignored one, which had its name.
func (j *Judge) savesPrivately(program *seen.Program, e tree.File) bool {
	if program == nil || e.GetAgreed() == nil {
		return false
	}
	t := j.TargetOf(e)
	private := j.knowsPrivate(program, e.Folder, t) ||
		program.Known(t).File == 0 && j.rules.WasPrivateName(e.Folder, e.Whereabouts()) && program.Stale(t, seen.Replace) // Its reads could not be followed.
	if private {
		j.privatelySavedBy.Add(e.Key, program)
	}
	return private
}

// Divert has the program of such a save go on from the entry that divert gives it.
func (j *Judge) Divert(e tree.File, divert func() tree.File) {
	path, twin := j.TargetOf(e).Path, divert()
	if program, ok := j.privatelySavedBy.Peek(e.Key); ok {
		own := j.TargetOf(twin)
		own.Path = path
		program.Read(own)
	}
}

// IsReplacedByPrivate reports whether a file that a program puts at a leaver's place is a new and ignored one.
// It is the leaver's next revision only if one program made both steps, or if it may be made from the leaver: that was only
// moved, and has been read since, or a shell is opening the output of a command that has yet to read anything.
func (j *Judge) IsReplacedByPrivate(p Process, leaver tree.File) bool {
	first, noted := j.leftBy.Peek(leaver.Key)
	if j.leftBy.Remove(leaver.Key); !noted || leaver.Kind != wire.Kind_FILE || !j.rules.KeepsNewFiles(leaver, leaver.Agreed.Place) {
		return false
	}
	switch program := j.Program(p); {
	case first == program, first.IsVersionControl() && program.IsVersionControl():
	case leaver.Place != nil && program.IsShell():
		j.unread[leaver.Key] = leaver.Ino()
	default:
		return true
	}
	return false
}

// EndUnread reports whether that command has still not read the file which it replaces, and so has made a new one.
func (j *Judge) EndUnread(k tree.Key) bool {
	_, unread := j.unread[k]
	delete(j.unread, k)
	return unread
}
