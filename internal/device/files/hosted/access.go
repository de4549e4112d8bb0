package hosted

import (
	"context"
	"slices"
	"sync"
	"time"

	"vouch/internal/device/vfs"
)

// A device keeps the files of a folder that it has lost. On a share host they are not its person's, so they are hidden.

// accessPause is the time between two looks at a connected login's folders.
const accessPause = time.Second

type access struct {
	reviewing sync.Mutex
	granted   []string
	lasts     context.Context // Until one of those is lost.
	lose      context.CancelFunc
}

// reviewAccess returns the machine's folders, and what ends when it loses one.
func (f *FileSystem) reviewAccess() ([]string, context.Context) {
	f.reviewing.Lock()
	defer f.reviewing.Unlock()
	now := respell(f.cfg.Folders())
	for _, name := range f.granted {
		if !slices.Contains(now, name) {
			f.cfg.Kernel.InvalidateName(vfs.Root, name)
			f.lose()
		}
	}
	if !slices.Equal(now, f.granted) {
		f.cfg.Kernel.InvalidateNode(vfs.Root)
	}
	if f.granted = now; f.lasts == nil || f.lasts.Err() != nil {
		f.lasts, f.lose = context.WithCancel(context.Background())
	}
	return now, f.lasts
}

// hiddenIn returns a test of a directory's names, which needs no lock.
func (f *FileSystem) hiddenIn(directory vfs.Node) func(name string) bool {
	var granted []string
	if directory == vfs.Root {
		granted, _ = f.reviewAccess()
	}
	return func(name string) bool { return directory == vfs.Root && !slices.Contains(granted, name) }
}
