package listing

import (
	"errors"
	"maps"
	"slices"

	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

var errUnlisted = errors.New("a directory that is being moved could not be listed")

// movingDirectories returns those whose moves the log has yet to bring.
func (l *Lister) movingDirectories(f *tree.Folder) map[uint64]bool {
	moving := map[uint64]bool{}
	for o := range l.Core.Queue(f, 0) {
		if o.Op.Verb == wire.Op_MOVE && o.Op.Kind == wire.Kind_DIRECTORY {
			moving[o.Op.File] = true
		}
	}
	return moving
}

// listCarried lists the directories in which an update deletes what such a move carries. The move brings those files back,
// but only if they are known, and a tree must not come back in part. It may unlock the core.
func (l *Lister) listCarried(f *tree.Folder, update []*wire.Revision) error {
	if !l.IsSparse(f) || f.Cursor == nil {
		return nil
	}
	emptied := map[uint64]bool{}
	for _, r := range update {
		if r.Deleted && r.Seq > f.Cursor.Seq && !l.isKnown(f.Key(r.File)) {
			emptied[r.Place.Directory] = true
		}
	}
	if len(emptied) == 0 {
		return nil
	}
	moving := l.movingDirectories(f)
	if len(moving) == 0 {
		return nil
	}
	ways, err := l.waysTo(f, slices.Collect(maps.Keys(emptied)))
	for directory, way := range ways {
		if err == nil && slices.ContainsFunc(way, func(step *wire.Revision) bool { return moving[step.File] }) {
			if l.follow(f, way); !l.isKnown(f.Key(directory)) || !l.AwaitList(f.Key(directory)) {
				err = errUnlisted
			}
		}
	}
	return err
}

// Reveal learns some directories by their ids, as far as that can be done now. It may unlock the core.
func (l *Lister) Reveal(f *tree.Folder, directories []uint64) {
	if !l.IsSparse(f) || f.Cursor == nil || !l.Core.Connected() {
		return
	}
	slices.Sort(directories)
	ways, _ := l.waysTo(f, slices.DeleteFunc(slices.Compact(directories), func(id uint64) bool { return l.isKnown(f.Key(id)) }))
	for _, way := range ways {
		l.follow(f, way)
	}
}

// waysTo is readWays as of the device's position. It unlocks the core.
func (l *Lister) waysTo(f *tree.Folder, directories []uint64) (_ map[uint64][]*wire.Revision, err error) {
	ways, at := map[uint64][]*wire.Revision{}, f.Cursor
	l.Core.Unlocked(func() { err = l.readWays(f, at, directories, ways) })
	return ways, err
}

// follow asks for a way's directories by name, since the log may have moved on. It may unlock the core.
func (l *Lister) follow(f *tree.Folder, way []*wire.Revision) {
	for _, step := range slices.Backward(way) {
		if step.Kind == wire.Kind_DIRECTORY && !l.isKnown(f.Key(step.File)) {
			l.AwaitName(f, step.Place)
		}
	}
}
