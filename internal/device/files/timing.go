package files

import (
	"cmp"
	"context"
	"time"

	"vouch/internal/wire"
)

// AwaitShown returns once applications see a revision or a later one, or only
// a person keeps it from them. It tells the age of this device's own saves.
func (c *Core) AwaitShown(ctx context.Context, request *wire.AwaitRequest) (*wire.AwaitReply, error) {
	reply := &wire.AwaitReply{}
	var refusal error
	err := c.until(ctx, func() bool {
		f := c.folderWithID(request.Folder)
		if f == nil || !f.Member {
			refusal = errUnknownFolder
			return true
		}
		if !c.hasShown(key{f, request.File}, request.Seq) {
			return false
		}
		reply.SavedAgoNs = int64(c.ownSaves.Of(f.Id, request.Seq))
		return true
	})
	return reply, cmp.Or(err, refusal)
}

// hasShown reports whether an entry has caught up with a revision, or waits for a person.
func (c *Core) hasShown(k key, seq uint64) bool {
	behind, isBehind := c.incoming[k]
	return k.folder.Cursor.GetSeq() >= seq && (!isBehind || behind.seq > seq || c.excused(k))
}

// Lag judges a long backlog by a sample.
func (c *Core) Lag() *wire.Lag {
	c.mu.Lock()
	defer c.unlock()
	lag, seen := &wire.Lag{}, 0
	for k, behind := range c.incoming {
		if seen++; seen > maxProblems {
			lag.Files = uint32(int(lag.Files) * len(c.incoming) / maxProblems)
			break
		} else if k.folder.Member && !c.excused(k) {
			lag.Files, lag.LongestMs = lag.Files+1, max(lag.LongestMs, time.Since(behind.since).Milliseconds())
		}
	}
	return lag
}
