package folder

import (
	"bytes"

	"vouch/internal/meta/folder/undo"
	"vouch/internal/meta/formats"
	"vouch/internal/meta/kv"
	"vouch/internal/wire"
)

// A rewind's ops were listed and agreed to. So each holds only while all that the list
// showed is still so: the file's revision, the path that it has, and the path that it is to have.

// surroundings sums up the paths of the directories that an op takes a file from and to. Shards replay it.
func surroundings(find func(file uint64) *wire.Revision, op *wire.Op) uint64 {
	directories := [2]uint64{op.Place.Directory}
	if now := find(op.File); now != nil && !now.Deleted {
		directories[1] = now.Place.Directory
	}
	return sumOfPaths(find, directories)
}

// sumOfPaths leaves out a directory that is zero.
func sumOfPaths(find func(file uint64) *wire.Revision, directories [2]uint64) uint64 {
	var names []byte
	for _, directory := range directories {
		if directory == 0 {
			continue
		}
		for depth := 0; directory != wire.RootDirectory && depth <= wire.MaxDepth; depth++ {
			r := find(directory)
			if r == nil || r.Deleted {
				names = append(names, '/')
				break
			}
			names, directory = append(append(names, r.Place.Name...), '/'), r.Place.Directory
		}
		names = append(names, 0)
	}
	sum := wire.Sum(names)
	return kv.LastNumber(sum[:]) | 1
}

func (w *writer) planned(op *wire.Op) bool {
	return w.format >= formats.PlannedRewinds && op.Surroundings != 0
}

// overtaken answers a planned op that no longer holds, or returns nil.
func (w *writer) overtaken(op *wire.Op, s subject) *wire.Memo {
	switch {
	case !w.planned(op):
		return nil
	case s.head == nil || op.Verb == wire.Op_CREATE && s.alive() || op.Verb != wire.Op_CREATE && !bytes.Equal(s.head.Id, op.Parent):
		if w.alreadySo(op, s) {
			return w.unchanged(s, wire.Outcome_MERGED, wire.AlreadySo)
		}
		return w.unchanged(s, wire.Outcome_DROPPED, "")
	case surroundings(w.head, op) != op.Surroundings:
		return w.unchanged(s, wire.Outcome_DROPPED, "A directory above it is not where the list had it")
	}
	return nil
}

func (w *writer) alreadySo(op *wire.Op, s subject) bool {
	if op.Verb == wire.Op_DELETE || !s.alive() {
		return op.Verb == wire.Op_DELETE && !s.alive()
	}
	attributes := op.Attributes
	if op.Verb == wire.Op_WRITE && w.format >= formats.RewindTimes {
		attributes = withMtime(attributes, s.head.Attributes.GetMtimeNs())
	}
	return s.head.Place.EqualVT(op.Place) && (op.Verb != wire.Op_WRITE || holds(s.head, op)) &&
		(isDirectory(s.head) && op.Verb == wire.Op_CREATE || op.Verb == wire.Op_MOVE || undo.SameAttributes(s.head, &wire.Revision{Attributes: attributes}))
}
