package rebuild

import (
	"path"
	"slices"
	"strings"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/upkeep/unsentlog"
	"vouch/internal/wire"
)

// A plain file that equals some revision is merely out of date only where sync, or a move that was made here, could have left it.
// Anywhere else a person has put it, and the revision may expire.

// recalled is what the history has said of that.
type recalled struct {
	deletedHere map[uint64]uint64         // The files that this device has deleted for everyone, each with its directory.
	directories map[spot][]uint64         // All that have had each name.
	movedHere   map[[2]uint64]bool        // Files, each with a directory to which this device's unsent move took it.
	present     map[presence]bool         // Of the strangers' contents,
	strange     map[entry.ContentKey]bool // which are these.
	recalledAll bool
}

type spot struct {
	directory uint64
	name      string
}

func (r *run) noteRecalled(revision *wire.Revision) {
	switch {
	case revision.Kind == wire.Kind_DIRECTORY:
		r.noteDirectory(revision.File, spot{revision.Place.GetDirectory(), string(revision.Place.GetName())})
	case revision.Deleted && revision.Purge == nil && revision.Device == r.cfg.Device:
		r.deletedHere[revision.File] = revision.Place.GetDirectory()
	default:
		delete(r.deletedHere, revision.File)
	}
}

func (r *run) noteDirectory(id uint64, at spot) {
	if at.name = conflictNote.ReplaceAllString(at.name, ""); !slices.Contains(r.directories[at], id) {
		r.directories[at] = append(r.directories[at], id)
	}
}

// noteListed takes the changes that had yet to leave. No ignored file or directory is among them.
func (r *run) noteListed(ops []unsentlog.Op) {
	for _, o := range ops {
		if o.Kind == wire.Kind_DIRECTORY {
			r.noteDirectory(o.Of, spot{o.In, path.Base(string(o.Path))})
		} else if o.Verb == wire.Op_MOVE {
			r.movedHere[[2]uint64{o.Of, o.In}] = true
		}
	}
}

// presence is some content in a directory, which is known by its id or else by its path.
type presence struct {
	content   entry.ContentKey
	directory uint64
	path      string
}

// doubtOwnCopies finds the strangers that this device took out of sync, or that lie in a directory which never had them.
// Only the whole history tells of a directory that has moved.
func (r *run) doubtOwnCopies() error {
	for _, found := range r.strangers {
		if found.judged.safe && !r.recalledAll && !r.wasThere(found) {
			if err := r.read(&wire.HistoryRequest{Folder: r.folder.Id}); err != nil {
				return err
			}
			break
		}
	}
	for _, found := range r.strangers {
		found.judged.safe = found.judged.safe && r.wasThere(found) && !r.mayBeKept(found)
	}
	return nil
}

// mayBeKept reports a file that this device deleted for everyone, unless its plain name had only yet to go:
// it is in the living directory from which it was deleted, and no save has brought it back.
func (r *run) mayBeKept(found *finding) bool {
	from, isDeleted := r.deletedHere[found.judged.file]
	if !isDeleted {
		return false
	}
	isInPlace := from == wire.RootDirectory
	if directory := path.Dir(found.path); directory != "." {
		r.core.Locked(func() {
			e := r.localAt(directory)
			isInPlace = e.Exists() && e.Alive() && e.ID == from
		})
	}
	return !isInPlace || slices.ContainsFunc(r.lostSaves, func(w unsentlog.Op) bool { return contentOf(w) == entry.KeyOf(found.Content) })
}

func (r *run) wasThere(found *finding) (was bool) {
	content, directory := entry.KeyOf(found.Content), path.Dir(found.path)
	var latest uint64 // A move that was made here may have reached the servers after a colleague's edit.
	r.core.Locked(func() { latest = r.core.Get(r.folder.Key(found.judged.file)).GetRemote().GetPlace().GetDirectory() })
	had := func(id uint64) bool {
		return r.present[presence{content: content, directory: id}] || r.movedHere[[2]uint64{found.judged.file, id}] || id != 0 && id == latest
	}
	if directory == "." {
		return had(wire.RootDirectory)
	}
	r.core.Locked(func() { was = had(r.localAt(directory).ID) })
	return was || r.present[presence{content: content, path: directory}] || r.leadsTo(had, wire.RootDirectory, conflictNote.ReplaceAllString(directory, ""))
}

func (r recalled) leadsTo(wanted func(uint64) bool, directory uint64, within string) bool {
	if within == "" {
		return wanted(directory)
	}
	first, rest, _ := strings.Cut(within, "/")
	return slices.ContainsFunc(r.directories[spot{directory, first}], func(id uint64) bool { return r.leadsTo(wanted, id, rest) })
}
