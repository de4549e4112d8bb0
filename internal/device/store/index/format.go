package index

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/zeebo/xxh3"

	"vouch/internal/device/store/sectors"
	"vouch/internal/disk"
)

// An index file is a run of frames:
//
//	checksum:8  length:4  kind:1  payload
//
//	header   version:4 lineage:8 position:8 pages:8
//	page     pairs, in key order               (as many as the header says)
//	change   position:8 pairs                  (an empty value deletes)
//
// The checksum is XXH3 of what follows it, seeded with a page's offset or a
// change's lineage. Positions count changes without gaps. So a frame that
// landed in the wrong place is refused like a damaged one.
//
// Version 2 has the same frames. Its rows may say what a reader of version 1 would get wrong, such as that a folder is forgotten.
const (
	formatVersion = 2
	frameHeader   = 13
	headerBytes   = 28

	headerFrame byte = 1
	pageFrame   byte = 2
	changeFrame byte = 3
)

var order = binary.LittleEndian

// ErrVersion means that a newer Vouch wrote the index.
var ErrVersion = errors.New("the index has an unknown format version")

// stamp places an index in time. A rebuilt index starts a new lineage.
type stamp struct{ lineage, position, run uint64 }

func appendFrame(to []byte, kind byte, seed int64, parts ...[]byte) []byte {
	start := len(to)
	to = append(to, make([]byte, frameHeader)...)
	for _, part := range parts {
		to = append(to, part...)
	}
	frame := to[start:]
	order.PutUint32(frame[8:], uint32(len(frame)-frameHeader))
	frame[12] = kind
	order.PutUint64(frame, xxh3.HashSeed(frame[8:], uint64(seed)))
	return to
}

// writeTable writes a header and pages, and returns their length.
func writeTable(file disk.File, at stamp, pages []page) (int64, error) {
	header := order.AppendUint32(nil, formatVersion)
	for _, field := range []uint64{at.lineage, at.position, uint64(len(pages))} {
		header = order.AppendUint64(header, field)
	}
	out := bufio.NewWriterSize(io.NewOffsetWriter(file, 0), 256<<10)
	frame := appendFrame(nil, headerFrame, 0, header)
	size := int64(0)
	for i := 0; ; i++ {
		_, _ = out.Write(frame) // Flush reports the error.
		size += int64(len(frame))
		if i == len(pages) {
			return size, out.Flush()
		}
		frame = appendFrame(frame[:0], pageFrame, size, pages[i].checked())
	}
}

// image is what could be read from one index file.
type image struct {
	table      table
	stamp      stamp
	tableBytes int64
	goodBytes  int64
	whole      bool // Nothing follows the last good frame.
	isOld      bool // So it is written anew before it takes any change.
}

type frameReader struct {
	in           *bufio.Reader
	offset, size int64
	frame        []byte
	failure      error // The disk's, which says nothing about the frames.
}

// readFrames decodes a file, or returns the zero value if it is absent.
func readFrames[T any](fsys disk.FS, name string, decode func(*frameReader) (T, error)) (result T, err error) {
	file, err := sectors.Open(fsys, name)
	if errors.Is(err, fs.ErrNotExist) {
		return result, nil
	} else if err != nil {
		return result, err
	}
	defer file.Close()
	r := &frameReader{in: bufio.NewReaderSize(io.NewSectionReader(file, 0, file.Size()), int(min(file.Size(), 256<<10))), size: file.Size()}
	result, err = decode(r)
	return result, cmp.Or(r.failure, err)
}

func (r *frameReader) failed(err error) bool {
	if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) {
		r.failure = err
	}
	return err != nil
}

// next returns the payload of the next frame, valid until the next call, if it is sound.
func (r *frameReader) next(kind byte, seed int64) ([]byte, bool) {
	head, err := r.in.Peek(frameHeader)
	if r.failed(err) || head[12] != kind {
		return nil, false
	}
	length := frameHeader + int64(order.Uint32(head[8:]))
	if length > r.size-r.offset {
		return nil, false
	}
	r.frame = append(r.frame[:0], make([]byte, length)...)
	if _, err := io.ReadFull(r.in, r.frame); r.failed(err) || order.Uint64(r.frame) != xxh3.HashSeed(r.frame[8:], uint64(seed)) {
		return nil, false
	}
	r.offset += length
	return r.frame[frameHeader:], true
}

// readImage returns nil unless the file holds at least a whole table.
func readImage(r *frameReader) (*image, error) {
	header, ok := r.next(headerFrame, 0)
	if !ok || len(header) < headerBytes {
		return nil, nil
	}
	version := order.Uint32(header)
	if version < 1 || version > formatVersion {
		return nil, fmt.Errorf("%w: %d", ErrVersion, version)
	}
	im := &image{isOld: version < formatVersion, stamp: stamp{lineage: order.Uint64(header[4:]), position: order.Uint64(header[12:])}}
	for range order.Uint64(header[20:]) {
		pairs, ok := r.next(pageFrame, r.offset)
		if !ok {
			return nil, nil
		}
		im.table.appendPage(pairs)
	}
	im.tableBytes = r.offset
	for {
		im.goodBytes, im.whole = r.offset, r.offset == r.size
		pairs, ok := r.nextChange(im.stamp.lineage, im.stamp.position+1)
		if !ok {
			return im, nil
		}
		im.apply(pairs)
	}
}

// nextChange returns the pairs of the next frame, if that is the given change.
func (r *frameReader) nextChange(lineage, position uint64) ([]byte, bool) {
	change, ok := r.next(changeFrame, int64(lineage))
	if !ok || order.Uint64(change) != position {
		return nil, false
	}
	return change[8:], true
}

func (im *image) apply(pairs []byte) {
	for im.stamp.position++; len(pairs) > 0; {
		key, value, size := readPair(pairs)
		if len(value) == 0 {
			im.table.set(key, nil)
		} else {
			im.table.set(key, pairs[:size])
		}
		pairs = pairs[size:]
	}
}
