package files

import (
	"maps"
	"slices"

	"vouch/internal/device/files/watch"
	"vouch/internal/device/tree"
)

// Watch adds every later change to a queue, until stop.
func (c *Core) Watch(queue *watch.Queue) (stop func()) {
	c.locked(func() { c.watchers.Add(queue) })
	return func() { c.locked(func() { c.watchers.Remove(queue) }) }
}

// forWatch is the core as a watch.Core.
type forWatch struct{ view }

func (v forWatch) Contents(directory tree.Key) (contents []tree.File) {
	for _, child := range v.c.children(ownKey(directory)) {
		contents = append(contents, child.view())
	}
	for _, id := range slices.Sorted(maps.Values(ownFolder(directory.Folder).vacated[directory.ID])) {
		if leaver := v.Get(directory.Folder.Key(id)); leaver.Place.GetDirectory() != directory.ID {
			contents = append(contents, leaver)
		}
	}
	return contents
}

// AwaitCalls sends a notice, since that waits for the calls, and lines wait for notices.
func (v forWatch) AwaitCalls(directory tree.Key) {
	if n := v.c.byEntry[ownKey(directory)]; n != nil {
		v.c.cfg.Kernel.InvalidateName(n.id, ".")
	}
}
