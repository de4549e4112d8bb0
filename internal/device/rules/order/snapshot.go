package order

import (
	"slices"

	"vouch/internal/wire"
)

// Directories holds back those that a snapshot begins with, and gives each after its parent.
// Otherwise a whole tree could wait for its top, and then be placed at once. The zero value is ready.
type Directories struct {
	held   []*wire.Revision
	areAll bool // Something else has come, so no more are held.
}

// Pass returns the revisions to take now.
func (d *Directories) Pass(page []*wire.Revision, isLast bool) []*wire.Revision {
	if d.areAll {
		return page
	}
	for ; len(page) > 0 && page[0].Kind == wire.Kind_DIRECTORY; page = page[1:] {
		d.held = append(d.held, page[0])
	}
	if d.areAll = isLast || len(page) > 0; !d.areAll {
		return nil
	}
	waiting, ordered := make(map[uint64]*wire.Revision, len(d.held)), make([]*wire.Revision, 0, len(d.held)+len(page))
	for _, r := range d.held {
		waiting[r.File] = r
	}
	var place func(file uint64)
	place = func(file uint64) {
		if r := waiting[file]; r != nil {
			delete(waiting, file)
			place(r.Place.Directory)
			ordered = append(ordered, r)
		}
	}
	for _, r := range d.held {
		place(r.File)
	}
	d.held = nil
	return append(ordered, page...)
}

// Living is the files that a snapshot has listed, at eight bytes each.
type Living struct {
	files    []uint64
	isSorted bool
}

// Add takes a page.
func (l *Living) Add(page []*wire.Revision) {
	for _, r := range page {
		l.files, l.isSorted = append(l.files, r.File), false
	}
}

// Lacks reports a file that no page had.
func (l *Living) Lacks(file uint64) bool {
	if !l.isSorted {
		slices.Sort(l.files)
		l.isSorted = true
	}
	_, lives := slices.BinarySearch(l.files, file)
	return !lives
}
