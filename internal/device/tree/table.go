package tree

import "encoding/binary"

// Table is the first byte of a key in the index. A folder is a varint; every other part is eight
// bytes, big-endian. The core lists all tables, so that no two collide, and hands each part its own.
type Table byte

// Present is the value of a row whose key says everything.
var Present = []byte{1}

// Key makes a key that belongs to no folder.
func (t Table) Key(parts ...uint64) []byte {
	return appendParts(append(make([]byte, 0, 9), byte(t)), parts)
}

// In makes a key within a folder.
func (t Table) In(f *Folder, parts ...uint64) []byte {
	return appendParts(binary.AppendUvarint(append(make([]byte, 0, 32), byte(t)), f.Slot), parts)
}

func appendParts(key []byte, parts []uint64) []byte {
	for _, part := range parts {
		key = binary.BigEndian.AppendUint64(key, part)
	}
	return key
}

// LastPart returns the last eight bytes of a key.
func LastPart(key []byte) uint64 { return binary.BigEndian.Uint64(key[len(key)-8:]) }

// EncodeCount makes a value of a number.
func EncodeCount(n uint64) []byte { return binary.BigEndian.AppendUint64(nil, n) }

// DecodeCount returns zero for a row that is not there.
func DecodeCount(value []byte) uint64 {
	if len(value) != 8 {
		return 0
	}
	return LastPart(value)
}
