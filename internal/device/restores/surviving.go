package restores

import (
	"slices"

	"vouch/internal/device/entry"
	"vouch/internal/device/resend"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// A lost save can be sent again if each of its blocks is on this disk or still on the servers. They keep
// those of a recovery, of a copy within the folder, and of a copy whose source a repeated purge destroys.

// survivingBlocks returns what the servers have of this device's lost saves that are not whole here. The core is not locked.
func (c *Crossing) survivingBlocks(files []*resend.File) (map[wire.Hash]bool, error) {
	surviving := resend.BlocksOf(c.own)
	var asked []wire.Hash
	tree.InChunks(c.core, files, func(file *resend.File) {
		e := c.core.Get(c.Folder.Key(file.ID))
		if !e.GetSaved().GetPartial() || !file.Work.Wrote(e.Saved.Content) || file.IsKept() {
			return
		}
		for _, block := range entry.ChangedBlocks(file.Base(), e.Saved.Content) {
			if hash := e.Saved.Content.BlockHash(int(block)); !surviving[hash] {
				surviving[hash], asked = true, append(asked, hash)
			}
		}
	})
	for hashes := range slices.Chunk(asked, wire.MaxBlockBatch) {
		reply, err := c.cfg.Remote.Heads(c.core.Context(), &wire.HeadsRequest{Folders: []uint64{c.Folder.Id}, Blocks: wire.JoinHashes(hashes)})
		if err != nil {
			return nil, err
		}
		for _, hash := range wire.SplitHashes(reply.Lacking) {
			delete(surviving, hash)
		}
		c.cfg.Progress()
	}
	return surviving, nil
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
