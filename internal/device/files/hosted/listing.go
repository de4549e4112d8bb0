package hosted

import (
	"strings"

	"vouch/internal/device/vfs"
)

// forkPrefix begins the name under which Samba keeps a file's resource fork.
const forkPrefix = "._"

// ReadDir leaves out resource forks. Each goes with its file, so a client that deletes or moves all that it has listed would miss them.
func (f *FileSystem) ReadDir(directory vfs.Node, after uint64, lookup bool, add func(vfs.DirEntry) bool) error {
	return readPausing(f.readShown, directory, after, lookup, add,
		func(e vfs.DirEntry) bool { return strings.HasPrefix(e.Name, forkPrefix) },
		func(name string) bool { return !f.mayHaveFork(place{directory, name[len(forkPrefix):]}) })
}

// readPausing has judge look at the entries that need it, just before they are added. The core is locked while it lists, so the listing pauses for each.
func readPausing(
	read func(vfs.Node, uint64, bool, func(vfs.DirEntry) bool) error, directory vfs.Node, after uint64, lookup bool, add func(vfs.DirEntry) bool,
	needs func(vfs.DirEntry) bool, judge func(name string) (isListed bool),
) error {
	for judged := ""; ; {
		var paused *vfs.DirEntry
		err := read(directory, after, lookup, func(e vfs.DirEntry) bool {
			if needs(e) && e.Name != judged {
				paused = new(e)
				return false
			}
			after = e.Cookie
			return add(e)
		})
		if err != nil || paused == nil {
			return err
		}
		if judged = paused.Name; !judge(judged) {
			after = paused.Cookie
		}
	}
}

func (f *FileSystem) mayHaveFork(at place) bool {
	attr, err := f.Lookup(at.directory, f.stored(at))
	if err != nil {
		return false
	}
	f.Forget(attr.Node, 1)
	return attr.Mode.IsRegular() && !strings.HasPrefix(at.name, forkPrefix)
}

// readShown shows the steps as taken.
func (f *FileSystem) readShown(directory vfs.Node, after uint64, lookup bool, add func(vfs.DirEntry) bool) error {
	var hidden []vfs.Node
	isHidden := f.hiddenIn(directory)
	err := f.Core.ReadDir(directory, after, lookup, func(e vfs.DirEntry) bool {
		if e.Name = f.shown(place{directory, e.Name}); e.Name != "" && !isHidden(e.Name) {
			return add(e)
		} else if lookup {
			hidden = append(hidden, e.Attr.Node)
		}
		return true
	})
	for _, node := range hidden {
		f.Forget(node, 1)
	}
	return err
}
