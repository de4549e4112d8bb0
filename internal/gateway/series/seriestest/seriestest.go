// Package seriestest lets false servers take several commits at once from a device, over a bad network.
package seriestest

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"vouch/internal/gateway/series"
	"vouch/internal/wire"
)

// lossRate is one in how many commits behind another is lost, and as many of their replies are.
const lossRate = 16

var errNotTaken = errors.New("the commit was not taken")

// Gateway orders one device's commits. Those behind another overtake each other, and some are lost.
type Gateway struct {
	table  series.Table
	mu     sync.Mutex
	random *rand.Rand
}

// New returns a gateway whose delays and losses follow from source.
func New(source rand.Source) *Gateway { return &Gateway{random: rand.New(source)} }

func (g *Gateway) draw(n int) int {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.random.IntN(n)
}

func (g *Gateway) delay() { time.Sleep(time.Duration(g.draw(3)) * time.Millisecond) }

// Commit calls apply in the request's turn.
func (g *Gateway) Commit(ctx context.Context, request *wire.CommitRequest, apply func() (*wire.CommitReply, error)) (*wire.CommitReply, error) {
	lost := func() bool { return request.Number > 0 && g.draw(lossRate) == 0 }
	if request.Number > 0 {
		g.delay()
	}
	reply, err := g.inTurn(ctx, request, func() (*wire.CommitReply, error) {
		if lost() {
			return nil, errNotTaken
		}
		return apply()
	})
	if g.delay(); err != nil { // Either the outcome or the update may arrive first.
		return nil, err
	} else if lost() {
		return nil, errNotTaken
	}
	reply.Ordered, reply.Unlimited, reply.Stored = true, true, len(reply.Missing) > 0
	return reply, nil
}

func (g *Gateway) inTurn(ctx context.Context, request *wire.CommitRequest, apply func() (*wire.CommitReply, error)) (reply *wire.CommitReply, _ error) {
	turn, err := g.table.Join(request)
	if err != nil {
		return nil, err
	}
	defer turn.Leave()
	full := &wire.ShardCommit{Ops: make([]*wire.Op, wire.MaxCommitOps)} // So that it shares no proposal.
	_, err = turn.Propose(ctx, full, func(context.Context, *wire.ShardCommit) (_ *wire.ShardCommitReply, err error) {
		if reply, err = apply(); err == nil && len(reply.Outcomes) == 0 {
			err = errNotTaken
		}
		return &wire.ShardCommitReply{Outcomes: make([]*wire.Outcome, len(full.Ops))}, err
	})
	if reply != nil {
		return reply, nil
	}
	return nil, err
}
