package blockclient

import (
	"context"
	"time"

	"vouch/internal/blocks/placement"
	"vouch/internal/blocktree"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// partPatience is how long a server has before the next is asked too.
const partPatience, partTimeout = 100 * time.Millisecond, 10 * time.Second

// errNoPart is never tried again: asking for the whole block finds out what is wrong, and has more ways around it.
var errNoPart = rpc.Errorf(rpc.NotFound, "no server gave that part promptly: ask for the whole block")

// GetPart returns some of a block's bytes, checked against its hash.
func (c *Client) GetPart(ctx context.Context, request *wire.PartRequest) (*wire.Part, error) {
	if err := blocktree.CheckRequest(request); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, partTimeout)
	defer cancel()
	peers := c.sources(wire.Hash(request.Hash))
	peers = peers[:min(placement.Copies, len(peers))]
	answers := make(chan *wire.Part, len(peers))
	for asked, failed := 0, 0; failed < len(peers); {
		if asked < len(peers) {
			go askForPart(ctx, peers[asked], request, answers)
			asked++
		}
		select {
		case part := <-answers:
			if part != nil {
				return part, nil
			}
			failed++
		case <-time.After(partPatience):
		}
	}
	return nil, errNoPart
}

func askForPart(ctx context.Context, p *peer, request *wire.PartRequest, answers chan<- *wire.Part) {
	over := p.reading
	if request.Length > wire.MaxSmallBytes {
		over = p.largeLink()
	}
	part, _ := wire.ReadPart.Do(ctx, over, request)
	if blocktree.Verify(request, part) != nil {
		part = nil
	}
	answers <- part
}
