package rebuild

import (
	"path"
	"slices"
	"strings"

	"vouch/internal/device/rules/entry"
	"vouch/internal/wire"
)

// A plain file that equals some revision is merely out of date only where sync could have left it.
// Anywhere else a person has put it, and the revision may expire.

// recalled is what the history has said of that.
type recalled struct {
	deletedHere map[uint64]bool           // The files that this device has deleted for everyone.
	directories map[spot][]uint64         // All that have had each name.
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
		if at := (spot{revision.Place.GetDirectory(), string(revision.Place.GetName())}); !slices.Contains(r.directories[at], revision.File) {
			r.directories[at] = append(r.directories[at], revision.File)
		}
	case revision.Deleted && revision.Purge == nil && revision.Device == r.cfg.Device:
		r.deletedHere[revision.File] = true
	default:
		delete(r.deletedHere, revision.File)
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
		found.judged.safe = found.judged.safe && r.wasThere(found) && !r.deletedHere[found.judged.file]
	}
	return nil
}

func (r *run) wasThere(found *finding) (was bool) {
	content, directory := entry.KeyOf(found.Content), path.Dir(found.path)
	had := func(id uint64) bool { return r.present[presence{content: content, directory: id}] }
	if directory == "." {
		return had(wire.RootDirectory)
	}
	r.core.Locked(func() { was = had(r.localAt(directory).ID) })
	return was || r.present[presence{content: content, path: directory}] || r.leadsTo(had, wire.RootDirectory, directory)
}

func (r recalled) leadsTo(wanted func(uint64) bool, directory uint64, within string) bool {
	if within == "" {
		return wanted(directory)
	}
	first, rest, _ := strings.Cut(within, "/")
	return slices.ContainsFunc(r.directories[spot{directory, first}], func(id uint64) bool { return r.leadsTo(wanted, id, rest) })
}
