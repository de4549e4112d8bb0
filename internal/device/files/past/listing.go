package past

import (
	"slices"
	"sort"
	"sync"
	"syscall"

	"vouch/internal/device/vfs"
	"vouch/internal/wire"
)

// Between two purges a directory's names are fixed, so a cookie is a count of them, beside the count of purges.
// Where the servers end a page is not fixed, so each end that has been met is noted.

const (
	firstCookie = 3
	countBits   = 40
	purgesMask  = 1<<20 - 1
)

type listing struct {
	mu     sync.Mutex
	purges uint64
	starts []start
	labels []*wire.Label // In a .vouchpast: as its last listing began.
}

// start is where a page begins: after so many of the directory's names, which are all up to one.
type start struct {
	count uint64
	after string
}

// from returns the last start that is not past a count.
func (l *listing) from(purges, count uint64) (s start) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if i := sort.Search(len(l.starts), func(i int) bool { return l.starts[i].count > count }); i > 0 && l.purges == purges {
		s = l.starts[i-1]
	}
	return s
}

func (l *listing) note(purges uint64, s start) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.purges != purges {
		l.purges, l.starts = purges, nil
	}
	if len(l.starts) == 0 || l.starts[len(l.starts)-1].after < s.after {
		l.starts = append(l.starts, s)
	}
}

// ReadDir implements vfs.Names.
func (f *FileSystem) ReadDir(number vfs.Node, after uint64, lookup bool, add func(vfs.DirEntry) bool) error {
	if !number.IsPast() {
		return f.Core.ReadDir(number, after, lookup, add)
	}
	directory, purges, err := f.current(number)
	if err != nil {
		return err
	}
	base, done := purges&purgesMask<<countBits+firstCookie, uint64(0)
	if after >= firstCookie {
		if done = after - base + 1; after>>countBits != base>>countBits {
			return syscall.ESTALE // It would miss a name.
		}
	}
	offer := func(name string, m *moment, r *wire.Revision) bool {
		attr := f.found(place{number, name}, directory.folder, m, r, purges)
		added := add(vfs.DirEntry{Name: name, Cookie: base + done, Attr: attr})
		if done++; !added || !lookup {
			f.Forget(attr.Node, 1)
		}
		return added
	}
	if directory.moment == nil {
		return f.readLabels(directory, done, offer)
	}
	for at := directory.listing.from(purges, done); ; {
		page, err := f.ask(directory.page(purges, at.after))
		if err != nil {
			return err
		}
		count := uint64(len(page.Revisions))
		for _, r := range page.Revisions[min(done-at.count, count):] {
			if !offer(string(r.Place.Name), directory.moment, r) {
				return nil
			}
		}
		if len(page.Next) == 0 {
			return nil
		}
		at = start{at.count + count, string(page.Next)}
		directory.listing.note(purges, at)
	}
}

func (f *FileSystem) readLabels(top *node, done uint64, offer func(string, *moment, *wire.Revision) bool) error {
	var fresh *wire.Labels
	if done == 0 {
		var err error
		if fresh, err = f.cfg.Servers.Labels(waiting(f.ctx), &wire.LabelsRequest{Folder: top.folder}); err != nil {
			return failure(err, syscall.ESTALE)
		}
	}
	top.listing.mu.Lock()
	if fresh != nil {
		top.listing.labels = slices.DeleteFunc(fresh.All, func(l *wire.Label) bool { return wire.CheckLabel(l.Name) != nil })
	}
	labels := top.listing.labels
	top.listing.mu.Unlock()
	for _, label := range labels[min(done, uint64(len(labels))):] {
		m := &moment{folder: top.folder, label: label.Name, at: label.At}
		if n, _ := f.known(place{top.attr.Node, label.Name}); n != nil && n.moment.at.Matches(label.At) {
			m = n.moment
		}
		if !offer(label.Name, m, directoryAt(wire.RootDirectory, label.At.GetTimeNs())) {
			break
		}
	}
	return nil
}
