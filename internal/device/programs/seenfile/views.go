package seenfile

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"vouch/internal/device/rules/seen"
	"vouch/internal/disk"
)

// Format 3 kept what programs had read in a file of 64-byte slots, in both homes. The first slot holds
// the magic text, and each other is all zeros or a slot and its XXH3.
const (
	viewsName  = "views"
	exitsName  = "exits"
	viewsMagic = "vouch views 1\n"
	slotBytes  = 64

	// Flags. Any other marks a slot that only adds to another.
	staleFlags = 1<<0 | 1<<10 // Another's revision had replaced what was read, or may have.
	gapFlags   = 1<<1 | 1<<2  // Some of the process's reads are not listed.
)

type slot struct {
	Process, Flags              uint32
	Started, Folder, File, Name uint64
	Revision                    seen.ID
}

// View is what a process had read in format 3. With no file, it may have read anything.
type View struct {
	Process      seen.Process
	Started      uint64
	Folder, File uint64
	IsStale      bool
	Revision     seen.ID // What its next save was to follow.
}

// ReadViews reports false if format 3 has left no sound file.
func ReadViews(homes Homes) ([]View, bool) {
	if views, ok := readViews(homes.Memory); ok {
		return views, true
	}
	return readViews(homes.State)
}

func readViews(home disk.FS) (views []View, ok bool) {
	data, _ := readFile(home, viewsName)
	if !bytes.HasPrefix(data, []byte(viewsMagic)) || len(data)%slotBytes != 0 {
		return nil, false
	}
	for raw := range slices.Chunk(data[slotBytes:], slotBytes) {
		var s slot
		switch n, _ := binary.Decode(raw, binary.BigEndian, &s); {
		case s == slot{}:
		case binary.BigEndian.Uint64(raw[n:]) != xxh3.Hash(raw[:n]):
			return nil, false
		case s.File == 0 && s.Flags&gapFlags != 0, s.File != 0 && s.Flags&^staleFlags == 0:
			views = append(views, View{seen.Process(s.Process), s.Started, s.Folder, s.File, s.Flags != 0, s.Revision})
		}
	}
	return views, true
}

// RemoveViews removes the files of format 3.
func RemoveViews(homes Homes) {
	for _, home := range []disk.FS{homes.State, homes.Memory} {
		if home != nil {
			_, _ = home.Remove(viewsName), home.Remove(exitsName)
		}
	}
}
