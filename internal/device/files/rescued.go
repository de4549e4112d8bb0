package files

import (
	"bytes"
	"io"
	"sync"

	"vouch/internal/device/quarantine"
	"vouch/internal/wire"
)

const rescuedReason = "lost: " + lostRevision

// comparedAtOnce is how many bytes one status hashes. The next goes on from there.
const comparedAtOnce = 128 << 20

// rescued is what is known of the content that was quarantined because the servers had lost it, by item.
type rescued struct {
	mu    sync.Mutex        // Taken before the core's lock.
	items map[string][]byte // The hashes of each one's first blocks.
}

// cameBack returns the ids of the rescued items whose content the servers have again at the same path.
func (c *Core) cameBack(items []quarantine.Item) map[string]bool {
	c.rescued.mu.Lock()
	defer c.rescued.mu.Unlock()
	known, back, budget := map[string][]byte{}, map[string]bool{}, comparedAtOnce
	for _, item := range items {
		if item.Reason != rescuedReason {
			continue
		}
		hashes := c.rescued.items[item.ID]
		if now := c.remoteContentAt(item.Path); now != nil && int64(now.Size) == item.Size {
			for budget > 0 && len(hashes) < len(now.Hashes) && bytes.HasPrefix(now.Hashes, hashes) {
				index := len(hashes) / len(wire.Hash{})
				hash, err := c.hashKept(item.ID, index, now.BlockLength(index))
				if err != nil {
					break
				}
				hashes, budget = append(hashes, hash[:]...), budget-now.BlockLength(index)
			}
			back[item.ID] = bytes.Equal(hashes, now.Hashes)
		}
		known[item.ID] = hashes
	}
	c.rescued.items = known
	return back
}

// remoteContentAt returns nil until it is known what the servers lost.
func (c *Core) remoteContentAt(path string) *wire.Content {
	c.mu.Lock()
	defer c.unlock()
	if e, err := c.find(path); err == nil && e != nil && e.Alive() && e.Kind == wire.Kind_FILE && !e.folder.RolledBack && !e.folder.queue.Held {
		return e.Remote.GetContent()
	}
	return nil
}

func (c *Core) hashKept(id string, index, length int) (wire.Hash, error) {
	file, err := c.quarantine.Open(id)
	if err != nil {
		return wire.Hash{}, err
	}
	defer file.Close()
	data := make([]byte, length)
	_, err = io.ReadFull(io.NewSectionReader(file, int64(index)*wire.BlockSize, int64(length)), data)
	return wire.Sum(data), err
}
