package files

import (
	"context"
	"errors"
	"fmt"

	"vouch/internal/device/rules/report"
	"vouch/internal/device/store/content"
	"vouch/internal/device/store/verdict"
	"vouch/internal/device/sync/losthistory"
	"vouch/internal/device/tree"
	"vouch/internal/device/upkeep/scrub"
)

// forScrub is the core as a scrub.Core.
type forScrub struct{ view }

func (c *Core) scrubber() scrub.Scrubber {
	return scrub.Scrubber{Core: forScrub{view{c}}, Index: c.index, Store: c.store, Progress: tree.Table(scrubTable), Clock: c.cfg.Clock, Logger: c.cfg.Logger}
}

// Scrub checks every stored file against its record, past the page cache, and repairs.
func (c *Core) Scrub(ctx context.Context, progress report.Progress) (report.Scrub, error) {
	if err := c.until(ctx, func() bool { return !c.inDoubt() || !c.connected.Load() }); err != nil {
		return report.Scrub{}, err
	}
	var doubtful bool
	var repaired, strays int
	var total int64
	c.locked(func() { doubtful, repaired, strays, total = c.inDoubt(), c.repaired, c.strays, c.space.WholeBytes() })
	if doubtful {
		return report.Scrub{Damaged: []report.Problem{}}, fmt.Errorf("%w, which needs a connection to the servers", errRebuilding)
	}
	// Links come first: one of them may be all that is left of a body.
	err := c.auditMirror()
	found := c.scrubber().Now(ctx, progress, total)
	c.locked(c.hearDamage)
	err = errors.Join(err, ctx.Err(), c.errands.Run(), c.finishScrub())
	c.locked(func() {
		found.Repaired, found.Strays, err = c.repaired-repaired, c.strays-strays, errors.Join(err, c.mirror.Err())
	})
	return found, err
}

// auditMirror finds the strays and the missing links under files/.
func (c *Core) auditMirror() error {
	err := c.rounds.Run(false) // The audit leaves alone what is still changing.
	c.locked(func() {
		for _, f := range c.all {
			c.mirror.Audit(f.shared())
		}
		c.retry()
	})
	return errors.Join(err, c.rounds.Run(false))
}

// finishScrub renews the records. It frees leftovers at once, since a rebuild would have to take them for lost work.
func (c *Core) finishScrub() error {
	found, err := c.bodies.Sweep()
	return errors.Join(err, c.index.Rewrite(), c.store.Rewrite(), c.rounds.Run(found))
}

func (v forScrub) EndPass() error { return errors.Join(v.c.auditMirror(), v.c.finishScrub()) }

func (v view) OpenWhole(k tree.Key) *content.Version { return v.c.openWhole(v.file(k)) }

func (v forScrub) OpenSaved(k tree.Key) *content.Version {
	version, _ := v.c.openSaved(v.file(k))
	return version
}

func (v forScrub) NoteSound(k tree.Key, version *content.Version) {
	if e := v.file(k); v.c.damaged[e.key] != nil {
		v.c.mended(e, version)
	}
}

// CheckHeld checks a held draft. One whose own pages have rotted could never be accepted, so it is lost.
func (v forScrub) CheckHeld(ctx context.Context, shared tree.Key, pace content.Pace) (faults []report.Problem) {
	c, k := v.c, ownKey(shared)
	var n *node
	var w *work
	c.locked(func() {
		if n = c.byEntry[k]; n != nil && n.work != nil && n.work.Held != "" && n.names[0] == k.id && !k.folder.Rebuilding {
			w = n.work
		}
	})
	if w == nil {
		return nil
	}
	err := w.draft.CheckStored(ctx, pace)
	if err == nil || ctx.Err() != nil {
		return nil
	}
	n.writing.Lock()
	defer n.writing.Unlock()
	c.locked(func() {
		switch {
		case n.work != w || n.orphan != nil:
		case errors.Is(err, content.ErrDamaged) && !n.openForWriting():
			c.setAside(n, verdict.Lost, "it was damaged on this disk while it was held")
			c.letGo(n)
		default:
			faults = append(faults, report.Problem{Path: c.path(c.entryOf(n)), Message: err.Error()})
		}
	})
	return faults
}

func (v forScrub) BeginPass() {
	v.c.moves().ForgetEnded(v.c.cfg.Clock().Add(-losthistory.WorkMemory))
	v.c.restores.ForgetOld()
}
