package kv

import (
	"bytes"
	"cmp"
	"hash/maphash"
	"slices"
	"strings"
)

// slot holds one key and its value. With no pointers in it, the garbage
// collector never looks inside the cache.
type slot struct {
	keyLength, length uint8
	data              [254]byte
}

func (s *slot) holds(key []byte) bool { return bytes.Equal(s.data[:s.keyLength], key) }

// writeSlots keeps chance collisions rare even within the largest commit.
const writeSlots = 1 << 16

// Cache answers Gets from memory when it can. It remembers small values of
// some tables, each key in one slot, and can be told of keys that are absent.
// It is right only while every write goes through it, and every Tx that it
// wraps is committed.
type Cache struct {
	Tx
	tables string
	seed   maphash.Seed
	slots  []slot

	index, first uint64             // Positions in the log: being applied, and the first seen.
	written      [writeSlots]uint64 // When a key with this hash was last written.
	absent       []Key              // In order.
	absentAt     uint64
}

// NewCache returns a cache for the tables whose tags are listed.
func NewCache(slots int, tables string) *Cache {
	return &Cache{tables: tables, seed: maphash.MakeSeed(), slots: make([]slot, slots)}
}

// Begin puts the cache in front of tx, for applying the log's entry at index.
func (c *Cache) Begin(tx Tx, index uint64) {
	c.Tx, c.index, c.first = tx, index, cmp.Or(c.first, index)
	c.absent = nil
}

// Absent says, for this entry alone, that keys were absent at some moment
// after an earlier entry was applied. Any written since are looked up anyway.
// It keeps keys.
func (c *Cache) Absent(keys []Key, after uint64) {
	if after+1 < c.first {
		return // The cache has not seen every write since.
	}
	slices.SortFunc(keys, compareKeys)
	c.absent, c.absentAt = keys, after
}

func compareKeys(a, b Key) int { return bytes.Compare(a, b) }

// find returns a key's slot, if its table has them, and when it was last written.
func (c *Cache) find(key []byte) (s *slot, written *uint64) {
	hash := maphash.Bytes(c.seed, key)
	if strings.IndexByte(c.tables, key[0]) >= 0 {
		s = &c.slots[hash%uint64(len(c.slots))]
	}
	return s, &c.written[hash%writeSlots]
}

// Get implements Reader.
func (c *Cache) Get(key []byte) ([]byte, error) {
	s, written := c.find(key)
	if s != nil && s.holds(key) {
		return bytes.Clone(s.data[s.keyLength:s.length]), nil
	}
	if _, absent := slices.BinarySearchFunc(c.absent, Key(key), compareKeys); absent && *written <= c.absentAt {
		return nil, nil
	}
	value, err := c.Tx.Get(key)
	if err == nil {
		s.keep(key, value)
	}
	return value, err
}

// Set implements Tx.
func (c *Cache) Set(key, value []byte) {
	c.Tx.Set(key, value)
	c.wrote(key, value)
}

// Delete implements Tx.
func (c *Cache) Delete(key []byte) {
	c.Tx.Delete(key)
	c.wrote(key, nil)
}

func (c *Cache) wrote(key, value []byte) {
	s, written := c.find(key)
	s.keep(key, value)
	*written = c.index
}

func (s *slot) keep(key, value []byte) {
	switch {
	case s == nil:
	case value != nil && len(key)+len(value) <= len(s.data):
		s.keyLength = uint8(copy(s.data[:], key))
		s.length = s.keyLength + uint8(copy(s.data[s.keyLength:], value))
	case s.holds(key):
		s.keyLength = 0
	}
}
