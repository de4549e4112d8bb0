package intent

import (
	"bytes"
	"context"
	"slices"
	"time"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/seen"
	"vouch/internal/device/store/content"
	"vouch/internal/doubt"
	"vouch/internal/wire"
)

const (
	// rebasePatience is how long a write or a save waits for the revision that a patch was meant for.
	rebasePatience = 10 * time.Second
	// maxPatchBytes bounds the memory of a Patch. Each write counts as a page at least.
	maxPatchBytes, minWriteBytes = 16 << 20, 4 << 10
)

// Patch is a stale program's writes, which mean something only on the revision that it knows.
type Patch struct {
	// MayBeRedone begins an output, and may yet overwrite all of it. That must leave nothing of an older revision.
	MayBeRedone bool

	known  seen.Record
	by     Process
	within int64 // The size of the colleague's revision, from which an offset at its end may have come.
	writes []Edit
	bytes  int
	// isMixed says that a change may rest on the colleague's bytes, so that the writes cannot be repeated.
	isMixed bool
}

func (p *Patch) add(change Edit) {
	p.bytes += max(len(change.Data), minWriteBytes)
	if p.isMixed = p.isMixed || change.Data == nil || change.End > p.within || p.bytes > maxPatchBytes; p.isMixed {
		p.writes = nil
		return
	}
	change.Data = bytes.Clone(change.Data)
	p.writes = append(p.writes, change)
}

// noteLater takes each edit after a draft's first. p may be nil.
func (p *Patch) noteLater(by Process, h *Handle, change Edit) {
	if p != nil {
		p.isMixed = p.isMixed || by != p.by || h.mayHaveShown()
		p.add(change)
	}
}

// Mix runs after the edit that began a patch on other bytes than its program knows.
func (w *Draft) Mix(patch *Patch) {
	patch.isMixed = patch.isMixed || w.Changes > 1 // Another edit came first.
	w.Mixes, w.Patch = true, patch
}

// IsRepeatable reports a draft that is nothing but its Patch.
func (w *Draft) IsRepeatable() bool { return w.Patch != nil && !w.Patch.isMixed && w.Held == "" }

// Repeat returns the revision that the program knows with its writes made, open and synced, or nil.
func (p *Patch) Repeat(ctx context.Context, history History, store *content.Store, name content.Name) *content.Version {
	draft := p.Base(ctx, history, store, name)
	if draft == nil {
		return nil
	}
	fails := func(write Edit) bool {
		return write.Offset > draft.Size() || draft.WriteAt(ctx, write.Data, write.Offset) != nil
	}
	if !slices.ContainsFunc(p.writes, fails) && draft.Sync() == nil {
		if version, err := draft.Seal(); err == nil {
			return version
		}
	}
	draft.Discard()
	return nil
}

// History asks the servers for revisions.
type History func(context.Context, *wire.HistoryRequest) (*wire.HistoryReply, error)

// Base returns a copy of the revision that the program knows, or nil if that cannot be had.
func (p *Patch) Base(ctx context.Context, history History, store *content.Store, name content.Name) *content.Draft {
	ctx, cancel := context.WithTimeout(ctx, rebasePatience)
	defer cancel()
	reply, _ := history(ctx, &wire.HistoryRequest{Folder: name.Folder, Revision: p.known.Revision[:]})
	if len(reply.GetRevisions()) != 1 || entry.SumOf(reply.Revisions[0].Content) != p.known.Content {
		return nil
	}
	return store.DraftOf(ctx, name, reply.Revisions[0].Content)
}

// Reasons lists those to mark it, with one more that may be empty, should it come back from a crash as a save.
func (w *Draft) Reasons(more string) []string {
	reasons := w.Marks.With(more)
	if w.Mixes && !w.Truncated {
		return append(slices.Clip(reasons), doubt.Mixed)
	}
	return reasons
}
