package files

import (
	"errors"
	"slices"
	"syscall"
	"time"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/outbox"
	"vouch/internal/device/sync/sending"
)

// A queue that does not move still takes memory, and its saves can still rot.

// admitSave refuses what would have the client killed for lack of memory, and again at each start.
func (c *Core) admitSave() error {
	if c.queueExceeds(c.cfg.QueueMemory) {
		return syscall.ENOSPC
	}
	return nil
}

func (c *Core) queueExceeds(n int64) bool { return n > 0 && c.outbox.Weight()+c.postponed.Weight() > n }

// examineAgain is how long a save that was found sound is trusted, while its file counts as damaged.
const examineAgain = time.Minute

// examineResting does for a damaged file's save what its upload would, if the servers refuse that for now.
func (c *Core) examineResting(e *file) {
	ops := c.queued[e.key]
	i := slices.IndexFunc(ops, func(o *op) bool { return o.Bytes != nil && entry.SameContent(o.Op.Content, e.Saved.Content) })
	if i < 0 || e.folder.queue.Deferral.Last() == nil || e.folder.Rebuilding || !ops[i].isResting() || !c.examined[ops[i]].IsZero() {
		return
	}
	o, version := ops[i], c.bytesOf(ops[i])
	if version == nil {
		return
	}
	var blocks []outbox.Block
	for _, index := range o.Blocks {
		block := outbox.BlockOf(o.Op.Content, int(index))
		// An earlier save may yet give the servers the block that mends this one.
		if !slices.ContainsFunc(ops[:i], func(earlier *op) bool { return entry.IndexOfBlock(earlier.Op.Content, block.Hash) >= 0 }) {
			blocks = append(blocks, block)
		}
	}
	if c.examined == nil {
		c.examined = map[*op]time.Time{}
	}
	c.examined[o] = time.Now()
	first, confirming := c.readerOf(o, version, false), c.readerOf(o, version, true)
	c.spawn(func() {
		defer version.Close()
		isRotten := func(block outbox.Block, reader *sending.Reader) bool {
			_, err := reader.Read(c.ctx, block)
			return errors.Is(err, outbox.ErrRotten)
		}
		if slices.ContainsFunc(blocks, func(block outbox.Block) bool { return isRotten(block, first) && isRotten(block, confirming) }) {
			c.locked(func() {
				if delete(c.examined, o); o.isResting() { // Otherwise it is being offered again just now.
					c.giveUp(o, damagedUnsent)
				}
			})
		}
	})
}

func (o *op) isResting() bool { return o.State == outbox.Ready || o.State == outbox.NeedsUpload }
