package held

import (
	"io"
	"slices"
	"strings"

	"vouch/internal/device/rules/format"
	"vouch/internal/device/rules/seen"
)

// A job writes a marker last, and others then trust what it saved before. A held save cannot keep
// its folder waiting, so what may be its marker is marked, until the held file syncs.

const (
	// maxMarkers have their marks taken back. Any more keep them.
	maxMarkers = 4096
	maxMarker  = 64 << 10
	maxList    = 16 << 20
	// namedHolds are as many as a mark has room for.
	namedHolds = 3
)

// Hold is a held file, and the job that left it.
type Hold struct {
	Name   string
	Writer seen.Work
	File   uint64 // Its name's history.

	markers []func()
}

// MayBeMarker leaves out a log, and what is large and no text, or of a known format, as the next frames of a render are.
func (s Shape) MayBeMarker(name string) bool {
	return (s.size <= maxMarker || s.isList) && s.End == format.Unknown && !strings.HasSuffix(name, ".log")
}

// MayBeRenamedMarker is MayBeMarker for a file that has only been given a name. r is nil for a link, or if it cannot be opened.
func MayBeRenamedMarker(name string, r io.ReaderAt, size int64) bool {
	if r == nil || size > maxMarker {
		return Shape{size: size}.MayBeMarker(name)
	}
	return ShapeOf(r, size).MayBeMarker(name)
}

func isList(r io.ReaderAt, size int64) bool {
	if size <= maxMarker || size > maxList {
		return false
	}
	start := make([]byte, 512)
	_, err := r.ReadAt(start, 0)
	return err == nil && !slices.ContainsFunc(start, func(b byte) bool { return b < '\t' })
}

// MarkAfter marks a save that may be the marker of some held files, until each has been released.
func MarkAfter(holds []*Hold, mark func(reason string, holds bool)) {
	slices.SortFunc(holds, func(a, b *Hold) int { return strings.Compare(a.Name, b.Name) })
	left := map[string]int{}
	for i, h := range holds {
		reason := "its job had saved " + h.Name + " before it, which was held"
		if i >= namedHolds {
			reason = "more of its job's files were held"
		}
		if left[reason]++; left[reason] == 1 {
			mark(reason, true)
		}
		if len(h.markers) < maxMarkers/len(holds)+1 {
			h.markers = append(h.markers, func() {
				if left[reason]--; left[reason] == 0 {
					mark(reason, false)
				}
			})
		}
	}
}

// HasMarkers reports whether Release would do anything.
func (h *Hold) HasMarkers() bool { return len(h.markers) > 0 }

// Release takes back the marks that it has caused.
func (h *Hold) Release() {
	for _, release := range h.markers {
		release()
	}
}
