package outbox

import (
	"time"

	"vouch/internal/wire"
)

// Ages remembers when a device's latest revisions were saved. A gateway
// asks straight after it sends one, so two commits' worth is enough.
type Ages struct {
	ring [2 * wire.MaxCommitOps]ownSave
	next int
}

type ownSave struct {
	folder, seq uint64
	saved       time.Time
}

// Note takes a revision of the device's own.
func (a *Ages) Note(folder, seq uint64, saved time.Time) {
	a.ring[a.next] = ownSave{folder, seq, saved}
	a.next = (a.next + 1) % len(a.ring)
}

// Of returns zero for a revision that is not remembered.
func (a *Ages) Of(folder, seq uint64) time.Duration {
	for _, save := range &a.ring {
		if save.folder == folder && save.seq == seq && !save.saved.IsZero() {
			return time.Since(save.saved)
		}
	}
	return 0
}
