package blockclient

import (
	"context"
	"sync"

	"vouch/internal/wire"
)

// flights is the large blocks that are being put. A device that sends blocks
// early asks about them again when its file is closed, and an answer given in
// mid-flight would have them sent and stored twice.
type flights struct{ landed sync.Map } // From wire.BlockKey to chan struct{}.

// await waits for a block's flight, if there is one.
func (f *flights) await(ctx context.Context, key wire.BlockKey) {
	if landed, flying := f.landed.Load(key); flying {
		select {
		case <-landed.(chan struct{}):
		case <-ctx.Done():
		}
	}
}

func (f *flights) begin(keys []wire.BlockKey) (end func()) {
	if len(keys) == 0 {
		return func() {}
	}
	landed := make(chan struct{})
	for _, key := range keys {
		f.landed.Store(key, landed)
	}
	return func() {
		for _, key := range keys {
			f.landed.CompareAndDelete(key, landed)
		}
		close(landed)
	}
}
