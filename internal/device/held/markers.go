package held

import (
	"slices"
	"strings"

	"vouch/internal/device/format"
	"vouch/internal/device/seen"
)

// A job writes a marker last, and others then trust what it saved before. A held save cannot keep
// its folder waiting, so what may be its marker is marked, until the held file syncs.

const (
	maxHolds   = 64
	maxMarkers = 4096
	maxMarker  = 64 << 10
)

// Holds are the latest files to be held.
type Holds []*Hold

// Hold is one of them.
type Hold struct {
	Inode  uint64
	Name   string
	Writer *seen.Program
	Lasts  func() bool
	File   uint64 // Its name's history.

	markers []func(reason string, holds bool)
}

func (h *Hold) reason() string { return "its job had saved " + h.Name + " before it, which was held" }

// Note runs as a file is held.
func (s *Holds) Note(h Hold) {
	if i := slices.IndexFunc(*s, func(old *Hold) bool { return old.Inode == h.Inode }); i >= 0 {
		h.Name, h.markers = (*s)[i].Name, (*s)[i].markers
		(*s)[i] = &h
	} else {
		*s = append((*s)[max(0, len(*s)+1-maxHolds):], &h)
	}
}

// MayBeMarker leaves out a log, and what is large or of a known format, as the next frames of a render are.
func (s Shape) MayBeMarker(name string) bool {
	return s.size <= maxMarker && s.End == format.Unknown && !strings.HasSuffix(name, ".log")
}

// NoteMarker takes a save that may be one.
func (s *Holds) NoteMarker(writer *seen.Program, isScript func(seen.Process) bool, mark func(reason string, holds bool)) {
	for _, h := range *s {
		if !writer.IsVersionControl() && h.Lasts() && writer.GoesOnFrom(h.Writer, isScript) {
			if mark(h.reason(), true); len(h.markers) < maxMarkers {
				h.markers = append(h.markers, mark)
			}
		}
	}
}

// NoteSave takes back the marks that a file has caused.
func (s *Holds) NoteSave(inode, file uint64) {
	if i := slices.IndexFunc(*s, func(h *Hold) bool { return h.Inode == inode || h.File == file }); i >= 0 {
		for _, mark := range (*s)[i].markers {
			mark((*s)[i].reason(), false)
		}
		*s = slices.Delete(*s, i, i+1)
	}
}
