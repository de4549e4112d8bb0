package blockclient

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"vouch/internal/clock"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

const (
	// lostAfter is how long a doubted server has to answer an empty question.
	lostAfter    = 500 * time.Millisecond
	reachTimeout = 5 * time.Second
	reachPause   = 200 * time.Millisecond
)

// reach tells a server that is out of reach from one that is only busy.
type reach struct {
	link    *rpc.Client // Its own, so that the question waits behind no blocks.
	asking  atomic.Bool
	doubted atomic.Pointer[time.Time] // Nil once it has answered.
}

func (r *reach) lost() bool {
	since := r.doubted.Load()
	return since != nil && time.Since(*since) > lostAfter
}

// doubt asks after a server until it answers, or leaves the cluster.
func (c *Client) doubt(p *peer) {
	r := &p.reach
	if r.asking.Swap(true) {
		return
	}
	r.doubted.Store(new(time.Now()))
	go func() {
		defer r.asking.Store(false)
		for r.doubted.Load() != nil && c.life.Err() == nil {
			ctx, cancel := context.WithTimeout(c.life, reachTimeout)
			_, err := wire.ProbeBlocks.Do(ctx, r.link, &wire.ProbeRequest{})
			cancel()
			if err == nil || !slices.ContainsFunc(c.Layout().Servers, p.is) {
				r.doubted.Store(nil)
			}
			clock.Sleep(c.life, reachPause)
		}
	}()
}

// Unreached names the servers that have not answered since they were last slow
// or failed, and those of them that have had ample time to.
func (c *Client) Unreached() (doubted, lost []string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, server := range c.Layout().Servers {
		if p := c.peers[endpointOf(server)]; p != nil && p.reach.doubted.Load() != nil {
			if doubted = append(doubted, server.Name); p.reach.lost() {
				lost = append(lost, server.Name)
			}
		}
	}
	return doubted, lost
}

// CheckEnough asks every server, and says so unless the two that a save needs answer and can write.
func (c *Client) CheckEnough() error {
	const needed = 2
	ctx, cancel := context.WithTimeout(c.life, reachTimeout/2)
	servers := c.Layout().Servers
	answers := make(chan bool, len(servers))
	var asking sync.WaitGroup
	for _, server := range servers {
		asking.Go(func() {
			reply, err := wire.ProbeBlocks.Do(ctx, c.peer(server).reach.link, &wire.ProbeRequest{})
			answers <- err == nil && reply.Problem == ""
		})
	}
	go func() { asking.Wait(); cancel() }()
	answered := 0
	for range servers {
		if <-answers {
			if answered++; answered == needed {
				return nil
			}
		}
	}
	return fmt.Errorf("%d of the %d block servers answer and can write, and a save needs %d", answered, len(servers), needed)
}
