package syncer

import (
	"context"

	"vouch/internal/device/rules/fetch"
	"vouch/internal/device/rules/outbox"
	"vouch/internal/splice"
	"vouch/internal/wire"
)

var _ fetch.Parts = (*Syncer)(nil)

// putSplice reports whether the servers have the block now. Whatever went wrong, sending it whole is the remedy or says why not.
// Members are not told of it ahead, or they would fetch it whole.
func (s *Sender) putSplice(ctx context.Context, upload *outbox.Upload, block outbox.Block, data []byte) bool {
	var found *wire.Splice
	if upload.Patch != nil {
		patch, _ := upload.Patch(ctx, block.Index)
		found = splice.FromPatch(block.Hash, patch.GetPatch(), data)
	}
	if found == nil && upload.Splice != nil {
		found = upload.Splice(block, data)
	}
	return found != nil && s.up.passInTurn(ctx, upload.Folder, found.SizeVT()) == nil &&
		s.gateway.PutSplice(ctx, &wire.PutSpliceRequest{Folder: upload.Folder, Splice: found}) == nil
}

// Part implements fetch.Parts.
func (s *Syncer) Part(ctx context.Context, request *wire.PartRequest) (*wire.Part, error) {
	return whileOnline(ctx, s.reach, func(ctx context.Context) (*wire.Part, error) {
		part, err := s.link.GetPart(ctx, request)
		if err != nil {
			return nil, err
		}
		return part, s.down.pass(ctx, len(part.Data), true)
	})
}

// Splice implements fetch.Parts.
func (s *Syncer) Splice(ctx context.Context, request *wire.GetSpliceRequest) (*wire.Splice, error) {
	return whileOnline(ctx, s.reach, func(ctx context.Context) (*wire.Splice, error) {
		found, err := s.link.GetSplice(ctx, request)
		if err != nil {
			return nil, err
		}
		return found, s.down.pass(ctx, len(found.Data), len(found.Data) <= wire.MaxSmallBytes)
	})
}
