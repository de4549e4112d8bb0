package quarantine

import (
	"bytes"
	"io"
	"sync"

	"vouch/internal/wire"
)

// comparedAtOnce is how many bytes one call of Equal hashes. The next goes on from there.
const comparedAtOnce = 128 << 20

// Comparer finds the items that hold some content, a part at a time. Its zero value is ready.
type Comparer struct {
	mu     sync.Mutex
	hashes map[string][]byte // Of each item's first blocks.
}

// Equal returns the ids of the items that are known to hold what want returns for them. It skips those for which that is nil.
func (c *Comparer) Equal(s *Store, items []Item, want func(Item) *wire.Content) map[string]bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	known, equal, budget := map[string][]byte{}, map[string]bool{}, comparedAtOnce
	for _, item := range items {
		hashes := c.hashes[item.ID]
		if content := want(item); content != nil && int64(content.Size) == item.Size {
			for budget > 0 && len(hashes) < len(content.Hashes) && bytes.HasPrefix(content.Hashes, hashes) {
				index := len(hashes) / wire.HashSize
				hash, err := s.hashBlock(item.ID, index, content.BlockLength(index))
				if err != nil {
					break
				}
				hashes, budget = append(hashes, hash[:]...), budget-content.BlockLength(index)
			}
			equal[item.ID] = bytes.Equal(hashes, content.Hashes)
		}
		if hashes != nil {
			known[item.ID] = hashes
		}
	}
	c.hashes = known
	return equal
}

func (s *Store) hashBlock(id string, index, length int) (wire.Hash, error) {
	file, err := s.Open(id)
	if err != nil {
		return wire.Hash{}, err
	}
	defer file.Close()
	data := make([]byte, length)
	_, err = io.ReadFull(io.NewSectionReader(file, int64(index)*wire.BlockSize, int64(length)), data)
	return wire.Sum(data), err
}
