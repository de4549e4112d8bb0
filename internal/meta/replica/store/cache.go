package store

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// Most lookups are for absent keys, and a table's filter answers those without a read. But a filter
// is read whole, so it pays only while it stays cached. The cache therefore grows with the filters,
// up to a limit. Past that, lookups do without those of the last level, which are most of them.
const (
	leastCacheBytes = 256 << 20 // The memtables count against it.
	mostFilterBytes = 2 << 30
	// lastFilterBits for each key let one absent key in twenty through.
	lastFilterBits = 6
	// tableBytesPerFilterByte is on the safe side, since the tables of revisions are never filtered.
	tableBytesPerFilterByte = 80
)

// blockCache is Pebble's cache at its largest, less a reserve.
type blockCache struct {
	*pebble.Cache
	release      func()
	holdsFilters atomic.Bool // Of the last level too.
}

func newBlockCache() *blockCache {
	cache := pebble.NewCache(leastCacheBytes + mostFilterBytes)
	return &blockCache{Cache: cache, release: cache.Reserve(mostFilterBytes)}
}

// filterRoom returns the cache that so many bytes of tables need for filters, and whether that covers the last level.
func filterRoom(tableBytes int64) (bytes int64, all bool) {
	if bytes = tableBytes / tableBytesPerFilterByte; bytes <= mostFilterBytes {
		return bytes, true
	}
	return mostFilterBytes, false
}

// FitCache follows the size of the data. Calls must not overlap.
func (s *Store) FitCache() {
	room, all := filterRoom(s.db.Metrics().Total().TablesSize)
	s.cache.release()
	s.cache.release = s.cache.Reserve(int(mostFilterBytes - room))
	s.cache.holdsFilters.Store(all)
}
