package gateway

import (
	"slices"
	"time"

	"vouch/internal/ahead"
	"vouch/internal/gateway/cache"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// sendAhead takes the checked blocks of a commit that has its room in the window. They are counted there with their update.
func (s *Server) sendAhead(folder uint64, blocks []*wire.Block, author *device) {
	sh := s.shardOf(folder)
	if sh == nil || !slices.ContainsFunc(blocks, ahead.Pays) || s.roster.checkLease() != nil {
		return
	}
	busy, room := s.load.deliveries.Outlook(stream{folder: folder})
	sh.mu.Lock()
	defer sh.mu.Unlock()
	f, now := sh.feeds[folder], time.Now()
	if f == nil || busy {
		return // The links have better use for their time than what may yet be refused.
	}
	for _, block := range blocks {
		if room -= len(block.Data) * len(f.subscribers); room < 0 || !ahead.Pays(block) || s.cache.Owes(cache.KeyOf(folder, block)) { // Its update has overtaken it.
			continue
		}
		frame, _ := wire.DeviceUpdate.Encode(&wire.Update{Folder: folder, Blocks: []*wire.Block{block}}) // It is far below the limit.
		for _, sub := range f.subscribers {
			if sub.session.device != author && (len(block.Data) <= wire.MaxSmallBytes || !sub.session.inCrowd(folder)) {
				sub.sendAhead(wire.Hash(block.Hash), frame, now)
			}
		}
	}
}

func (sub *subscription) sendAhead(hash wire.Hash, frame rpc.Frame, now time.Time) {
	sub.ahead.Expire(now.Add(-ahead.Trusted))
	fits := sub.ahead.Len()*wire.MaxInlineBlockBytes+frame.Len() <= sub.session.allowance(now)
	if sub.takesAhead && sub.live && fits && sub.ahead.Wants(hash) && sub.keepsUp() && sub.session.conn.Send(frame) == nil {
		sub.ahead.Add(hash, frame.Len(), now)
	}
}

// lacking takes blocks in order of size. It leaves out the last ones if they have gone ahead, and returns what those took.
func (sub *subscription) lacking(inline []*wire.Block) (_ []*wire.Block, aheadBytes int) {
	for ; len(inline) > 0; inline = inline[:len(inline)-1] {
		bytes, went := sub.ahead.Take(wire.Hash(inline[len(inline)-1].Hash))
		if aheadBytes += bytes; !went {
			break
		}
	}
	return inline, aheadBytes
}
