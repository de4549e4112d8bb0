package format

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"strings"
)

// The bounds of a quick check, whatever a file claims.
const (
	maxRead  = 256 << 20
	maxSteps = 1 << 21
	// maxTrailer is how many foreign bytes may follow an end that is searched for from behind. A zip's comment fits.
	maxTrailer = 128 << 10
	// maxPadding is how many zeros may follow those.
	maxPadding = 4 << 20

	pageSize = 4096
)

var (
	little binary.ByteOrder = binary.LittleEndian
	big    binary.ByteOrder = binary.BigEndian

	errLimit = errors.New("past the limit of a check")
)

// file reads as zeros past its end, and once it has stopped. So a parser needs to look only in its loops.
type file struct {
	source io.ReaderAt
	size   int64
	err    error
	// slack is added to the bounds. A thorough check has enough for any file of its size.
	slack  int64
	gaveUp bool

	window      []byte
	windowAt    int64
	read, steps int64
}

func (f *file) stopped() bool {
	return f.err != nil || f.gaveUp || f.read > maxRead+f.slack || f.steps > maxSteps+f.slack
}

func (f *file) giveUp() End {
	f.gaveUp = true
	return Unknown
}

func (f *file) has(offset, n int64) bool { return offset >= 0 && n >= 0 && offset <= f.size-n }

// at returns bytes that last until the next read.
func (f *file) at(offset, n int64) []byte {
	if f.steps++; f.stopped() || !f.has(offset, 1) {
		return make([]byte, n)
	}
	if offset < f.windowAt || offset+n > f.windowAt+int64(len(f.window)) {
		f.windowAt = offset &^ (pageSize - 1)
		length := (offset + n - f.windowAt + pageSize - 1) &^ (pageSize - 1)
		f.window, f.read = append(f.window[:0], make([]byte, length)...), f.read+length
		wanted := f.window[:min(length, f.size-f.windowAt)]
		if got, err := f.source.ReadAt(wanted, f.windowAt); got < len(wanted) {
			f.err = cmp.Or(err, io.ErrUnexpectedEOF)
		}
	}
	return f.window[offset-f.windowAt:][:n]
}

// ReadAt keeps a library's reads within the bounds.
func (f *file) ReadAt(p []byte, offset int64) (int, error) {
	if copy(p, f.at(offset, int64(len(p)))); f.stopped() {
		return 0, errLimit
	}
	return len(p), nil
}

func (f *file) reader() *io.SectionReader { return io.NewSectionReader(f, 0, f.size) }

func (f *file) text(offset, n int64) string { return string(f.at(offset, n)) }

func (f *file) is(offset int64, text string) bool {
	return f.has(offset, int64(len(text))) && string(f.at(offset, int64(len(text)))) == text
}

// begins also reports a signature that the file's end cuts short.
func (f *file) begins(offset int64, signature string) bool {
	return f.has(offset, 1) && strings.HasPrefix(signature, f.text(offset, min(int64(len(signature)), f.size-offset)))
}

// beyond is larger than any file, and small enough for sums and small multiples of it not to overflow.
const beyond = 1 << 56

// number reads one of 1, 2, 4 or 8 bytes.
func (f *file) number(order binary.ByteOrder, offset, width int64) int64 {
	switch b := f.at(offset, width); width {
	case 1:
		return int64(b[0])
	case 2:
		return int64(order.Uint16(b))
	case 4:
		return int64(order.Uint32(b))
	default:
		return int64(min(order.Uint64(b), beyond))
	}
}

// endsAt judges a file by where its structure ends.
func (f *file) endsAt(end int64) End {
	switch {
	case f.stopped():
		return Unknown
	case end > f.size:
		return Cut
	case end < f.size:
		return Open
	}
	return Closed
}

// cut is the result of a walk that has met no end.
func (f *file) cut() End { return f.endsAt(beyond) }

// searchTail offers ever more of a file's last bytes, and where they start, for as long as they seem cut.
func (f *file) searchTail(judge func(tail []byte, start int64) End) End {
	within := func(start, end int64) End {
		start, end = max(start, 0), min(end, f.size)
		return judge(bytes.Clone(f.at(start, end-start)), start)
	}
	if end := within(f.size-headSize, f.size); end != Cut {
		return end
	}
	end := f.size
	for end > max(pageSize, f.size-maxPadding) && isZeros(f.at(end-pageSize, pageSize)) {
		end -= pageSize
	}
	return within(end-pageSize-maxTrailer, end+headSize)
}

func isZeros(b []byte) bool { return bytes.Count(b, []byte{0}) == len(b) }
