package pack

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"sync"

	"vouch/internal/blockcodec"
	"vouch/internal/disk"
	"vouch/internal/wire"
)

// A pack is named NUMBER-LANE-BOOT.v2, and holds records, then perhaps zeros (disk.Padding):
//
//	0      3      4        8        12      20    60         64
//	| VBK  | kind | length | synced | stamp | key | checksum | length bytes of data |
//
// Numbers are big-endian. kind is D for a block, Z for one compressed with zstd, S for a stamp
// alone, or F for zeros that fill a page. Version 1 had only D and S. The
// block's hash, which is part of the key, guards the data. The checksum is a
// CRC-32C of the boot, the record's offset and the header, so a record that
// was misplaced, or that sits inside a user's file, is not mistaken for one.
// The version and the boot are in the name because a name cannot rot.
//
// synced is how much of the pack was durable when the record was written. That
// tells a torn tail from rot: damage below the highest synced was once on the
// disk intact, and damage above it may be a write that never finished.
const (
	formatVersion = 2
	packDir       = "packs"
	headerSize    = 64
	magic         = "VBK"
)

type kind byte

const (
	kindData       kind = 'D'
	kindCompressed kind = 'Z'
	kindStamp      kind = 'S'
	kindFiller     kind = 'F'
)

func (k kind) holdsBlock() bool { return k == kindData || k == kindCompressed }

// packID is what a pack's name says. Number zero means no pack.
type packID struct {
	number  uint32
	lane    int
	boot    uint64
	version int
}

const nameFormat = "%08x-%d-%016x.v%d"

func (id packID) path() string {
	return packDir + "/" + fmt.Sprintf(nameFormat, id.number, id.lane, id.boot, id.version)
}

// parseName returns the zero id for a file that is no pack.
func parseName(name string) (id packID, err error) {
	n, _ := fmt.Sscanf(name, nameFormat, &id.number, &id.lane, &id.boot, &id.version)
	switch {
	case n == 4 && (id.version < 1 || id.version > formatVersion):
		return packID{}, fmt.Errorf("pack %s has format %d, and this program reads only up to %d", name, id.version, formatVersion)
	case id.lane < 0 || id.lane >= lanes || id.path() != packDir+"/"+name:
		return packID{}, nil
	}
	return id, nil
}

// header is a record without its data.
type header struct {
	kind   kind
	key    wire.BlockKey
	stamp  uint64
	length uint32
	synced uint32
	offset uint32 // Where the record starts. Not stored.
}

func (h header) end() int64 { return int64(h.offset) + headerSize + int64(h.length) }

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func checksum(boot uint64, offset uint32, fields []byte) uint32 {
	var place [12]byte
	binary.BigEndian.PutUint64(place[:], boot)
	binary.BigEndian.PutUint32(place[8:], offset)
	return crc32.Update(crc32.Checksum(place[:], castagnoli), castagnoli, fields)
}

func (h header) append(to []byte, boot uint64) []byte {
	start := len(to)
	to = append(append(to, magic...), byte(h.kind))
	to = binary.BigEndian.AppendUint32(to, h.length)
	to = binary.BigEndian.AppendUint32(to, h.synced)
	to = h.key.Append(binary.BigEndian.AppendUint64(to, h.stamp))
	return binary.BigEndian.AppendUint32(to, checksum(boot, h.offset, to[start:]))
}

func parseHeader(raw []byte, boot uint64, offset uint32) (header, bool) {
	if len(raw) < headerSize || string(raw[:3]) != magic || binary.BigEndian.Uint32(raw[60:]) != checksum(boot, offset, raw[:60]) {
		return header{}, false
	}
	h := header{
		kind:   kind(raw[3]),
		length: binary.BigEndian.Uint32(raw[4:]),
		synced: binary.BigEndian.Uint32(raw[8:]),
		stamp:  binary.BigEndian.Uint64(raw[12:]),
		key:    wire.ReadKey(raw[20:]),
		offset: offset,
	}
	return h, h.synced <= offset && (h.kind.holdsBlock() && h.length <= wire.BlockSize || h.kind == kindStamp && h.length == 0 ||
		h.kind == kindFiller && h.length < disk.PageSize)
}

// survey is what the headers in part of a pack say.
type survey struct {
	headers []header
	synced  int64 // Everything below this was once durable.
	// firstGap is where the first bytes that are no whole record begin. With
	// none, it is where the survey ended.
	firstGap int64
	unread   int64 // The bytes stepped over that may be sound, since the disk would not read some of them.
}

func (s survey) rotten() bool { return s.firstGap < s.synced }

// scan reads the headers between two offsets, stepping over damage.
func scan(file io.ReaderAt, boot uint64, from, size int64) (survey, error) {
	s := survey{firstGap: size}
	raw := make([]byte, headerSize)
	for at := from; at < size; {
		n, err := file.ReadAt(raw, at)
		if err != nil && !isDamage(err) {
			return s, err
		}
		if h, ok := parseHeader(raw[:n], boot, uint32(at)); ok && h.end() <= size {
			if s.synced, at = max(s.synced, int64(h.synced)), h.end(); h.kind != kindFiller {
				s.headers = append(s.headers, h)
			}
			continue
		}
		s.firstGap = min(s.firstGap, at)
		next, unread, failure := nextHeader(file, boot, at+1, size)
		if failure != nil {
			return s, failure
		} else if unread || disk.IsUnreadable(err) {
			s.unread += next - at
		}
		at = next
	}
	return s, nil
}

// nextHeader returns the offset of the first valid header from at on, or size, and whether a read failed on the way.
func nextHeader(file io.ReaderAt, boot uint64, at, size int64) (next int64, unread bool, _ error) {
	const step = 16 << 10
	window := make([]byte, step+headerSize)
	for ; at < size; at += step {
		n, err := file.ReadAt(window, at)
		if err != nil && !isDamage(err) {
			return 0, false, err
		}
		unread = unread || disk.IsUnreadable(err)
		for i := 0; ; i++ {
			skip := bytes.Index(window[i:n], []byte(magic))
			if skip < 0 {
				break
			}
			i += skip
			if _, ok := parseHeader(window[i:n], boot, uint32(at)+uint32(i)); ok {
				return at + int64(i), unread, nil
			}
		}
	}
	return size, unread, nil
}

var errMismatch = errors.New("the bytes do not match their hash")

var blockBuffers = sync.Pool{New: func() any { return new([wire.BlockSize]byte) }}

// matches reports whether a block, as it is stored, has this hash.
func matches(stored []byte, compressed bool, hash wire.Hash) bool {
	if len(stored) > wire.BlockSize {
		return false
	} else if !compressed {
		return wire.Sum(stored) == hash
	}
	buffer := blockBuffers.Get().(*[wire.BlockSize]byte)
	defer blockBuffers.Put(buffer)
	plain, err := blockcodec.Decompress(stored, buffer[:])
	return err == nil && wire.Sum(plain) == hash
}

// readData returns a record's data as it is stored, in buffer if that is big enough, once it matches its hash.
func readData(file io.ReaderAt, key wire.BlockKey, e entry, buffer []byte) ([]byte, error) {
	if cap(buffer) < int(e.length) {
		buffer = make([]byte, e.length)
	}
	data := buffer[:e.length]
	if n, err := file.ReadAt(data, int64(e.offset)+headerSize); n < len(data) {
		return nil, err
	}
	if !matches(data, e.compressed, key.Hash) {
		return nil, errMismatch
	}
	return data, nil
}
