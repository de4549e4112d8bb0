package syncer

import (
	"sync/atomic"
	"time"

	"vouch/internal/wire"
)

// quickPut is the longest that a block takes alone on a link that one connection may not fill. Its round trip is then a small part.
const quickPut = 400 * time.Millisecond

// inOrder sends a file's blocks one at a time on a slow link. Side by side they would all arrive at the end, and none could spread meanwhile.
type inOrder struct {
	site  func() string // May be nil. Only in one does it matter.
	files lines[uint64]
	quick atomic.Bool
}

// begin returns in a block's turn. sent follows its answer.
func (o *inOrder) begin(file uint64, bytes int) (sent func(error)) {
	if bytes <= wire.MaxInlineBlockBytes || o.site == nil || o.site() == "" {
		return func(error) {}
	}
	leave, limit := o.files.join(file), quickPut
	if o.quick.Load() {
		leave()
		leave, limit = func() {}, fileSlots*quickPut
	}
	began := time.Now()
	return func(err error) {
		o.quick.Store(err == nil && time.Since(began) < limit)
		leave()
	}
}
