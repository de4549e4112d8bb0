package buckettest

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"vouch/internal/vault/bucket"
)

// Memory is a bucket that never fails.
type Memory struct {
	mu      sync.Mutex
	objects map[string][]byte
}

// NewMemory returns an empty one.
func NewMemory() *Memory { return &Memory{objects: map[string][]byte{}} }

// Bytes returns a copy of an object, or nil.
func (m *Memory) Bytes(name string) []byte {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Clone(m.objects[name])
}

// Put implements bucket.Bucket.
func (m *Memory) Put(_ context.Context, name string, data []byte) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.objects[name] = append([]byte{}, data...)
	return nil
}

// Get implements bucket.Bucket.
func (m *Memory) Get(_ context.Context, name string, offset, length int64) ([]byte, error) {
	data := m.Bytes(name)
	if data == nil {
		return nil, fmt.Errorf("%s: %w", name, bucket.ErrAbsent)
	}
	return data[min(offset, int64(len(data))):min(offset+length, int64(len(data)))], nil
}

// List implements bucket.Bucket.
func (m *Memory) List(_ context.Context, dir, after string, limit int) (objects []bucket.Object, _ error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	dir += "/"
	for name, data := range m.objects {
		if name > after && strings.HasPrefix(name, dir) {
			objects = append(objects, bucket.Object{Name: name, Size: int64(len(data))})
		}
	}
	slices.SortFunc(objects, func(a, b bucket.Object) int { return strings.Compare(a.Name, b.Name) })
	return objects[:min(limit, len(objects))], nil
}

// Delete implements bucket.Bucket.
func (m *Memory) Delete(_ context.Context, name string) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	delete(m.objects, name)
	return nil
}
