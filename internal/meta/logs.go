package meta

import (
	"context"

	"vouch/internal/meta/folder"
	"vouch/internal/meta/kv"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// logsBytes ends a reply early, since each page may be as large.
const logsBytes = 1 << 20

// logs reads pages for a crowd, behind one barrier. A folder that cannot be read fails no other.
func (s *Server) logs(ctx context.Context, _ *rpc.Conn, request *wire.LogsRequest) (*wire.LogsReply, error) {
	if len(request.All) == 0 {
		return nil, rpc.Errorf(rpc.Invalid, "no folder is named")
	}
	shard := wire.ShardOf(request.All[0].GetFolder())
	return readShard(ctx, s, shard, func(r kv.Reader) (*wire.LogsReply, error) {
		all := &wire.LogsReply{}
		for bytes := 0; len(all.Replies) < len(request.All) && bytes < logsBytes; {
			one := request.All[len(all.Replies)]
			if err := checkOwner(shard, one.GetFolder()); err != nil {
				return nil, err
			}
			reply, err := folder.Log(r, one)
			if all.Failed = err != nil; all.Failed {
				break
			}
			all.Replies, bytes = append(all.Replies, reply), bytes+reply.SizeVT()
		}
		return all, nil
	})
}
