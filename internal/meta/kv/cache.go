package kv

import (
	"bytes"
	"hash/maphash"
	"strings"
)

// slot holds one key and its value. With no pointers in it, the garbage
// collector never looks inside the cache.
type slot struct {
	keyLength, length uint8
	data              [254]byte
}

func (s *slot) holds(key []byte) bool { return bytes.Equal(s.data[:s.keyLength], key) }

// Cache remembers small values of some tables from one Tx to the next. A key
// has one slot, and takes it from whatever was there. It is right only while
// every write goes through it, and every Tx that it wraps is committed.
type Cache struct {
	Tx
	tables string
	seed   maphash.Seed
	slots  []slot
}

// NewCache returns a cache for the tables whose tags are listed.
func NewCache(slots int, tables string) *Cache {
	return &Cache{tables: tables, seed: maphash.MakeSeed(), slots: make([]slot, slots)}
}

// Over puts the cache in front of tx, in place of the last one.
func (c *Cache) Over(tx Tx) Tx {
	c.Tx = tx
	return c
}

func (c *Cache) slot(key []byte) *slot {
	if strings.IndexByte(c.tables, key[0]) < 0 {
		return nil
	}
	return &c.slots[maphash.Bytes(c.seed, key)%uint64(len(c.slots))]
}

// Get implements Reader.
func (c *Cache) Get(key []byte) ([]byte, error) {
	s := c.slot(key)
	if s != nil && s.holds(key) {
		return bytes.Clone(s.data[s.keyLength:s.length]), nil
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
	c.slot(key).keep(key, value)
}

// Delete implements Tx.
func (c *Cache) Delete(key []byte) {
	c.Tx.Delete(key)
	c.slot(key).keep(key, nil)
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
