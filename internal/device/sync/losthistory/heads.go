package losthistory

import (
	"context"
	"time"

	"vouch/internal/clock"
	"vouch/internal/wire"
)

// AskHeads asks how far some folders' logs go, until no answer contradicts what is known of them. If one does, a snapshot is coming.
func AskHeads[F comparable](
	ctx context.Context, remote func(context.Context, *wire.HeadsRequest) (*wire.HeadsReply, error), pause time.Duration, list func(ask func(f F, id uint64, known *wire.Cursor)),
) (map[F]uint64, error) {
	for {
		request, heads := new(wire.HeadsRequest), map[F]uint64{}
		var asked []F
		var known []*wire.Cursor
		list(func(f F, id uint64, cursor *wire.Cursor) {
			asked, known, request.Folders = append(asked, f), append(known, cursor), append(request.Folders, id)
		})
		if len(asked) == 0 {
			return heads, nil
		}
		if reply, err := remote(ctx, request); err == nil && len(reply.Heads) == len(asked) {
			for i, f := range asked {
				if !Contradicts(reply.Heads[i], known[i]) {
					heads[f] = reply.Heads[i].GetSeq()
				}
			}
			if len(heads) == len(asked) {
				return heads, nil
			}
		}
		if !clock.Sleep(ctx, pause) {
			return nil, ctx.Err()
		}
	}
}
