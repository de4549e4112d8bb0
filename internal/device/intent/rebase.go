package intent

import (
	"context"
	"time"

	"vouch/internal/device/content"
	"vouch/internal/device/entry"
	"vouch/internal/device/seen"
	"vouch/internal/wire"
)

// rebasePatience is how long a write waits for DraftOf.
const rebasePatience = 10 * time.Second

// History asks the servers for revisions.
type History func(context.Context, *wire.HistoryRequest) (*wire.HistoryReply, error)

// DraftOf returns a copy of the revision that a program knows, or nil if that cannot be had.
func DraftOf(ctx context.Context, history History, store *content.Store, name content.Name, known seen.Record) *content.Draft {
	ctx, cancel := context.WithTimeout(ctx, rebasePatience)
	defer cancel()
	reply, _ := history(ctx, &wire.HistoryRequest{Folder: name.Folder, Revision: known.Revision[:]})
	if len(reply.GetRevisions()) != 1 || entry.SumOf(reply.Revisions[0].Content) != known.Content {
		return nil
	}
	return store.DraftOf(ctx, name, reply.Revisions[0].Content)
}
