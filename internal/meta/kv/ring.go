package kv

import (
	"bytes"
	"encoding/binary"
)

const (
	// A record is the lengths of a key and of its value, then both.
	recordHeader  = 4
	longestRecord = 1024
	absentLength  = 0xffff
)

// ring holds the newest records. Each is known by how many bytes came before it.
// With no pointers in it, the garbage collector never looks inside.
type ring struct {
	bytes     []byte // Has room past size, so that no record is split.
	size, end uint64
}

// newRing starts two turns on, so that position zero is long gone.
func newRing(size int) ring {
	return ring{bytes: make([]byte, size+longestRecord), size: uint64(size), end: 2 * uint64(size)}
}

// add returns the record's position, or zero if it is too long to keep.
func (r *ring) add(key, value []byte) (at uint64) {
	length := recordHeader + len(key) + len(value)
	if length > longestRecord {
		return 0
	}
	at, r.end = r.end, r.end+uint64(length)
	record, valueLength := r.bytes[at%r.size:], uint16(len(value))
	if value == nil {
		valueLength = absentLength
	}
	binary.LittleEndian.PutUint16(record, uint16(len(key)))
	binary.LittleEndian.PutUint16(record[2:], valueLength)
	copy(record[recordHeader+copy(record[recordHeader:], key):], value)
	return at
}

// read returns a record's value in place, unless it has been overwritten or is another key's.
func (r *ring) read(at uint64, key []byte) (value []byte, known bool) {
	if r.end-at > r.size {
		return nil, false
	}
	record := r.bytes[at%r.size:]
	keyLength, valueLength := binary.LittleEndian.Uint16(record), binary.LittleEndian.Uint16(record[2:])
	if known = bytes.Equal(record[recordHeader:][:keyLength], key); !known || valueLength == absentLength {
		return nil, known
	}
	return record[recordHeader+keyLength:][:valueLength], true
}

// aging reports whether a record that is still in use should be added again.
func (r *ring) aging(at uint64) bool { return r.end-at > r.size/2 }
