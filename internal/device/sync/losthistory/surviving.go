package losthistory

import (
	"context"
	"iter"
	"maps"
	"slices"
	"time"

	"vouch/internal/clock"
	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/resend"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// A lost save can be sent again if each of its blocks is on this disk, with a member, or still on the servers. They keep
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
		lacking, err := c.lacking(ctx, c.Folder.Id, hashes, false)
		if cancel(); err != nil {
			break
		}
		for _, hash := range hashes {
			surviving[hash] = true
		}
		for _, hash := range lacking {
			delete(surviving, hash)
		}
		c.cfg.Progress()
	}
	c.borrow(files, surviving)
	return surviving
}

// borrow adds the blocks that an edit of a file on demand never had, since a colleague's lost save made them, if some member has them.
// One block stands for a file, whose upload fetches the rest. Members are given a while to connect. The core is not locked.
func (c *Crossing) borrow(files []*resend.File, surviving map[wire.Hash]bool) {
	type edit struct {
		file   uint64
		absent []wire.Hash
	}
	var edits []edit
	c.stranded = map[uint64]wire.Hash{}
	tree.InChunks(c.core, files, func(file *resend.File) {
		e := c.core.Get(c.Folder.Key(file.ID))
		if e.GetSaved().GetPartial() && file.Work.Wrote(e.Saved.Content) && file.LacksItsBase() && c.cfg.Store.BytesOnDisk(e.Saved.Body) > 0 {
			if absent := slices.Collect(c.absentChanges(e, file.Base(), surviving)); len(absent) > 0 {
				edits, c.stranded[file.ID] = append(edits, edit{file.ID, absent}), absent[0]
			}
		}
	})
	for began := time.Now(); len(edits) > 0 && time.Since(began) < blocksPatience; {
		ctx, cancel := context.WithTimeout(c.core.Context(), blocksPatience)
		_, err := c.cfg.Remote.Block(ctx, &wire.GetBlockRequest{Folder: c.Folder.Id, Hash: edits[0].absent[0][:]})
		if cancel(); err == nil {
			for _, hash := range edits[0].absent {
				surviving[hash] = true
			}
			delete(c.stranded, edits[0].file)
			edits, began = edits[1:], time.Now()
			c.cfg.Progress()
		} else if edits = append(edits[1:], edits[0]); !clock.Sleep(c.core.Context(), retryDelay/time.Duration(len(edits))) {
			return
		}
	}
}

// hasChanges reports whether each block in which a file differs from a base can be had from the servers or on this disk.
func (c *Crossing) hasChanges(e tree.File, base *wire.Content, onServers map[wire.Hash]bool) bool {
	for range c.absentChanges(e, base, onServers) {
		return false
	}
	return true
}

// absentChanges yields those that cannot.
func (c *Crossing) absentChanges(e tree.File, base *wire.Content, onServers map[wire.Hash]bool) iter.Seq[wire.Hash] {
	return func(yield func(wire.Hash) bool) {
		if !e.Saved.Partial {
			return
		}
		version, err := c.core.Open(e.Key)
		if err != nil {
			yield(wire.Hash{}) // No block has that hash, and nothing of this file can be sent.
			return
		}
		defer version.Close()
		for _, block := range entry.ChangedBlocks(base, e.Saved.Content) {
			if hash := e.Saved.Content.BlockHash(int(block)); !onServers[hash] {
				if _, err := version.ReadAt(c.core.LocalContext(), make([]byte, 1), int64(block)*wire.BlockSize); err != nil && !yield(hash) {
					return
				}
			}
		}
	}
}
