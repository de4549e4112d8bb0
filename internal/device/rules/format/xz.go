package format

import (
	"encoding/binary"
	"hash/crc32"
)

// xzEdge is the size of a stream's header, and of its footer.
const xzEdge = 12

// endOfXZ passes over the end of a file that is stored in this one, whose streams do not lead back to the first byte.
func endOfXZ(f *file) End {
	return f.searchTail(func(tail []byte, start int64) End {
		for end := len(tail); end >= xzEdge; end-- {
			if isXZFooter(tail[end-xzEdge:end]) && isAllXZ(f, start+int64(end)) {
				return f.streamEndsAt(start+int64(end), xzStart)
			}
		}
		return f.cut()
	})
}

func isXZFooter(b []byte) bool {
	return string(b[10:]) == "YZ" && crc32.ChecksumIEEE(b[4:10]) == little.Uint32(b)
}

// isAllXZ reports whether only streams and their padding lie before an end. Each has an index of its blocks' sizes.
func isAllXZ(f *file, end int64) bool {
	for end > 0 && isXZFooter(f.at(end-xzEdge, xzEdge)) {
		index := end - xzEdge - 4*(f.number(little, end-8, 4)+1)
		at := index + 1
		next := func() int64 {
			number, width := binary.Uvarint(f.at(at, binary.MaxVarintLen64))
			at += int64(width)
			return int64(min(number, beyond))
		}
		end = index - xzEdge
		for blocks := next(); blocks > 0 && end >= 0 && !f.stopped(); blocks-- {
			end -= (next() + 3) &^ 3
			next() // Its size when unpacked.
		}
		if !f.is(end, xzStart) {
			return false
		}
		for f.is(end-4, "\x00\x00\x00\x00") && !f.stopped() {
			end -= 4
		}
	}
	return end == 0
}
