package files

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"vouch/internal/device/report"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"vouch/internal/device/content"
	"vouch/internal/device/entry"
	"vouch/internal/device/verdict"
	"vouch/internal/wire"
)

// The background scrub reads a terabyte in a day and a half, and then rests.
const (
	scrubBytesPerSecond = 8 << 20
	scrubBytesPerFile   = 64 << 10 // The least that a file counts for, since each costs a seek.
	scrubStartDelay     = 5 * time.Minute
	scrubRest           = 7 * 24 * time.Hour
	scrubWorkers        = 8
)

// auditor is the state of the long jobs that compare the disk with the index.
type auditor struct {
	sweepMu   longLock            // One search for leftovers at a time. Taken before the core's lock.
	leftovers map[uint64]struct{} // Bodies in which that search has found no use yet.
	examined  map[*op]time.Time   // See examineResting.
}

// scrub is one pass over the stored files.
type scrub struct {
	*Core
	pace    content.Pace
	workers int
	bodies  []content.ID // If not nil, those in the store at the start, sorted.
	total   int64
	report  report.Scrub // Under the core's lock.
}

// Scrub checks every stored file against its record, past the page cache, and repairs.
func (c *Core) Scrub(ctx context.Context, progress report.Progress) (report.Scrub, error) {
	if err := c.until(ctx, func() bool { return !c.inDoubt() || !c.connected.Load() }); err != nil {
		return report.Scrub{}, err
	}
	s := &scrub{Core: c, workers: scrubWorkers}
	if progress != nil {
		var read atomic.Int64
		s.pace = func(_ context.Context, bytes int) error {
			done := read.Add(int64(bytes))
			progress(done, max(s.total, done))
			return nil
		}
	}
	s.report.Damaged = []report.Problem{}
	var doubtful bool
	var repaired, strays int
	c.locked(func() { doubtful, repaired, strays, s.total = c.inDoubt(), c.repaired, c.strays, c.storedBytes })
	if doubtful {
		return s.report, fmt.Errorf("%w, which needs a connection to the servers", errRebuilding)
	}
	// Links come first: one of them may be all that is left of a body.
	err := c.auditMirror()
	if bodies, err := c.store.List(); err == nil {
		s.bodies = slices.Sorted(slices.Values(bodies))
	}
	for _, f := range c.allFolders() {
		for after, more := uint64(0), true; more && ctx.Err() == nil; {
			after, more = s.checkSome(ctx, f, after)
		}
	}
	c.locked(c.hearDamage)
	err = errors.Join(err, ctx.Err(), c.runErrands(), c.finishScrub())
	c.locked(func() {
		s.report.Repaired, s.report.Strays, err = c.repaired-repaired, c.strays-strays, errors.Join(err, c.mirror.Err())
	})
	return s.report, err
}

// auditMirror finds the strays and the missing links under files/.
func (c *Core) auditMirror() error {
	err := c.settle(false) // The audit leaves alone what is still changing.
	c.locked(func() {
		for _, f := range c.all {
			c.mirror.Audit(f.shared())
		}
		c.retry()
	})
	return errors.Join(err, c.settle(false))
}

// checkSome checks the next few files in the order of their ids, and returns the last id.
func (s *scrub) checkSome(ctx context.Context, f *folder, after uint64) (last uint64, more bool) {
	var ids []uint64
	s.locked(func() {
		for k := range s.index.From(entryTable.in(f), entryTable.in(f, after)) {
			if more = len(ids) == chunk; more {
				break
			}
			if last = lastPart(k); last != after {
				ids = append(ids, last)
			}
		}
	})
	var group errgroup.Group
	group.SetLimit(s.workers)
	for _, id := range ids {
		group.Go(func() error {
			s.checkHeld(ctx, key{f, id})
			s.check(ctx, key{f, id})
			return nil
		})
	}
	_ = group.Wait()
	return last, more
}

func (s *scrub) check(ctx context.Context, k key) {
	var version *content.Version
	var size int64
	s.locked(func() {
		e := s.get(k)
		switch {
		case !e.exists() || ctx.Err() != nil:
		case !e.Saved.GetPartial():
			version, size = s.openWhole(e), entry.StoredBytes(e.Entry)
		case !e.folder.Rebuilding && (e.Saved.Fresh || s.mayHaveParts(e)):
			version, _ = s.openSaved(e)
		}
	})
	if version == nil {
		return
	}
	defer version.Close()
	checked, check := version.Manifest().Content, version.Check
	if size < int64(checked.Size) {
		check = version.CheckStored
	}
	err := check(ctx, s.pace)
	s.locked(func() {
		s.report.Files++
		s.report.Bytes += size
		switch e := s.get(k); {
		case !e.exists() || !entry.SameContent(e.Saved.GetContent(), checked) || ctx.Err() != nil:
		case err != nil:
			if s.report.Damaged = append(s.report.Damaged, report.Problem{Path: s.path(e), Message: err.Error()}); !e.Saved.Partial && content.MayBeDamage(err) {
				s.noteDamaged(e, err)
			}
		case s.damaged[k] != nil && !e.Saved.Partial:
			s.mended(e, version)
		}
	})
}

