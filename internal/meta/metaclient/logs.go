package metaclient

import (
	"context"
	"slices"
	"time"

	"vouch/internal/gather"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// A failed gateway's devices all ask at once. Each shard has its own line, so a slow one holds up no other's news.
const logsInCall, logCalls, logGap = 256, 4, 2 * time.Millisecond

// CatchUp is Log for one of a crowd. Callers may share a reply, so none may modify it.
func (c *Client) CatchUp(ctx context.Context, request *wire.LogRequest) (*wire.LogReply, error) {
	g := c.group(wire.ShardOf(request.Folder))
	reply, err := g.logs.Do(ctx, request)
	switch {
	case rpc.IsNotServed(err), err == nil && reply == nil: // The leader is of the seventh release, or has an error for this folder alone.
		return c.Log(ctx, request)
	case err != nil && ctx.Err() != nil:
		return nil, g.giveUp(ctx, nil)
	}
	return reply, err
}

func (c *Client) newLogLine(shard uint32) *gather.Line[*wire.LogRequest, *wire.LogReply] {
	return &gather.Line[*wire.LogRequest, *wire.LogReply]{Most: logsInCall, AtOnce: logCalls, Gap: logGap, Ask: func(ctx context.Context, questions []*wire.LogRequest) (answers []*wire.LogReply, _ error) {
		distinct, places := distinctLogs(questions)
		all, err := call(ctx, c, shard, bulk, wire.MetaLogs, &wire.LogsRequest{All: distinct})
		if err != nil {
			return nil, err
		} else if all.Failed {
			all.Replies = append(all.Replies, nil)
		}
		if n := len(all.Replies); n == 0 || n > len(distinct) {
			return nil, rpc.Errorf(rpc.Invalid, "shard %d answered %d questions about logs with %d pages", shard, len(distinct), n)
		}
		for ; len(places) > 0 && places[0] < len(all.Replies); places = places[1:] {
			answers = append(answers, all.Replies[places[0]])
		}
		return answers, nil
	}}
}

// distinctLogs also returns each question's place among them. A folder's members mostly ask the same.
func distinctLogs(questions []*wire.LogRequest) (distinct []*wire.LogRequest, places []int) {
	for _, q := range questions {
		place := slices.IndexFunc(distinct, q.EqualVT)
		if place < 0 {
			place, distinct = len(distinct), append(distinct, q)
		}
		places = append(places, place)
	}
	return distinct, places
}
