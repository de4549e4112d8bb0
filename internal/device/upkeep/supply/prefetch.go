package supply

import (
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

// Abandon ends every prefetch, and drops what interrupted downloads have left.
func (s *Supply) Abandon() {
	s.prefetches.Abandon()
	s.DropPartway()
}

func (s *Supply) discardStage(stage *content.Stage) {
	stage.Discard()
	s.core.WantRound()
}
