package format

import "encoding/binary"

type tiff struct {
	*file
	order       binary.ByteOrder
	word, count int64   // The widths of an offset, and of a directory's number of fields.
	pending     []int64 // Directories.
	end         int64   // Of the furthest thing that was named so far.
}

type tiffField struct{ at, count, width int64 }

// tiffWidths has the size of each type of value.
var tiffWidths = [...]int64{1: 1, 1, 2, 4, 8, 1, 1, 2, 4, 8, 4, 8, 4, 16: 8, 8, 8}

// endOfTIFF looks for anything that lies past the end. The offset of the first directory is zero until that is written.
func endOfTIFF(f *file) End {
	const bigTIFF, maxDirectories = 43, 1 << 16
	t := &tiff{file: f, order: little, word: 4, count: 2}
	if f.is(0, "MM") {
		t.order = big
	}
	if f.number(t.order, 2, 2) == bigTIFF {
		t.word, t.count = 8, 8
	}
	if t.pending = []int64{f.number(t.order, t.word, t.word)}; t.pending[0] == 0 {
		return f.cut()
	}
	for seen := map[int64]bool{0: true}; len(t.pending) > 0 && t.end <= f.size; t.pending = t.pending[1:] {
		if len(seen)+len(t.pending) > maxDirectories {
			return Unknown
		} else if at := t.pending[0]; !seen[at] {
			seen[at] = true
			t.readDirectory(at)
		}
	}
	return f.endsAt(t.end)
}

func (t *tiff) readDirectory(at int64) {
	const stripOffsets, stripSizes, tileOffsets, tileSizes, subdirectories, maxSubdirectories = 273, 279, 324, 325, 330, 1024
	var offsets, sizes, children tiffField
	fieldSize := 4 + 2*t.word
	next := at + t.count + t.number(t.order, at, t.count)*fieldSize
	t.end = max(t.end, next+t.word)
	for at += t.count; at < next && t.goesOn(); at += fieldSize {
		switch field := t.readField(at); t.number(t.order, at, 2) {
		case stripOffsets, tileOffsets:
			offsets = field
		case stripSizes, tileSizes:
			sizes = field
		case subdirectories:
			children = field
		}
	}
	t.pending = append(t.pending, t.number(t.order, next, t.word))
	for i := range min(children.count, maxSubdirectories) {
		t.pending = append(t.pending, t.value(children, i))
	}
	var last, furthest int64
	for i := int64(0); i < min(offsets.count, sizes.count) && t.goesOn(); i++ {
		if offset := t.value(offsets, i); offset > furthest {
			last, furthest = i, offset
		}
	}
	if furthest > 0 {
		t.end = max(t.end, furthest+t.value(sizes, last))
	}
}

func (t *tiff) goesOn() bool { return t.end <= t.size && !t.stopped() }

func (t *tiff) readField(at int64) tiffField {
	kind := t.number(t.order, at+2, 2)
	if kind >= int64(len(tiffWidths)) || tiffWidths[kind] == 0 {
		return tiffField{}
	}
	field := tiffField{at + 4 + t.word, t.number(t.order, at+4, t.word), tiffWidths[kind]}
	if size := field.count * field.width; size > t.word {
		field.at = t.number(t.order, field.at, t.word)
		t.end = max(t.end, field.at+size)
	}
	return field
}

func (t *tiff) value(of tiffField, i int64) int64 {
	return t.number(t.order, of.at+i*of.width, of.width)
}
