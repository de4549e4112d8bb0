package files

import (
	"io/fs"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/outbox"
	"vouch/internal/device/store/anchor"
	"vouch/internal/device/tree"
	"vouch/internal/device/upkeep/rounds"
)

// forRounds is the core as a rounds.Core.
type forRounds struct{ view }

func (c *Core) newRounds(anchored *anchor.Anchor) *rounds.Rounds {
	return rounds.New(rounds.Config{
		Core: forRounds{view{c}}, Disk: c.cfg.Disk, Index: c.index, Store: c.store, Anchor: anchored,
		Bodies: c.bodies, Errands: c.errands, Mirror: c.mirror, Waiting: c.waiting, Wanted: outbox.Signal(c.unsettled), Logger: c.cfg.Logger,
	})
}

func (v forRounds) HasDamage() bool  { return len(v.c.damaged) > 0 }
func (v forRounds) WantUploads()     { v.c.outbox.Uploadable.Raise() }
func (v forRounds) FreeMaps()        { v.c.freeMaps() }
func (v forRounds) SyncIndex() error { return v.c.syncIndex() }

func (v forRounds) WantRetry() {
	v.c.retryNow = true
	v.WantUpkeep()
}

func (v forRounds) Scrub() error {
	_, err := v.c.Scrub(v.c.ctx, nil)
	return err
}

func (v forRounds) EditSaves(k tree.Key, version uint64, edit func(*entry.Stored)) {
	e := v.file(k)
	for _, stored := range e.Copies() {
		if stored.Version == version {
			edit(stored)
		}
	}
	if e.Agreed == nil && e.Earlier == nil && v.c.due[e.key].Change != nil {
		v.c.saveQuietly(e) // It is judged when its wait ends.
	} else {
		v.c.save(e)
	}
}

// NoteLacking leaves no file to the mirror: an edit or an arrival could first make its body anew, with only its own blocks.
func (v forRounds) NoteLacking(k tree.Key) { v.c.damaged[ownKey(k)] = fs.ErrNotExist }
