package format

import (
	"io"

	"github.com/klauspost/compress/zlib"
)

var beginsPSD = with("8BPS\x00\x01", "8BPS\x00\x02")

// mergedPicture is the last section of a PSD, and the only one that states no length.
type mergedPicture struct{ at, compression, version int64 }

func mergedPictureOf(f *file) mergedPicture {
	const header = 26
	at, version := int64(header), f.number(big, 4, 2)  // The second has lengths twice as wide.
	for _, width := range []int64{4, 4, 4 * version} { // Colours, resources and layers.
		at += width + f.number(big, at, width)
	}
	return mergedPicture{at + 2, f.number(big, at, 2), version}
}

func (p mergedPicture) isDeflated() bool { return p.compression == 2 || p.compression == 3 }

func endOfPSD(f *file) End {
	const raw, runLengths = 0, 1
	rows, rowSize := f.number(big, 12, 2)*f.number(big, 14, 4), (f.number(big, 18, 4)*f.number(big, 22, 2)+7)/8
	if rows >= 1<<25 || rowSize >= 1<<25 {
		return Unknown
	}
	switch p := mergedPictureOf(f); {
	case p.compression == raw:
		return f.endsAt(p.at + rows*rowSize)
	case p.compression == runLengths:
		width := 2 * p.version
		end := p.at + rows*width
		for row := int64(0); row < rows && end <= f.size && !f.stopped(); row++ {
			end += f.number(big, p.at+row*width, width)
		}
		return f.endsAt(end)
	case p.isDeflated():
		return endOfDeflatedRows(f, p.at, rows*rowSize)
	}
	return Unknown
}

// endOfDeflatedRows allows for a stream for each channel, since the specification does not say that there is only one.
func endOfDeflatedRows(f *file, at, size int64) End {
	var stream io.Reader
	open := func(source io.Reader) (_ io.Reader, err error) {
		if used, isUsed := stream.(zlib.Resetter); isUsed {
			return stream, used.Reset(source, nil)
		}
		stream, err = zlib.NewReader(source)
		return stream, err
	}
	return endOfDeflated(f, at, open, func(inflated int64, _ []byte) bool { return inflated < size })
}
