package scrub

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/report"
	"vouch/internal/device/store/content"
	"vouch/internal/device/tree"
)

// pass is one walk over the stored files.
type pass struct {
	Scrubber
	pace    content.Pace
	workers int
	bodies  []content.ID // If not nil, those in the store at the start, sorted.
	report  report.Scrub // Under the core's lock.
}

// checkSome checks the next few files in the order of their ids, and returns the last id.
func (p *pass) checkSome(ctx context.Context, f *tree.Folder, after uint64) (last uint64, more bool) {
	var ids []uint64
	p.Core.Locked(func() {
		for id := range p.Core.IDs(f, after) {
			if more = len(ids) == tree.Chunk; more {
				break
			}
			if last = id; last != after {
				ids = append(ids, last)
			}
		}
	})
	var group errgroup.Group
	group.SetLimit(p.workers)
	for _, id := range ids {
		group.Go(func() error {
			if faults := p.Core.CheckHeld(ctx, f.Key(id), p.pace); len(faults) > 0 {
				p.Core.Locked(func() { p.report.Damaged = append(p.report.Damaged, faults...) })
			}
			p.check(ctx, f.Key(id))
			return nil
		})
	}
	_ = group.Wait()
	return last, more
}

func (p *pass) check(ctx context.Context, k tree.Key) {
	var version *content.Version
	var size int64
	p.Core.Locked(func() {
		switch e := p.Core.Get(k); {
		case !e.Exists() || ctx.Err() != nil:
		case !e.Saved.GetPartial():
			version, size = p.Core.OpenWhole(k), entry.StoredBytes(e.Entry)
		case !e.Folder.Rebuilding && (e.Saved.Fresh || p.mayHaveParts(e.Saved.Body)):
			version = p.Core.OpenSaved(k)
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
	err := check(ctx, p.pace)
	p.Core.Locked(func() {
		p.report.Files++
		p.report.Bytes += size
		switch e := p.Core.Get(k); {
		case !e.Exists() || !entry.SameContent(e.Saved.GetContent(), checked) || ctx.Err() != nil:
		case err != nil:
			p.report.Damaged = append(p.report.Damaged, report.Problem{Path: p.Core.Path(e), Message: err.Error()})
			if !e.Saved.Partial && content.MayBeDamage(err) {
				p.Core.NoteDamaged(k, err)
			}
		case !e.Saved.Partial:
			p.Core.NoteSound(k, version)
		}
	})
}

// mayHaveParts spares the disk a question about each file on demand that was never read.
func (p *pass) mayHaveParts(body uint64) bool {
	_, listed := slices.BinarySearch(p.bodies, content.ID(body))
	return (listed || p.bodies == nil) && p.Store.BytesOnDisk(body) > 0
}
