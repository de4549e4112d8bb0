package format

import (
	"bytes"
	"iter"
)

const pngEnd = "\x00\x00\x00\x00IEND\xaeB`\x82"

// chunksOfPNG yields where each begins, and the length of its data.
func chunksOfPNG(f *file) iter.Seq2[int64, int64] {
	const signature, frame = 8, int64(len(pngEnd))
	return func(yield func(at, length int64) bool) {
		for at := int64(signature); f.number(big, at+4, 4) != 0; {
			length := f.number(big, at, 4)
			if !yield(at, length) {
				return
			}
			at += frame + length
		}
	}
}

func endOfPNG(f *file) End {
	if f.is(f.size-int64(len(pngEnd)), pngEnd) {
		return Closed
	}
	for at := range chunksOfPNG(f) {
		if f.is(at+4, "IEND") {
			return f.endsAt(at + int64(len(pngEnd)))
		}
	}
	return Cut // Past the limit too: a trailer on so large a picture is rarer than a cut.
}

const (
	jpegStart         = "\xff\xd8\xff"
	jpegEnd, jpegScan = 0xd9, 0xda
)

// markersOfJPEG steps over segments, since a thumbnail in one has an end of its own.
func markersOfJPEG(f *file) iter.Seq2[int64, int64] {
	const firstRestart, fill = 0xd0, 0xff
	return func(yield func(at, marker int64) bool) {
		for at := int64(0); f.has(at, 2) && !f.stopped(); {
			page := f.at(at, pageSize-at%pageSize)
			before, _, found := bytes.Cut(page, []byte{fill})
			if at += int64(len(before)); !found {
				continue
			}
			switch marker := f.number(big, at+1, 1); {
			case !yield(at, marker):
				return
			case marker == fill:
				at++
			case marker < 0xc0, marker >= firstRestart && marker <= jpegEnd:
				at += 2
			default:
				at += 2 + f.number(big, at+2, 2)
			}
		}
	}
}

// endOfJPEG allows for cameras, which append more pictures, or a film.
func endOfJPEG(f *file) End {
	seemsClosed := f.is(f.size-2, "\xff\xd9")
	for at, marker := range markersOfJPEG(f) {
		if marker == jpegScan && seemsClosed {
			return Closed
		} else if marker == jpegEnd && !f.is(at+2, jpegStart) {
			return f.endsAt(at + 2)
		}
	}
	return Cut // As for a PNG.
}
