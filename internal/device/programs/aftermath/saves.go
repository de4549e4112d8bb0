package aftermath

import (
	"context"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/format"
	"vouch/internal/device/rules/held"
	"vouch/internal/device/store/content"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// The reasons to mark a stump that has left, and a save that could wait no longer.
const (
	spoiled   = "it lacks the end that its format has, and took the place of a whole file"
	unchecked = "it may be a cut file in the place of a whole one, which could not be checked in time"
)

// checkSave ends a check, unless it returns an error.
func (w *Watch) checkSave(ctx context.Context, c *check) error {
	replaced := new(wire.Content)
	_ = replaced.UnmarshalVT(c.replaced) // It passed the index's checksum.
	if c.shape == nil {
		found, err := w.shapeOfSave(ctx, c.Key, replaced, held.ThoroughShapeOf)
		if err != nil {
			return err
		}
		c.shape = &found
	}
	shape, spoils := *c.shape, false
	if shape.MaySpoil(int64(replaced.Size)) {
		old, err := w.shapeOnServers(ctx, c.Folder, replaced)
		if err != nil {
			return err
		}
		spoils = shape.Spoils(old)
	}
	w.Core.Locked(func() {
		e, isCurrent, stayed := w.Core.Get(c.Key), w.checks[c.Key] == c, c.state == staying
		if w.end(c); !isCurrent || !e.Exists() || e.Saved.GetBeginning() || spoils && w.Core.Hold(c.Key, held.Endless, stayed) {
			return
		}
		w.Core.Unmark(c.Key, unchecked)
		if reason := shape.Misgiving(string(e.Place.Name)); reason != "" {
			w.Core.Mark(c.Key, reason)
		} else if spoils {
			w.Core.Mark(c.Key, spoiled)
		}
		if spoils && e.Draft != nil {
			w.expect(c.Key, c.replaced)
		}
	})
	return nil
}

func (w *Watch) shapeOfSave(ctx context.Context, k tree.Key, replaced *wire.Content, shapeOf shaper) (_ held.Shape, err error) {
	var version *content.Version
	fetches, isHere := false, false
	w.Core.Locked(func() {
		if e := w.Core.Get(k); e.Exists() && e.Saved != nil {
			version, err = w.Core.OpenSaved(k)
			isHere = !e.Saved.Partial
			fetches = isHere || isWorthFetching(e.Entry, replaced)
		}
	})
	if version == nil {
		return held.Unseen, err
	}
	defer version.Close()
	if isHere {
		w.readingHere.Add(1)
		defer w.readingHere.Add(-1)
	}
	size := version.Manifest().Content.GetSize()
	if fetches {
		return (&reading{ctx: ctx, source: version.ReaderAt(ctx)}).shape(shapeOf, size)
	}
	shape, _ := (&reading{ctx: ctx, source: version.ReaderAt(context.WithValue(ctx, content.NoFetchKey{}, true))}).shape(shapeOf, size)
	return shape, ctx.Err()
}

// isWorthFetching reports a file on demand that may be a stump. Its author's device has checked it
// unless it was shortened here, and has marked it unless it is too short or too blank to have a format.
func isWorthFetching(e *entry.Entry, replaced *wire.Content) bool {
	saved := e.Saved.Content
	if saved.GetSize() < format.Telling || e.Doubt().GetReason() != "" {
		return true
	}
	return saved.Size < replaced.GetSize() && entry.SharesBlocks(replaced, saved) ||
		content.IsHole(saved, 0) || saved.Size < wire.BlockSize && saved.BlockHash(0) == wire.Sum(zeros[:saved.Size])
}

var zeros [wire.BlockSize]byte

// shapeOnServers takes a file of several blocks for whole if it begins as a known format does, so it fetches one block at most.
func (w *Watch) shapeOnServers(ctx context.Context, f *tree.Folder, c *wire.Content) (held.Shape, error) {
	first, err := w.firstBlock(ctx, f, c)
	if first == nil {
		return held.Unseen, err
	}
	shape := held.ShapeOf(first, first.Size())
	if c.Size > wire.BlockSize {
		shape.End = format.Unknown
	}
	return shape, nil
}
