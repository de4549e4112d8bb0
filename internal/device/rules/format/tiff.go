package format

import "encoding/binary"

type tiff struct {
	*file
	order       binary.ByteOrder
	word, count int64   // The widths of an offset, and of a directory's number of fields.
	pending     []int64 // Directories of pictures.
	exif        []int64 // Those of Exif, which include GPS and interoperability.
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
		if len(seen)+len(t.pending)+len(t.exif) > maxDirectories {
			return Unknown
		} else if at := t.pending[0]; !seen[at] {
			seen[at] = true
			link := t.readDirectory(at)
			t.end, t.pending = max(t.end, link+t.word), append(t.pending, t.number(t.order, link, t.word))
		}
	}
	t.readExif()
	t.readExif() // The directory for interoperability is named in another.
	return f.endsAt(t.end)
}

// readExif looks only for what explains the file's last bytes. Programs copy the place of Exif from another file
// without its directory, so a whole file may name one in its pixels, or past its end.
func (t *tiff) readExif() {
	const alignment = 16
	named, known := t.exif, t.end
	if rest := t.size - known; rest <= 0 || rest < alignment && isZeros(t.at(known, rest)) {
		return
	}
	t.exif = nil
	for _, at := range named {
		if at >= known && t.goesOn() {
			link := t.readDirectory(at)
			t.end = max(t.end, min(link+t.word, t.size)) // It leads nowhere, so it may be left out.
		}
	}
}

// readDirectory returns where its link to the next one is.
func (t *tiff) readDirectory(at int64) (link int64) {
	const stripOffsets, stripSizes, tileOffsets, tileSizes, subdirectories, maxSubdirectories = 273, 279, 324, 325, 330, 1024
	const exif, gps, interoperability = 34665, 34853, 40965
	var offsets, sizes, children tiffField
	fieldSize := 4 + 2*t.word
	link = at + t.count + t.number(t.order, at, t.count)*fieldSize
	t.end = max(t.end, link)
	for at += t.count; at < link && t.goesOn(); at += fieldSize {
		switch field := t.readField(at); t.number(t.order, at, 2) {
		case stripOffsets, tileOffsets:
			offsets = field
		case stripSizes, tileSizes:
			sizes = field
		case subdirectories:
			children = field
		case exif, gps, interoperability:
			if field.count == 1 {
				t.exif = append(t.exif, t.value(field, 0))
			}
		}
	}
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
	return link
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
