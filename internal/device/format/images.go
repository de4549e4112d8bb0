package format

import "bytes"

const pngEnd = "\x00\x00\x00\x00IEND\xaeB`\x82"

func endOfPNG(f *file) End {
	const signature, frame = 8, int64(len(pngEnd))
	if f.is(f.size-frame, pngEnd) {
		return Closed
	}
	for at := int64(signature); f.number(big, at+4, 4) != 0; at += frame + f.number(big, at, 4) {
		if f.is(at+4, "IEND") {
			return f.endsAt(at + frame)
		}
	}
	return Cut // Past the limit too: a trailer on so large a picture is rarer than a cut.
}

const jpegStart = "\xff\xd8\xff"

// endOfJPEG steps over segments, since a thumbnail in one has an end of its own. Cameras append more pictures, or a film.
func endOfJPEG(f *file) End {
	const firstRestart, start, end, scan, fill = 0xd0, 0xd8, 0xd9, 0xda, 0xff
	seemsClosed := f.is(f.size-2, "\xff\xd9")
	for at := int64(0); f.has(at, 2) && !f.stopped(); {
		page := f.at(at, pageSize-at%pageSize)
		before, _, found := bytes.Cut(page, []byte{fill})
		if at += int64(len(before)); !found {
			continue
		}
		switch marker := f.number(big, at+1, 1); {
		case marker == scan && seemsClosed:
			return Closed
		case marker == end && !f.is(at+2, jpegStart):
			return f.endsAt(at + 2)
		case marker == fill:
			at++
		case marker < 0xc0, marker >= firstRestart && marker <= start, marker == end:
			at += 2
		default:
			at += 2 + f.number(big, at+2, 2)
		}
	}
	return Cut // As for a PNG.
}

func endOfPSD(f *file) End {
	const header, raw, runLengths = 26, 0, 1
	version := f.number(big, 4, 2) // The second has lengths twice as wide.
	rows, rowSize := f.number(big, 12, 2)*f.number(big, 14, 4), (f.number(big, 18, 4)*f.number(big, 22, 2)+7)/8
	if rows >= 1<<25 || rowSize >= 1<<25 {
		return Unknown
	}
	at := int64(header)
	for _, width := range []int64{4, 4, 4 * version} { // Colours, resources and layers.
		at += width + f.number(big, at, width)
	}
	switch compression := f.number(big, at, 2); compression {
	case raw:
		return f.endsAt(at + 2 + rows*rowSize)
	case runLengths:
		width := 2 * version
		end := at + 2 + rows*width
		for row := int64(0); row < rows && end <= f.size && !f.stopped(); row++ {
			end += f.number(big, at+2+row*width, width)
		}
		return f.endsAt(end)
	}
	return Unknown
}
