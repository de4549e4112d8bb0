package blockclient

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"vouch/internal/blocks/placement"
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

func (r *reach) lost() bool { return r.silentFor(lostAfter) }

func (r *reach) silentFor(limit time.Duration) bool {
	since := r.doubted.Load()
	return since != nil && time.Since(*since) > limit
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
func (c *Client) Unreached() (doubted, lost []string) { return c.silentFor(-1), c.silentFor(lostAfter) }

// LongUnreached names those that no busy moment explains.
func (c *Client) LongUnreached() []string { return c.silentFor(reachTimeout) }

func (c *Client) silentFor(limit time.Duration) (names []string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, server := range c.Layout().Servers {
		if p := c.peers[endpointOf(server)]; p != nil && p.reach.silentFor(limit) {
			names = append(names, server.Name)
		}
	}
	return names
}

// CheckEnough asks every server, and says so unless those that a save needs answer and can write.
func (c *Client) CheckEnough() error {
	ctx, cancel := context.WithTimeout(c.life, reachTimeout/2)
	layout := c.Layout()
	servers := layout.Servers
	answers := make(chan *wire.Server, len(servers)) // Nil for one that cannot write.
	var asking sync.WaitGroup
	for _, server := range servers {
		asking.Go(func() {
			reply, err := wire.ProbeBlocks.Do(ctx, c.peer(server).reach.link, &wire.ProbeRequest{})
			if err != nil || reply.Problem != "" {
				server = nil
			}
			answers <- server
		})
	}
	go func() { asking.Wait(); cancel() }()
	var able []*wire.Server
	for range servers {
		if server := <-answers; server != nil {
			if able = append(able, server); layout.Safe(able) {
				return nil
			}
		}
	}
	if layout.Huddled(able) {
		return fmt.Errorf("only the block servers of zone %q answer and can write, and a save needs %d zones", able[0].Zone, placement.Quorum)
	}
	return fmt.Errorf("%d of the %d block servers answer and can write, and a save needs %d", len(able), len(servers), placement.Quorum)
}
