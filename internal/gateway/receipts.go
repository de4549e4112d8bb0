package gateway

import (
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"vouch/internal/wire"
)

const (
	// receiptCount covers a quarter of a terabyte of uploads in progress.
	receiptCount = 1 << 16
	receiptTime  = 10 * time.Minute
)

// receipt says that the servers wrote or re-read a block for this device's
// coming commit, which therefore need not have it read again.
type receipt struct {
	folder uint64
	hash   wire.Hash
	device *device
}

type receipts struct {
	mu    sync.Mutex
	given *simplelru.LRU[receipt, time.Time]
}

func newReceipts() *receipts {
	given, _ := simplelru.NewLRU[receipt, time.Time](receiptCount, nil) // Fails only on a size below one.
	return &receipts{given: given}
}

func (r *receipts) give(folder uint64, d *device, hashes []wire.Hash) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, hash := range hashes {
		r.given.Add(receipt{folder, hash, d}, time.Now())
	}
}

func (r *receipts) has(folder uint64, d *device, hash wire.Hash) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	given, ok := r.given.Peek(receipt{folder, hash, d})
	return ok && time.Since(given) < receiptTime
}

func (r *receipts) spend(folder uint64, d *device, lists ...[]wire.Hash) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, hashes := range lists {
		for _, hash := range hashes {
			r.given.Remove(receipt{folder, hash, d})
		}
	}
}
