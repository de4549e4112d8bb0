package files

import (
	"maps"
	"slices"

	"vouch/internal/device/content"
	"vouch/internal/device/entry"
	"vouch/internal/wire"
)

// The servers may have a revision and lack its blocks, as after a restore from a damaged backup.
// Members' copies are then the last, so a whole file is evicted only once its blocks have been found there.

const blocksAsked = 1024

// onServers is the content that some whole files had when the servers were seen to have it.
type onServers struct {
	contents map[key]*wire.Content
	lacking  int // Files.
}

func (o onServers) covers(e *file) bool {
	return e.Saved.Partial || o.contents[e.key] != nil && entry.SameContent(o.contents[e.key], e.Saved.Content)
}

// findOnServers runs with the core unlocked.
func (c *Core) findOnServers(keys []key) (onServers, error) {
	there, wanted := onServers{contents: map[key]*wire.Content{}}, map[uint64]map[wire.Hash][]key{}
	inChunks(c, keys, func(k key) {
		if e := c.get(k); c.evictable(e) && !e.Saved.Partial {
			there.contents[k] = e.Saved.Content
		}
	})
	for k, saved := range there.contents {
		if wanted[k.folder.Id] == nil {
			wanted[k.folder.Id] = map[wire.Hash][]key{}
		}
		for block, hash := range wire.SplitHashes(saved.Hashes) {
			if !content.IsHole(saved, block) {
				wanted[k.folder.Id][hash] = append(wanted[k.folder.Id][hash], k)
			}
		}
	}
	asked := len(there.contents)
	for folder, users := range wanted {
		for hashes := range slices.Chunk(slices.Collect(maps.Keys(users)), blocksAsked) {
			reply, err := c.cfg.Remote.Heads(c.ctx, &wire.HeadsRequest{Folders: []uint64{folder}, Blocks: wire.JoinHashes(hashes)})
			if err != nil {
				return onServers{}, errUnconfirmed
			}
			for _, hash := range wire.SplitHashes(reply.Lacking) {
				for _, k := range users[hash] {
					delete(there.contents, k)
				}
			}
		}
	}
	there.lacking = asked - len(there.contents)
	return there, nil
}
