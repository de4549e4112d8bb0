package format

import (
	"bufio"
	"bytes"
	"errors"
	"io"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
)

// Compressed files may be joined, so an end counts only if no other beginning follows it.

const (
	gzipStart         = "\x1f\x8b\x08"
	bzip2Start        = "BZh"
	xzStart           = "\xfd7zXZ\x00"
	zstdStart         = "\x28\xb5\x2f\xfd"
	parallelZstdStart = "\x50\x2a\x4d\x18\x04\x00\x00\x00"
	lz4Start          = "\x04\x22\x4d\x18"
)

// Nothing but inflating finds the end of what is deflated.
const (
	maxDeflated = 32 << 20
	maxInflated = 256 << 20
	maxStreams  = 1 << 16
	maxRatio    = 1032 // That deflate can reach.
	// Zeros are deflate's shortest code, so a hole inflates without end. A compressor begins a new block long before so many.
	maxZeros = 512 << 10
)

// untilHole ends where room was reserved, and never filled.
type untilHole struct {
	io.Reader
	zeros int
}

func (r *untilHole) Read(p []byte) (int, error) {
	if r.zeros >= maxZeros {
		return 0, io.EOF
	}
	n, err := r.Reader.Read(p)
	if r.zeros += n; !isZeros(p[:n]) {
		r.zeros = 0
	}
	return n, err
}

func endOfGzip(f *file) End {
	var member gzip.Reader
	open := func(source io.Reader) (io.Reader, error) {
		err := member.Reset(source)
		member.Multistream(false)
		return &member, err
	}
	return endOfDeflated(f, 0, open, func(_ int64, next []byte) bool { return len(next) > 0 && bytes.HasPrefix([]byte(gzipStart), next) })
}

// endOfDeflated inflates one stream after another, for as long as goesOn expects more from the total so far and the next bytes.
func endOfDeflated(f *file, at int64, open func(io.Reader) (io.Reader, error), goesOn func(inflated int64, next []byte) bool) End {
	size, limit := f.size-at, maxInflated+maxRatio*f.slack
	if size > maxDeflated+f.slack {
		return f.giveUp()
	}
	source, room := bufio.NewReaderSize(&untilHole{Reader: io.NewSectionReader(f, at, size)}, int(min(size, 256<<10))), &io.LimitedReader{N: limit}
	for range maxStreams + f.slack {
		var err error
		if room.R, err = open(source); err == nil {
			_, err = io.Copy(io.Discard, room)
		}
		next, _ := source.Peek(len(gzipStart))
		switch {
		case errors.Is(err, io.ErrUnexpectedEOF), errors.Is(err, io.EOF):
			return Cut
		case err != nil && f.size > headSize && isZeros(f.at(f.size-headSize, headSize)): // Its room was reserved, and never filled.
			return f.cut()
		case err != nil:
			return Unknown
		case room.N == 0:
			return f.giveUp()
		case goesOn(limit-room.N, next):
		case len(next) == 0:
			return Closed
		default:
			return Open
		}
	}
	return f.giveUp()
}

func (f *file) streamEndsAt(end int64, signature string) End {
	if f.begins(end, signature) {
		return Cut
	}
	return f.endsAt(end)
}

func beginsBzip2(head string) bool { return head[:3] == bzip2Start && head[4:10] == "1AY&SY" }

// endOfBzip2 looks for a mark that may begin at any bit. A checksum of four bytes follows it.
func endOfBzip2(f *file) End {
	const mark, markBits = 0x177245385090, 48
	return f.searchTail(func(tail []byte, start int64) End {
		for bit := 8*(len(tail)-8) + 7; bit >= 0; bit-- {
			if big.Uint64(tail[bit/8:])<<(bit%8)>>(64-markBits) == mark {
				return f.streamEndsAt(start+int64(bit+markBits+7)/8+4, bzip2Start)
			}
		}
		return Cut
	})
}

// endOfZstd knows that Blender writes a scene as many frames, and then a table of them.
func endOfZstd(f *file) End {
	const endOfTable = "\xb1\xea\x92\x8f"
	if f.is(f.size-4, endOfTable) {
		return Closed
	}
	end, frames := walkFrames(f, zstdStart, endOfZstdFrame)
	if end <= f.size && !f.is(end-4, endOfTable) && needsTable(f, frames) {
		return Cut
	}
	return f.endsAt(end)
}

// needsTable tells Blender's frames from an archive of a scene. They are small, state their size and have no checksum, and the first is never the whole scene.
func needsTable(f *file, frames int) bool {
	const signature, maxFrame = "BLENDER", 4 << 20 // Twice Blender's buffer.
	var first zstd.Header
	if first.Decode(f.at(0, zstd.HeaderMaxSize)) != nil || !first.HasFCS || first.HasCheckSum || first.FrameContentSize > maxFrame {
		return false
	}
	decoder, err := zstd.NewReader(io.LimitReader(f.reader(), maxFrame), zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(maxFrame))
	if err != nil {
		return false
	}
	defer decoder.Close()
	var scene bytes.Buffer
	if _, _ = io.CopyN(&scene, decoder, int64(len(signature))); scene.String() != signature {
		return false
	} else if frames > 1 {
		return true
	}
	_, err = scene.ReadFrom(io.LimitReader(decoder, maxFrame))
	return err == nil && beginsBlend(scene.String()) && endOfBlend(&file{source: bytes.NewReader(scene.Bytes()), size: int64(scene.Len())}) == Cut
}

func endOfLZ4(f *file) End {
	end, _ := walkFrames(f, lz4Start, endOfLZ4Frame)
	return f.endsAt(end)
}

// walkFrames also passes the frames that zstd and LZ4 both leave to other programs.
func walkFrames(f *file, signature string, endOfFrame func(f *file, at int64) int64) (end int64, frames int) {
	const skippable = 0x184d2a50
	for at := int64(0); ; {
		switch {
		case f.number(little, at, 4)&^15 == skippable:
			at += 8 + f.number(little, at+4, 4)
		case f.begins(at, signature):
			at, frames = endOfFrame(f, at+4), frames+1
		default:
			return at, frames
		}
	}
}

func endOfZstdFrame(f *file, at int64) int64 {
	const header, repeatsByte = 3, 1
	flags := f.number(little, at, 1)
	single, checksum := flags>>5&1, flags&4
	at += 2 - single + [...]int64{0, 1, 2, 4}[flags&3] + [...]int64{single, 2, 4, 8}[flags>>6]
	for f.number(little, at, 8) != 0 {
		block := f.number(little, at, 4) & 0xffffff
		size := block >> 3
		if block>>1&3 == repeatsByte {
			size = 1
		}
		if at += header + size; block&1 != 0 {
			return at + checksum
		}
	}
	return beyond
}

func endOfLZ4Frame(f *file, at int64) int64 {
	flags := f.number(little, at, 1)
	blockChecksum, contentSize, checksum, dictionary := flags>>2&4, flags&8, flags&4, flags<<2&4
	for at += 3 + contentSize + dictionary; f.has(at, 4); {
		size := f.number(little, at, 4)
		if size == 0 {
			return at + 4 + checksum
		}
		at += 4 + size&^(1<<31) + blockChecksum
	}
	return beyond
}
