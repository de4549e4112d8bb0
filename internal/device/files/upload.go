package files

import (
	"context"
	"slices"
	"time"

	"vouch/internal/device/rules/outbox"
	"vouch/internal/device/store/content"
	"vouch/internal/device/sync/sending"
	"vouch/internal/wire"
)

// maxReadFailures is how often a save's own disk may fail it before it counts as lost.
const maxReadFailures = 2

const (
	damagedUnsent = "it was damaged on this disk before it could be sent"
	partlyAbsent  = "it was on demand, and a part of it is neither here nor on the servers"
)

// upload is an op whose blocks the syncer is reading.
type upload struct {
	*sending.Reader
	core  *Core
	op    *op
	first bool // No earlier op of its file was queued when it began.
}

func (c *Core) readerOf(o *op, version *content.Version, confirms bool) *sending.Reader {
	e := c.get(o.key())
	return &sending.Reader{
		Folder: o.folder.Id, Version: version, Disk: c.cfg.Disk, Search: c.supply.Search, Confirms: confirms, Within: c.supply.WithoutWaiting, Progress: c.space.NoteSent,
		MayBeLent: o.SendsAgain() || e != nil && e.Saved.GetPartial(),
	}
}

// NextUpload waits for blocks to send.
func (c *Core) NextUpload(ctx context.Context) (*outbox.Upload, error) {
	for {
		var next *outbox.Upload
		c.locked(func() {
			c.rules.Sift()
			if next = c.takeUpload(); next == nil {
				next = c.takeEarlyUpload()
			}
		})
		if next != nil {
			c.outbox.Uploadable.Raise()
			return next, nil
		}
		if err := c.awaitSignal(ctx, c.outbox.Uploadable); err != nil {
			return nil, err
		}
	}
}

// Uncommitted lists the blocks that have been offered, and that no revision names yet.
func (c *Core) Uncommitted() []outbox.Uncommitted {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.outbox.Uncommitted()
}

func (c *Core) takeUpload() *outbox.Upload {
	if c.rounds.IsRelinking() {
		return nil
	}
	isFirst := func(o *op) bool { return c.queued[o.key()][0] == o }
	o, next := c.outbox.TakeUpload(func(o *op) bool {
		return !c.mayLeave(o) || o.rotten && !isFirst(o) || o.folder.Rebuilding && o.tracked == nil && o.Bytes.GetBody() != 0 || o.folder.queue.WaitsItsTurn(o) || !c.mend(o)
	})
	if next == nil {
		return nil
	}
	if o.rotten && o.helpedAt.Before(o.triedAt) {
		o.failures = 1 // Those ahead were all lost, so what it found then still stands.
	}
	o.triedAt = time.Now()
	u := &upload{op: o, core: c, first: isFirst(o), Reader: c.readerOf(o, c.bytesOf(o), o.failures > 0)}
	u.TroubleSince = o.troubleSince
	next.Read, next.Patch, next.Finish, next.Splice = u.Read, u.Patch, u.finish, c.space.Stock.Splicer(o.key().shared(), next)
	next.Permit = c.permit(func() bool { return c.mayLeave(o) })
	return next
}

// mayLeave reports whether an op's bytes may be sent just now. Whatever keeps a queued file here drops its ops.
func (c *Core) mayLeave(o *op) bool { return o.State != outbox.Gone && !c.awaitsCatchUp(o.key()) }

// mayLeaveEarly is mayLeave for a block of a node's draft, or of the save that this has become.
func (c *Core) mayLeaveEarly(n *node, k key, block sending.Hashed) bool {
	if n.work != nil && n.work.draft == block.Draft {
		return c.intent.MayLeaveEarly(n) && !c.awaitsCatchUp(c.entryOf(n).key)
	}
	return slices.ContainsFunc(c.queued[k], func(o *op) bool { return block.IsIn(o.Op.Content) && c.mayLeave(o) })
}

// permit makes an outbox.Upload.Permit.
func (c *Core) permit(mayLeave func() bool) func() bool {
	return func() (may bool) {
		c.locked(func() { may = !c.closed && mayLeave() })
		return may
	}
}