// mayHaveParts spares the disk a question about each file on demand that was never read.
func (s *scrub) mayHaveParts(e *file) bool {
	_, listed := slices.BinarySearch(s.bodies, content.ID(e.Saved.Body))
	return (listed || s.bodies == nil) && s.cachedBytes(e.Saved.Body) > 0
}

// checkHeld checks a held draft. One whose own pages have rotted could never be accepted, so it is lost.
func (s *scrub) checkHeld(ctx context.Context, k key) {
	var n *node
	var w *work
	s.locked(func() {
		if n = s.byEntry[k]; n != nil && n.work != nil && n.work.Held != "" && n.names[0] == k.id && !k.folder.Rebuilding {
			w = n.work
		}
	})
	if w == nil {
		return
	}
	err := w.draft.CheckStored(ctx, s.pace)
	if err == nil || ctx.Err() != nil {
		return
	}
	n.writing.Lock()
	defer n.writing.Unlock()
	s.locked(func() {
		switch {
		case n.work != w || n.orphan != nil:
		case errors.Is(err, content.ErrDamaged) && !n.openForWriting():
			s.setAside(n, verdict.Lost, "it was damaged on this disk while it was held")
			s.letGo(n)
		default:
			s.report.Damaged = append(s.report.Damaged, report.Problem{Path: s.path(s.entryOf(n)), Message: err.Error()})
		}
	})
}

// scrubLoop finds the rot in files that nobody reads. The index remembers how far
// it has got, so a device that is never on for long still covers everything.
func (c *Core) scrubLoop() {
	limiter := rate.NewLimiter(scrubBytesPerSecond, wire.BlockSize)
	s := &scrub{Core: c, workers: 1, pace: func(ctx context.Context, bytes int) error {
		return limiter.WaitN(ctx, max(bytes, scrubBytesPerFile))
	}}
	for delay := scrubStartDelay; c.pause(delay); delay = time.Hour {
		var due bool
		c.locked(func() {
			// A clock that went back must not put the next pass off.
			since := time.Duration(c.now() - int64(decodeCount(c.index.Get(scrubTable.key()))))
			due = !c.inDoubt() && (since < 0 || since > scrubRest)
		})
		if due {
			c.forgetOldWork()
			s.report = report.Scrub{}
			s.resume()
		}
	}
}

func (s *scrub) resume() {
	folders := s.allFolders()
	for _, f := range folders {
		var after uint64
		s.locked(func() { after = decodeCount(s.index.Get(scrubTable.in(f))) })
		for more := true; more; {
			var last uint64
			if last, more = s.checkSome(s.ctx, f, after); s.ctx.Err() != nil {
				return
			}
			after = max(after, last)
			s.locked(func() { s.index.Put(scrubTable.in(f), encodeCount(after)) })
		}
	}
	if err := errors.Join(s.auditMirror(), s.finishScrub()); err != nil {
		s.cfg.Logger.Warn("cannot finish the background scrub", "error", err)
		return
	}
	s.locked(func() {
		for _, f := range folders {
			s.index.Delete(scrubTable.in(f))
		}
		s.index.Put(scrubTable.key(), encodeCount(uint64(s.now())))
	})
}

// finishScrub renews the records. It frees leftovers at once, since a rebuild would have to take them for lost work.
func (c *Core) finishScrub() error {
	found, err := c.sweepLeftovers()
	return errors.Join(err, c.index.Rewrite(), c.store.Rewrite(), c.settle(found))
}

// sweepLeftovers makes garbage of the bodies that nothing uses, which crashes leave behind.
func (c *Core) sweepLeftovers() (found bool, err error) {
	stored, err := c.store.List()
	c.findLeftovers(stored, func() {
		for body := range c.leftovers {
			found = found || c.index.Get(garbageTable.key(body)) == nil
			c.index.Put(garbageTable.key(body), present)
		}
	})
	return found, err
}

// findLeftovers fills c.leftovers, and calls then with the core locked. A body
// that changes hands during the search is struck off by its transaction.
func (c *Core) findLeftovers(stored []content.ID, then func()) {
	c.sweepMu.Lock()
	defer c.sweepMu.Unlock()
	candidates := make(map[uint64]struct{}, len(stored))
	for _, body := range stored {
		candidates[uint64(body)] = struct{}{}
	}
	c.locked(func() { c.leftovers = candidates })
	for _, f := range c.allFolders() {
		c.skimEntries(f, func(_ uint64, p entry.Plain) bool { delete(candidates, p.Body); return false }, func(e *file) {
			for _, body := range entry.BodiesOf(e.Entry) {
				delete(candidates, body)
			}
		})
	}
	c.locked(func() {
		for body := range c.borrowers {
			delete(candidates, body)
		}
		then()
		c.leftovers = nil
	})
}
