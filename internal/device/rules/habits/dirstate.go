package habits

import (
	"bytes"
	"encoding/binary"
	"maps"
)

// tracked is what Mercurial's dirstate says of a file. A size or a time of -1 is unknown.
type tracked struct {
	state            byte
	mode, size, time int32
}

const (
	parentsBytes = 40
	trackedBytes = 17
)

// OnlyRefreshes reports whether one dirstate adds nothing to another but the times of files that were found clean.
func OnlyRefreshes(old, next []byte) bool {
	before, after := trackedIn(old), trackedIn(next)
	return before != nil && after != nil && bytes.Equal(old[:parentsBytes], next[:parentsBytes]) && maps.EqualFunc(before, after, func(a, b tracked) bool {
		const executable = 0o100
		return a == b || a.state == 'n' && b.state == 'n' && b.size >= 0 && b.time != -1 && (a.size == -1 || a.size == b.size && (a.mode^b.mode)&executable == 0)
	})
}

// trackedIn returns nil for anything but the first format.
func trackedIn(dirstate []byte) map[string]tracked {
	if len(dirstate) < parentsBytes || bytes.HasPrefix(dirstate, []byte("dirstate-v2")) {
		return nil
	}
	all := map[string]tracked{}
	for rest := dirstate[parentsBytes:]; len(rest) > 0; {
		word := func(i int) int32 { return int32(binary.BigEndian.Uint32(rest[1+4*i:])) }
		if len(rest) < trackedBytes || word(3) < 0 || int(word(3)) > len(rest)-trackedBytes {
			return nil
		}
		end := trackedBytes + int(word(3))
		all[string(rest[trackedBytes:end])] = tracked{rest[0], word(0), word(1), word(2)}
		rest = rest[end:]
	}
	return all
}