// describeBlocks runs as a save is queued, before its own entry claims its blocks.
func (c *Core) describeBlocks(o *op) {
	o.Copied = len(o.Blocks) > 0 && !o.saved.IsZero() && c.space.Stock.IsCopy(o.folder.shared(), o.Op.Content, int(o.Blocks[0]))
	if o.saved.IsZero() || o.tracked == nil || o.Op.Content.GetSize() <= wire.MaxInlineBlockBytes {
		return
	}
	o.Whole = !o.tracked.Version.IsEdit()
	o.Unique = len(o.Blocks) <= outbox.UnaskedBlocks &&
		!slices.ContainsFunc(o.Blocks, func(index uint32) bool {
			return c.supply.HasHolder(o.folder.shared(), o.Op.Content.BlockHash(int(index)))
		})
}

// passTurn runs as an op leaves its file's queue.
func (c *Core) passTurn(gone, next *op) {
	if gone.Outcome != nil {
		next.helpedAt = time.Now()
	} else if gone.helpedAt.After(next.helpedAt) {
		next.helpedAt = gone.helpedAt
	}
	if next.rotten {
		c.outbox.Uploadable.Raise()
	}
}

// takeEarlyUpload offers a full block of a draft. No revision names it until the draft is sealed.
func (c *Core) takeEarlyUpload() *outbox.Upload {
	for {
		hashed, ok := c.reports.TakeHashed()
		if !ok {
			return nil
		}
		for n := range c.working {
			if n.work.draft == hashed.Draft && n.folder.queue.MayUploadEarly() && c.entryOf(n) != nil {
				k := c.entryOf(n).key
				read := func(ctx context.Context, block outbox.Block) ([]byte, error) {
					c.space.NoteSent() // Its turn has come, so an earlier block has left.
					return hashed.Draft.ReadBlock(ctx, block.Index, block.Hash)
				}
				next := &outbox.Upload{
					Folder: n.folder.Id, ID: n.work.Id, Blocks: []outbox.Block{hashed.Block}, Read: read, Recycle: content.Recycle,
					Unasked: n.folder.queue.HasRoom() && hashed.Index < outbox.UnaskedBlocks && !c.supply.HasHolder(n.folder.shared(), hashed.Hash),
				}
				next.Splice = c.space.Stock.Splicer(k.shared(), next)
				next.Permit = c.permit(func() bool { return c.mayLeaveEarly(n, k, hashed) })
				return next
			}
		}
	}
}

func (u *upload) finish(err error) {
	if u.Version != nil {
		u.Version.Close()
	}
	c, o := u.core, u.op
	c.mu.Lock()
	defer c.unlock()
	c.announceChange()
	if u.Refused.Load() && o.troubleSince.IsZero() {
		o.troubleSince = time.Now()
	}
	// An earlier save of the file may yet give the servers the block that mends this one.
	final := u.Version == nil || u.first
	if o.rotten = u.Rotten.Load() && !final; u.Rotten.Load() && final {
		o.failures++
	}
	switch {
	case o.State != outbox.Uploading:
	case err == nil:
		o.failures = 0
	case o.failures >= maxReadFailures && o.Bytes.GetPartial() && o.tracked == nil && c.store.BytesOnDisk(o.Bytes.Body) == 0:
		c.giveUpAbsent(o)
	case o.failures >= maxReadFailures && o.Bytes.GetPartial():
		c.giveUp(o, partlyAbsent)
	case o.failures >= maxReadFailures, u.Version == nil && o.failures > 0 && o.folder.Rebuilding: // Applications are waiting.
		c.giveUp(o, damagedUnsent)
	}
	c.outbox.FinishUpload(o, err)
}

// giveUpAbsent forgets a save that only gave content on demand another name. This disk never had it, so there is nothing to keep or to blame.
func (c *Core) giveUpAbsent(o *op) {
	c.notify(c.pathAt(o.folder, o.Op.Place), "a file on demand was moved or copied here, and that was undone because the servers no longer have its content")
	c.unwind(o)
}
