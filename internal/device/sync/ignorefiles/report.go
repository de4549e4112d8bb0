package ignorefiles

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"iter"
	"slices"
	"strings"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/report"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// MaxListed names in a folder are listed. Past that, a directory stands for all that is in it.
const MaxListed = 50

// Report adds a folder's faulty rules, and the files that need a person's word.
func (b *Book) Report(s *report.Status, f *tree.Folder) {
	for _, r := range b.all(f) {
		switch e, name := b.core.At(f, r.place), tree.PathAt(b.core, f, r.place); {
		case r.problem != nil && b.isUnread(r):
			s.Add(name, "%v. New files stay on this device until it is mended or deleted", r.problem)
		case r.problem != nil:
			s.Add(name, "%v. The previous rules still apply", r.problem)
		case e.Entry != nil && e.Kind != wire.Kind_FILE:
			s.Add(name, "it has no effect, because it is not a regular file")
		}
	}
	b.reportLate(s, f)
	b.reportUnshared(s, f)
}

// unshared counts the once-ignored entries in directories that sync, and returns the first of them.
func (b *Book) unshared(f *tree.Folder) (tops []tree.File, count int) {
	for k := range b.takenNames(f) {
		if len(tops) == MaxListed {
			count++
		} else if e, is := b.unsharedAt(f, k); is {
			tops, count = append(tops, e), count+1
		}
	}
	return tops, count
}

// takenNames yields the directory and the name of each that a once-ignored file has.
func (b *Book) takenNames(f *tree.Folder) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		prefix := b.tables.Unshared.In(f)
		for k, value := range b.index.From(prefix, prefix) {
			if bytes.Equal(value, nameTaken) && !yield(k[len(prefix):]) {
				return
			}
		}
	}
}

func (b *Book) unsharedAt(f *tree.Folder, taken []byte) (tree.File, bool) {
	e := b.core.At(f, tree.PlaceIn(binary.BigEndian.Uint64(taken), string(taken[8:])))
	return e, e.GetIgnored() && !b.Ignores(e, e.Place)
}

// HasUnshared reports whether status lists any file as unshared.
func (b *Book) HasUnshared() bool {
	for f := range b.folders {
		for k := range b.takenNames(f) {
			if _, is := b.unsharedAt(f, k); is {
				return true
			}
		}
	}
	return false
}

// withContents adds what is in some directories, unless that is too much to list.
func (b *Book) withContents(tops []tree.File) []tree.File {
	listed := tops
	for i := 0; i < len(listed); i++ {
		for id := range b.core.Children(listed[i].Key) {
			if e := b.core.Get(listed[i].Folder.Key(id)); !b.core.IsCompanion(e.Key) && !b.Ignores(e, e.Place) {
				if listed = append(listed, e); len(listed) > MaxListed {
					return tops
				}
			}
		}
	}
	return listed
}

func (b *Book) reportUnshared(s *report.Status, f *tree.Folder) {
	tops, count := b.unshared(f)
	for _, e := range b.withContents(tops) {
		switch path := b.core.Path(e); {
		case b.LooksSecret(e):
			s.AddUnsynced(path, "its name is a likely secret's, so it stays on this device. Run `vouch accept` on it to publish it, or add it to .vouchignore")
		case e.IsDir():
			s.AddUnsynced(path, "it was once ignored, so it stays on this device with all that is in it. Run `vouch accept` to publish them")
		default:
			s.AddUnsynced(path, "it was once ignored, so it stays on this device. Run `vouch accept` to publish it")
		}
	}
	if s.Unshared += count; count > len(tops) {
		s.AddUnsynced(f.Name, "%d more files and directories were once ignored, so they stay on this device. Run `vouch accept` on a directory to publish those in it, or put their rule back", count-len(tops))
	}
}

// Ignored lists what stays on this device at or under a path. A directory stands for all that is in it. The core is not locked.
func (b *Book) Ignored(path string) (listed []report.Ignored, err error) {
	var top tree.File
	if b.core.Locked(func() { top, err = b.core.Find(path) }); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	rows := map[uint64]int{} // Where each ignored directory is counted.
	b.core.EachBeneath(top.Key, func(e tree.File) {
		if !e.Ignored || e.Agreed != nil || e.IsRoot() {
			return
		}
		row, inside := rows[e.Place.Directory]
		if !inside {
			row, listed = len(listed), append(listed, report.Ignored{Path: b.core.Path(e), Directory: e.IsDir(), Why: b.whyIgnored(e)})
		}
		if e.IsDir() {
			rows[e.ID] = row
		} else {
			listed[row].Files++
			listed[row].Size += int64(e.Saved.GetContent().GetSize())
		}
	})
	slices.SortFunc(listed, func(a, b report.Ignored) int { return strings.Compare(a.Path, b.Path) })
	return listed, nil
}

func (b *Book) whyIgnored(e tree.File) string {
	switch {
	case b.core.IsCompanion(e.Key):
		return "journal"
	case b.Ignores(e, e.Place):
		return "rule"
	case b.LooksSecret(e):
		return "secret"
	case e.Sharing == entry.Sharing_POSTPONED:
		return "waiting"
	}
	return "unshared"
}
