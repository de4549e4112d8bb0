package rebuild

import (
	"math"
	"path"
	"slices"
	"strings"

	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// A plain file that equals some revision is merely out of date only where sync could have left it.
// Anywhere else a person has put it, and the revision may expire.

// recalled is what the history has said of that.
type recalled struct {
	deletedHere map[uint64]bool   // The files that this device has deleted for everyone.
	directories map[spot][]uint64 // All that have had each name.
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

// doubtOwnCopies finds the strangers that this device took out of sync, or that lie in a directory which the servers never had.
func (r *run) doubtOwnCopies() (err error) {
	shared := map[string]bool{".": true}
	for _, found := range r.strangers {
		m, directory := found.judged, path.Dir(found.path)
		if _, asked := shared[directory]; m.safe && !asked {
			if shared[directory], err = r.wasShared(directory); err != nil {
				return err
			}
		}
		m.safe = m.safe && shared[directory] && !r.deletedHere[m.file]
	}
	return nil
}

// wasShared reports whether the servers have had a directory at a path. Only the whole history tells of one that has moved.
func (r *run) wasShared(within string) (was bool, err error) {
	if r.core.Locked(func() { was = r.localAt(within).GetAgreed() != nil }); was {
		return true, nil
	}
	r.NoteProgress()
	_, err = r.cfg.Remote.History(r.core.Context(), &wire.HistoryRequest{Folder: r.folder.Id, Path: []byte(within), AfterSeq: math.MaxInt64})
	if rpc.CodeOf(err) != rpc.NotFound {
		return err == nil, err
	} else if err = nil; !r.recalledAll {
		err = r.read(&wire.HistoryRequest{Folder: r.folder.Id})
	}
	return r.leadsTo(wire.RootDirectory, within), err
}

func (r recalled) leadsTo(directory uint64, within string) bool {
	first, rest, _ := strings.Cut(within, "/")
	return within == "" || slices.ContainsFunc(r.directories[spot{directory, first}], func(id uint64) bool { return r.leadsTo(id, rest) })
}
