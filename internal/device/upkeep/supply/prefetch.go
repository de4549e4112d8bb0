package supply

import (
	"context"

	"vouch/internal/device/rules/fetch"
	"vouch/internal/device/store/content"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// Prefetch hears of a block that a commit will probably name soon.
func (s *Supply) Prefetch(incoming *wire.Incoming) {
	f := tree.FolderWithID(s.core, incoming.Folder)
	run := s.prefetches.Announce(incoming, func() bool {
		return f != nil && !s.core.IsClosed() && !f.Rebuilding && s.Space.WantsEverything(f)
	})
	if run == nil {
		return
	}
	name := content.Name{Folder: f.Id, Path: f.Name}
	stage := func() (*content.Stage, error) { return s.Store.Stage(name) }
	s.core.Spawn(func() {
		run(new(Sources).Within(s.core.Context()), fetch.Staging[*content.Stage]{New: stage, Discard: s.discardStage, Room: s.Space.DiskRoom})
	})
}

// AbandonPrefetches ends them all.
func (s *Supply) AbandonPrefetches() { s.prefetches.Abandon() }

func (s *Supply) discardStage(stage *content.Stage) {
	stage.Discard()
	s.core.WantRound()
}

// Download runs with the core unlocked, within its sources. It builds on a prefetch if that has most of the file.
// Otherwise the base may be the better start, and the prefetch only lends its blocks.
func (s *Supply) Download(ctx context.Context, name content.Name, from *Sources) (*content.Version, error) {
	var matches int
	if from.Inline == nil {
		from.stage, matches = s.prefetches.Claim(name.Folder, from.Want)
	}
	if stage := from.stage; stage != nil {
		defer s.discardStage(stage)
		if 2*matches > wire.BlockCount(from.Want.Size) {
			if from.stage = nil; from.Base != nil {
				from.Donors, from.Base, from.Have = append(from.Donors, from.Base), nil, nil
			}
			return stage.Finish(ctx, name, from.Want, nil)
		}
	}
	return s.Store.Download(ctx, name, from.Want, from.Base, from.Inline)
}
