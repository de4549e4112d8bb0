package kv

import (
	"bytes"

	"github.com/RaduBerinde/btreemap"
)

// Memory is a Tx with no disk behind it. It is not safe for concurrent writes.
type Memory struct {
	tree *btreemap.BTreeMap[[]byte, []byte]
}

// NewMemory returns an empty key space.
func NewMemory() *Memory { return &Memory{btreemap.New[[]byte, []byte](32, bytes.Compare)} }

// Clone returns an independent copy, in constant time.
func (m *Memory) Clone() *Memory { return &Memory{m.tree.Clone()} }

// Len returns the number of keys.
func (m *Memory) Len() int { return m.tree.Len() }

// Get implements Reader.
func (m *Memory) Get(key []byte) ([]byte, error) {
	_, value, _ := m.tree.Get(key)
	return bytes.Clone(value), nil
}

// GetAll implements Reader.
func (m *Memory) GetAll(keys []Key) ([][]byte, error) {
	values := make([][]byte, len(keys))
	for i, key := range keys {
		values[i], _ = m.Get(key) // Cannot fail.
	}
	return values, nil
}

// Scan implements Reader.
func (m *Memory) Scan(lower, upper []byte, visit func(key, value []byte) bool) error {
	m.tree.Ascend(btreemap.GE(lower), btreemap.LT(upper))(visit)
	return nil
}

// ScanBack implements Reader.
func (m *Memory) ScanBack(lower, upper []byte, visit func(key, value []byte) bool) error {
	m.tree.Descend(btreemap.LT(upper), btreemap.GE(lower))(visit)
	return nil
}

// Set implements Tx.
func (m *Memory) Set(key, value []byte) {
	m.tree.ReplaceOrInsert(bytes.Clone(key), append([]byte{}, value...))
}

// Delete implements Tx.
func (m *Memory) Delete(key []byte) { m.tree.Delete(key) }
