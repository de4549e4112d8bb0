package kv

import (
	"bytes"
	"cmp"
	"hash/crc32"
	"slices"
	"strings"
	"sync"
)

// Finding is what a key held at some moment. A nil value means that it was absent.
type Finding struct {
	Key   Key
	Value []byte
}

// Cache answers Gets from memory when it can. It remembers the recent small values
// of some tables, and can be told what others have looked up.
// It is right only while every write goes through it, and every Tx that it
// wraps is committed. Only Peek and Over may be called concurrently with the rest.
type Cache struct {
	Tx
	tables string
	rare   map[byte]*rareTable

	index, first uint64    // Positions in the log: being applied, and the first seen.
	findings     []Finding // In order.
	foundAt      uint64

	mu    sync.Mutex
	slots []slot
	ring  ring
}

// slot serves every key with one hash.
type slot struct {
	written uint64 // The position in the log at which any of them was last written.
	record  uint64 // Where one of them is in the ring.
}

// bytesPerSlot keeps chance collisions rare even within the largest commit.
const bytesPerSlot = 128

// NewCache returns a cache of about that size, for the tables whose tags are listed.
// Of the rare ones, which are asked about far more keys than they have, it knows every key.
func NewCache(size int, tables, rare string) *Cache {
	c := &Cache{tables: tables, rare: map[byte]*rareTable{}, slots: make([]slot, size/bytesPerSlot), ring: newRing(size)}
	for _, tag := range []byte(rare) {
		c.rare[tag] = new(rareTable)
	}
	return c
}

// Begin puts the cache in front of tx, for applying the log's entry at index.
func (c *Cache) Begin(tx Tx, index uint64) {
	c.Tx, c.index, c.first = tx, index, cmp.Or(c.first, index)
	c.findings = nil
}

// Learn takes findings from some moment after an earlier entry was applied.
// Any key written since is looked up anyway. It keeps findings until the next Begin.
func (c *Cache) Learn(findings []Finding, after uint64) {
	if after+1 < c.first {
		return // The cache has not seen every write since.
	}
	slices.SortFunc(findings, func(a, b Finding) int { return bytes.Compare(a.Key, b.Key) })
	c.findings, c.foundAt = findings, after
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// slot is the same on every replica, so that their caches hold the same keys. A collision costs only a lookup.
func (c *Cache) slot(key []byte) *slot {
	return &c.slots[crc32.Checksum(key, castagnoli)%uint32(len(c.slots))]
}

func (c *Cache) remembers(key []byte) bool { return strings.IndexByte(c.tables, key[0]) >= 0 }

// Peek returns a copy of what is remembered of a key, which may not be committed yet.
func (c *Cache) Peek(key []byte) (value []byte, known bool) { return c.recall(c.slot(key), key) }

// Over returns a Reader that gets from the cache what it can, and so may be ahead of r. It may be used beside Apply.
func (c *Cache) Over(r Reader) Reader { return peeking{r, c} }

type peeking struct {
	Reader
	cache *Cache
}

func (p peeking) Get(key []byte) ([]byte, error) {
	if value, known := p.cache.Peek(key); known {
		return value, nil
	}
	return p.Reader.Get(key)
}

func (c *Cache) recall(s *slot, key []byte) (value []byte, known bool) {
	if !c.remembers(key) {
		return nil, false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	value, known = c.ring.read(s.record, key)
	if value = bytes.Clone(value); known && c.ring.aging(s.record) {
		s.record = c.ring.add(key, value)
	}
	return value, known
}

// Get implements Reader.
func (c *Cache) Get(key []byte) (value []byte, err error) {
	if table := c.rare[key[0]]; table != nil {
		if absent, err := table.lacks(c.Tx, key); absent || err != nil {
			return nil, err
		}
	}
	s := c.slot(key)
	if value, known := c.recall(s, key); known {
		return value, nil
	}
	at, found := slices.BinarySearchFunc(c.findings, key, func(f Finding, key []byte) int { return bytes.Compare(f.Key, key) })
	if found && s.written <= c.foundAt {
		value = bytes.Clone(c.findings[at].Value)
	} else if value, err = c.Tx.Get(key); err != nil {
		return nil, err
	}
	c.keep(s, key, value)
	return value, nil
}

// Set implements Tx.
func (c *Cache) Set(key, value []byte) {
	if c.Tx.Set(key, value); value == nil {
		value = []byte{}
	}
	c.wrote(key, value)
}

// Delete implements Tx.
func (c *Cache) Delete(key []byte) {
	c.Tx.Delete(key)
	c.wrote(key, nil)
}

func (c *Cache) wrote(key, value []byte) {
	if table := c.rare[key[0]]; table != nil {
		table.note(key, value != nil)
	}
	s := c.slot(key)
	s.written = c.index
	c.keep(s, key, value)
}

func (c *Cache) keep(s *slot, key, value []byte) {
	if c.remembers(key) {
		c.mu.Lock()
		defer c.mu.Unlock()
		if old, known := c.ring.read(s.record, key); known && len(value) > 0 && len(value) == len(old) {
			copy(old, value)
		} else {
			s.record = c.ring.add(key, value)
		}
	}
}
