// Package kv is the ordered key space that metadata state machines run on.
//
// A machine can do nothing about unreadable state except stop. So the helpers
// here unwind on a storage error, and each entry point turns that back into an
// error with Catch.
package kv

import (
	"encoding/binary"
	"fmt"
)

// Reader reads keys.
type Reader interface {
	// Get returns a copy of the key's value, or nil if the key is absent.
	Get(key []byte) ([]byte, error)
	// GetAll is Get for each key. It costs less if they are absent, or near each other.
	GetAll(keys []Key) ([][]byte, error)
	// Scan visits keys in [lower, upper), ascending, until visit returns false.
	// The slices are valid only during the visit.
	Scan(lower, upper []byte, visit func(key, value []byte) bool) error
	// ScanBack is Scan, descending.
	ScanBack(lower, upper []byte, visit func(key, value []byte) bool) error
}

// Tx reads its own writes, and copies the slices that it is given.
type Tx interface {
	Reader
	Set(key, value []byte)
	Delete(key []byte)
}

// Key is built from a tag that names a table, then fields that sort as they read.
type Key []byte

// Table starts a key.
func Table(tag byte) Key { return append(make(Key, 0, 48), tag) }

// Number appends n. Like the other appends, it may share k's memory.
func (k Key) Number(n uint64) Key { return binary.BigEndian.AppendUint64(k, n) }

// Raw appends a field of fixed length, or the last field.
func (k Key) Raw(field []byte) Key { return append(k, field...) }

// Name appends a field of any length that holds no zero byte.
func (k Key) Name(name string) Key { return append(append(k, name...), 0) }

// End returns the first key past all those that begin with k.
func (k Key) End() Key {
	last := len(k) - 1
	for k[last] == 0xff {
		last-- // No tag is 0xff.
	}
	return append(k[:last:last], k[last]+1)
}

// After returns the first key past k.
func After(k []byte) Key { return append(k[:len(k):len(k)], 0) }

// LastNumber reads the number that ends a key or a value.
func LastNumber(raw []byte) uint64 { return binary.BigEndian.Uint64(raw[len(raw)-8:]) }

type failure struct{ error }

// Fail unwinds to Catch, reporting that the state cannot be used.
func Fail(format string, args ...any) { panic(failure{fmt.Errorf(format, args...)}) }

// Catch, when deferred, stores a failure in err.
func Catch(err *error) {
	switch caught := recover().(type) {
	case nil:
	case failure:
		*err = caught.error
	default:
		panic(caught)
	}
}

func check(err error, key []byte) {
	if err != nil {
		Fail("metadata at %q: %w", key, err)
	}
}

// Get is Reader.Get.
func Get(r Reader, key Key) []byte {
	value, err := r.Get(key)
	check(err, key)
	return value
}

// GetAll is Reader.GetAll.
func GetAll(r Reader, keys []Key) [][]byte {
	values, err := r.GetAll(keys)
	check(err, nil)
	return values
}

// Scan is Reader.Scan.
func Scan(r Reader, lower, upper Key, visit func(key, value []byte) bool) {
	check(r.Scan(lower, upper, visit), lower)
}

// ScanBack is Reader.ScanBack.
func ScanBack(r Reader, lower, upper Key, visit func(key, value []byte) bool) {
	check(r.ScanBack(lower, upper, visit), lower)
}

// Record is a pointer to a generated message.
type Record[T any] interface {
	*T
	UnmarshalVT([]byte) error
	UnmarshalVTUnsafe([]byte) error
}

// sharedBytes is the largest value that a record's fields point into. Whoever keeps one field keeps all of that.
const sharedBytes = 4 << 10

// Load returns the record at key, or nil.
func Load[T any, R Record[T]](r Reader, key Key) *T {
	value := Get(r, key)
	if value == nil {
		return nil
	}
	if len(value) > sharedBytes {
		return Decode[T, R](key, value)
	}
	record := new(T)
	check(R(record).UnmarshalVTUnsafe(value), key)
	return record
}

// Decode copies a record out of a scan.
func Decode[T any, R Record[T]](key, value []byte) *T {
	record := new(T)
	check(R(record).UnmarshalVT(value), key)
	return record
}

// Borrow is Decode for a record that is dropped before the visit ends.
func Borrow[T any, R Record[T]](key, value []byte) *T {
	record := new(T)
	check(R(record).UnmarshalVTUnsafe(value), key)
	return record
}

// Save stores a record, which must not be empty.
func Save(tx Tx, key Key, record interface{ MarshalVT() ([]byte, error) }) {
	value, err := record.MarshalVT()
	check(err, key)
	tx.Set(key, value)
}
