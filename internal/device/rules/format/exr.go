package format

import (
	"bytes"
	"strings"
)

type exrPart struct{ isTiled, isDeep bool }

// endOfEXR goes by the table of chunks, which has zeros until its writer closes the file, and keeps them for chunks that it never wrote.
func endOfEXR(f *file) End {
	const tiled, multipart = 0x200, 0x1000
	flags, at := f.number(little, 4, 4), int64(8)
	var parts []exrPart
	for len(parts) == 0 || flags&multipart != 0 && f.number(little, at, 1) != 0 {
		var kind string
		kind, at = exrHeader(f, at)
		parts = append(parts, exrPart{flags&tiled != 0 || strings.Contains(kind, "tile"), strings.HasPrefix(kind, "deep")})
	}
	if flags&multipart != 0 {
		at++
	}
	var last int64
	for first := int64(beyond); at+8 <= first; at += 8 {
		chunk := f.number(little, at, 8)
		if chunk < at+8 || chunk >= f.size {
			return f.cut()
		}
		first, last = min(first, chunk), max(last, chunk)
	}
	part := parts[0]
	if flags&multipart != 0 {
		number := f.number(little, last, 4)
		if number >= int64(len(parts)) {
			return Unknown
		}
		part, last = parts[number], last+4
	}
	return f.endsAt(part.endOfChunk(f, last))
}

func (p exrPart) endOfChunk(f *file, at int64) int64 {
	if at += 4; p.isTiled { // A line has one coordinate, and a tile four.
		at += 12
	}
	if p.isDeep {
		return at + 24 + f.number(little, at, 8) + f.number(little, at+8, 8)
	}
	return at + 4 + f.number(little, at, 4)
}

// exrHeader returns a part's type, if it states one.
func exrHeader(f *file, at int64) (kind string, end int64) {
	const maxWord = 256
	word := func() string {
		text, _, _ := bytes.Cut(f.at(at, maxWord), []byte{0})
		at += int64(len(text)) + 1
		return string(text)
	}
	for name := word(); name != ""; name = word() {
		word() // The attribute's type.
		size := f.number(little, at, 4)
		if name == "type" {
			kind = f.text(at+4, min(size, maxWord))
		}
		at += 4 + size
	}
	return kind, at
}
