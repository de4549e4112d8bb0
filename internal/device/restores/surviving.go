package restores

import (
	"context"
	"maps"
	"slices"
	"time"

	"vouch/internal/device/entry"
	"vouch/internal/device/resend"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// A lost save can be sent again if each of its blocks is on this disk or still on the servers. They keep
// those of a recovery, of a copy within the folder, and of a copy whose source a repeated purge destroys.

// blocksPatience bounds a question about blocks, since the folder's lookups wait for its snapshot.
const blocksPatience = 10 * time.Second

// survivingBlocks returns what the servers have of this device's lost saves that are not whole here.
// Without an answer a block counts as lost, which spares what its save may have been a copy of. The core is not locked.
func (c *Crossing) survivingBlocks(files []*resend.File) map[wire.Hash]bool {
	surviving, asked := resend.BlocksOf(c.own), map[wire.Hash]bool{}
	tree.InChunks(c.core, files, func(file *resend.File) {
		e := c.core.Get(c.Folder.Key(file.ID))
		if !e.GetSaved().GetPartial() || !file.Work.Wrote(e.Saved.Content) || file.IsKept() {
			return
		}
		for _, block := range entry.ChangedBlocks(file.Base(), e.Saved.Content) {
			if hash := e.Saved.Content.BlockHash(int(block)); !surviving[hash] {
				asked[hash] = true
			}
		}
	})
	for hashes := range slices.Chunk(slices.Collect(maps.Keys(asked)), wire.MaxBlockBatch) {
		ctx, cancel := context.WithTimeout(c.core.Context(), blocksPatience)
		reply, err := c.cfg.Remote.Heads(ctx, &wire.HeadsRequest{Folders: []uint64{c.Folder.Id}, Blocks: wire.JoinHashes(hashes)})
		if cancel(); err != nil {
			break
		}
		for _, hash := range hashes {
			surviving[hash] = true
		}
		for _, hash := range wire.SplitHashes(reply.Lacking) {
			delete(surviving, hash)
		}
		c.cfg.Progress()
	}
	return surviving
}

// hasChanges reports whether each block in which a file differs from a base is on the servers or on this disk.
func (c *Crossing) hasChanges(e tree.File, base *wire.Content, onServers map[wire.Hash]bool) bool {
	if !e.Saved.Partial {
		return true
	}
	version, err := c.core.Open(e.Key)
	if err != nil {
		return false
	}
	defer version.Close()
	return !slices.ContainsFunc(entry.ChangedBlocks(base, e.Saved.Content), func(block uint32) bool {
		if onServers[e.Saved.Content.BlockHash(int(block))] {
			return false
		}
		_, err := version.ReadAt(c.core.LocalContext(), make([]byte, 1), int64(block)*wire.BlockSize)
		return err != nil
	})
}
