package content

import (
	"sync"
	"time"

	"vouch/internal/clock"
)

// A large file goes to the disk while it is being written, so that its sync has little left
// to do. But nobody waits for that, so it goes one block at a time: an idle disk takes
// that at nearly full speed, and a busy one serves first whoever is waiting.

// writeOut is the blocks of a version that are on their way.
type writeOut struct {
	mu     sync.Mutex
	blocks []int
	done   chan struct{} // Nil unless they are being written.
}

func (v *Version) writeOutSoon(block int) {
	w := &v.writeOut
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.done == nil && v.store.spawn(v, v.writeOutAll) {
		w.done = make(chan struct{})
	}
	w.blocks = append(w.blocks, block)
}

func (v *Version) writeOutAll() {
	w := &v.writeOut
	w.mu.Lock()
	defer w.mu.Unlock()
	for wanted := true; wanted && len(w.blocks) > 0; {
		block := w.blocks[0]
		w.blocks = w.blocks[1:]
		w.mu.Unlock()
		wanted = v.writeBlockOut(block)
		w.mu.Lock()
	}
	close(w.done)
	w.blocks, w.done = nil, nil
}

// writeBlockOut reports whether to go on. It excludes syncs, since the kernel
// reports a dropped page once, and this call may be the one that hears of it.
func (v *Version) writeBlockOut(block int) bool {
	v.store.mu.Lock()
	retired := v.retired
	v.store.mu.Unlock()
	v.syncMu.Lock()
	defer v.syncMu.Unlock()
	if retired || v.durable.Load() || v.store.ctx.Err() != nil {
		return false
	}
	file, err := v.sides[0].open(0)
	if err == nil {
		err = file.WriteOut(blockStart(block), blockSize)
	}
	v.suspect = v.suspect || err != nil
	return err == nil
}

// AwaitWriteOut lets a sync that nobody waits for come after the version's blocks have
// taken their turns at the disk, or at the deadline.
func (v *Version) AwaitWriteOut(deadline time.Time) {
	v.writeOut.mu.Lock()
	done := v.writeOut.done
	v.writeOut.mu.Unlock()
	if done != nil {
		select {
		case <-done:
		case <-clock.After(time.Until(deadline)):
		}
	}
}
