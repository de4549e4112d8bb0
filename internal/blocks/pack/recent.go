package pack

import (
	"maps"
	"sync"

	"vouch/internal/wire"
)

// recentEntries is several seconds of a busy server's blocks.
const recentEntries = 8 << 10

// recent repeats the entries that changed last. Repair asks about each new block three times
// within seconds, and a map answers for a twentieth of what the database does.
type recent struct {
	mu         sync.RWMutex
	young, old map[wire.BlockKey]entry
}

func (r *recent) get(key wire.BlockKey) (e entry, found bool) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	if e, found = r.young[key]; !found {
		e, found = r.old[key]
	}
	return e, found
}

// set must follow every change to an entry, deletions included.
func (r *recent) set(changed map[wire.BlockKey]entry) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.young == nil || len(r.young) >= recentEntries {
		r.young, r.old = make(map[wire.BlockKey]entry, len(r.young)), r.young
	}
	maps.Copy(r.young, changed)
}
