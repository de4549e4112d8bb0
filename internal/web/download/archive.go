package download

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"math"
	"os"
	"time"
	"unicode/utf8"

	"vouch/internal/wire"
)

// keptDirectoryBytes is how much of an archive's directory stays in memory. archive/zip keeps it all, which grows with the tree.
const keptDirectoryBytes = 1 << 20

// archive writes a zip of stored files, with the 64-bit fields where they are needed.
type archive struct {
	out            *bufio.Writer // Its first error is also that of every later write.
	written, files uint64
	directory      bytes.Buffer
	spilled        *os.File // The start of the directory, if that is long.
}

func newArchive(out io.Writer) *archive { return &archive{out: bufio.NewWriterSize(out, pieceBytes)} }

// record joins little-endian numbers and bytes.
func record(fields ...any) (joined []byte) {
	for _, field := range fields {
		joined, _ = binary.Append(joined, binary.LittleEndian, field) // It fails only on other types.
	}
	return joined
}

func capped(n uint64) uint32 { return uint32(min(n, math.MaxUint32)) }

func (a *archive) Write(data []byte) (int, error) {
	a.written += uint64(len(data))
	return a.out.Write(data)
}

// member is what both of a file's headers say.
type member struct {
	name     []byte
	size     uint64
	sum      uint32
	modified time.Time
	sumLast  bool // The checksum follows the bytes.
}

// header is the part that they share. wide are the numbers that have no room in their own fields.
func (m member) header(wide ...uint64) (shared, extra []byte) {
	const sumFollows, isUTF8 = 1 << 3, 1 << 11
	version, flags := uint16(20), uint16(0)
	if m.sumLast {
		flags |= sumFollows
	}
	if utf8.Valid(m.name) {
		flags |= isUTF8
	}
	if len(wide) > 0 {
		version, extra = 45, record(uint16(1), uint16(8*len(wide)), wide)
	}
	extra = record(extra, []byte("UT\x05\x00\x01"), capped(uint64(max(m.modified.Unix(), 0))))
	t := m.modified.UTC()
	clock, date := t.Hour()<<11|t.Minute()<<5|t.Second()/2, min(max(t.Year()-1980, 0), 127)<<9|int(t.Month())<<5|t.Day()
	return record(version, flags, uint16(0), uint16(clock), uint16(date), m.sum, capped(m.size), capped(m.size), uint16(len(m.name)), uint16(len(extra))), extra
}

// add writes a directory, or a file whose blocks come from next.
func (a *archive) add(file *wire.Listed, next func() ([]byte, error)) (err error) {
	const isDirectory, isFile, madeOnUnix = 0o040000, 0o100000, 3<<8 | 45
	r, offset := file.Revision, a.written
	m := member{name: file.Path, size: r.Content.GetSize(), modified: time.Unix(0, r.Attributes.GetMtimeNs()), sumLast: r.Content.GetSize() > wire.BlockSize}
	mode := isFile | cmp.Or(r.Attributes.GetMode(), 0o644)
	if r.Kind == wire.Kind_DIRECTORY {
		m.name, mode = append(m.name, '/'), isDirectory|r.Attributes.GetMode()|0o700
	}
	if len(m.name) > math.MaxUint16 {
		return errors.New("a path is too long for a zip")
	}
	var block []byte
	if m.size > 0 {
		if block, err = next(); err != nil {
			return err
		}
	}
	sum, sizes := crc32.ChecksumIEEE(block), record(uint32(m.size), uint32(m.size))
	var wide []uint64
	if m.size >= math.MaxUint32 {
		wide, sizes = []uint64{m.size, m.size}, record(m.size, m.size)
	} else if !m.sumLast {
		m.sum = sum
	}
	shared, extra := m.header(wide...)
	_, _ = a.Write(record([]byte("PK\x03\x04"), shared, m.name, extra))
	_, err = a.Write(block)
	for i := 1; i < wire.BlockCount(m.size) && err == nil; i++ {
		if block, err = next(); err == nil {
			sum = crc32.Update(sum, crc32.IEEETable, block)
			_, err = a.Write(block)
		}
	}
	if err != nil {
		return err
	} else if m.sum = sum; m.sumLast {
		_, _ = a.Write(record([]byte("PK\x07\x08"), sum, sizes))
	}
	if offset >= math.MaxUint32 {
		wide = append(wide, offset)
	}
	shared, extra = m.header(wide...)
	return a.list(record([]byte("PK\x01\x02"), uint16(madeOnUnix), shared, make([]byte, 6), mode<<16, capped(offset), m.name, extra))
}

func (a *archive) list(entry []byte) (err error) {
	a.files++
	if a.directory.Write(entry); a.directory.Len() < keptDirectoryBytes {
		return nil
	} else if a.spilled == nil {
		if a.spilled, err = os.CreateTemp("", "vouch-zip-"); err != nil {
			return err
		}
		os.Remove(a.spilled.Name())
	}
	_, err = a.directory.WriteTo(a.spilled)
	return err
}

// end writes the directory, without which no program takes the archive for whole.
func (a *archive) end() error {
	start := a.written
	if a.spilled != nil {
		if _, err := io.Copy(a, io.NewSectionReader(a.spilled, 0, math.MaxInt64)); err != nil {
			return err
		}
	}
	_, _ = a.directory.WriteTo(a)
	end, files := a.written, uint16(min(a.files, math.MaxUint16))
	if files == math.MaxUint16 || end >= math.MaxUint32 {
		_, _ = a.Write(record([]byte("PK\x06\x06"), uint64(44), uint16(45), uint16(45), uint64(0), a.files, a.files, end-start, start))
		_, _ = a.Write(record([]byte("PK\x06\x07"), uint32(0), end, uint32(1)))
	}
	_, _ = a.Write(record([]byte("PK\x05\x06"), uint32(0), files, files, capped(end-start), capped(start), uint16(0)))
	return a.out.Flush()
}

func (a *archive) discard() { a.spilled.Close() }
