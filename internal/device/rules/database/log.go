package database

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"io"
	"maps"
)

// A write-ahead log is a header and then frames, each a page after a header of its own:
//
//	header  magic, version, page size, sequence, salt (8), checksum (8)
//	frame   page number, pages in the database if it commits, salt (8), checksum (8)
//
// Each checksum continues the last. The log ends at the first frame whose salt or
// checksum is wrong, and frames after its last commit do not count.
const (
	logHeaderSize   = 32
	frameHeaderSize = 24
	maxPageSize     = 65536

	// maxLogBytes bounds the time that a question takes. SQLite starts a log again at about 4 MiB.
	maxLogBytes = 64 << 20
)

// isApplied reports whether a database already is what its log would make it. In doubt it is not.
func isApplied(log, database *File) bool {
	if database == nil {
		return false
	}
	commits, known := readCommits(log)
	if !known || commits.pages > 0 && database.Size < commits.pages*commits.pageSize {
		return false
	}
	logged, stored := make([]byte, commits.pageSize), make([]byte, commits.pageSize)
	for page, offset := range commits.offsets {
		if page > commits.pages {
			continue
		}
		a, _ := log.Bytes.ReadAt(logged, offset)
		b, _ := database.Bytes.ReadAt(stored, (page-1)*commits.pageSize)
		if a < len(logged) || b < len(stored) || !bytes.Equal(logged, stored) {
			return false
		}
	}
	return true
}

// LogStart returns the header of a log that SQLite wrote here for a database, or nil. It changes whenever the log is started again.
func (d Directory) LogStart(name string) []byte {
	log := d(Log(name))
	if log == nil || d(name) == nil || log.JournalOf != d(name).Inode {
		return nil
	}
	header := make([]byte, logHeaderSize)
	if n, _ := log.Bytes.ReadAt(header, 0); n < len(header) || !writeAheadLog.begins(header) {
		return nil
	}
	return header
}

// HasWholeLog asks whether a log has never been started again, or not since its database's draft began with this LogStart. It then
// has every commit since the database's last save, so the two are whole without what a checkpoint has written since.
func HasWholeLog(began []byte) func(Directory, string) bool {
	return func(d Directory, name string) bool {
		header := d.LogStart(name)
		return header != nil && (number(header[12:]) == 0 || bytes.Equal(header, began))
	}
}

// commits is the database as of a log's last commit.
type commits struct {
	pageSize, pages int64
	offsets         map[int64]int64 // Where the log has each page, by its number.
}

func readCommits(log *File) (c commits, known bool) {
	reader := bufio.NewReaderSize(io.NewSectionReader(log.Bytes, 0, log.Size), 256<<10)
	header := make([]byte, logHeaderSize)
	if _, err := io.ReadFull(reader, header); err != nil {
		return c, false
	}
	sum := checksum{order: binary.LittleEndian}
	if header[3]&1 != 0 {
		sum.order = binary.BigEndian
	}
	c = commits{pageSize: number(header[8:]), offsets: map[int64]int64{}}
	if sum.add(header[:24]); !sum.is(header[24:]) || c.pageSize < minPageSize || c.pageSize > maxPageSize || c.pageSize%minPageSize != 0 {
		return commits{}, false
	}
	frame, pending := make([]byte, frameHeaderSize+c.pageSize), map[int64]int64{}
	for offset := int64(logHeaderSize); offset+int64(len(frame)) <= log.Size; offset += int64(len(frame)) {
		if _, err := io.ReadFull(reader, frame); err != nil || offset > maxLogBytes {
			return c, false
		}
		sum.add(frame[:8])
		sum.add(frame[frameHeaderSize:])
		if number(frame) == 0 || !bytes.Equal(frame[8:16], header[16:24]) || !sum.is(frame[16:]) {
			break
		}
		if pending[number(frame)] = offset + frameHeaderSize; number(frame[4:]) != 0 {
			c.pages = number(frame[4:])
			maps.Copy(c.offsets, pending)
			clear(pending)
		}
	}
	return c, true
}

func number(data []byte) int64 { return int64(binary.BigEndian.Uint32(data)) }

type checksum struct {
	order binary.ByteOrder
	a, b  uint32
}

func (s *checksum) add(data []byte) {
	for ; len(data) >= 8; data = data[8:] {
		s.a += s.order.Uint32(data) + s.b
		s.b += s.order.Uint32(data[4:]) + s.a
	}
}

func (s *checksum) is(stored []byte) bool {
	return number(stored) == int64(s.a) && number(stored[4:]) == int64(s.b)
}
