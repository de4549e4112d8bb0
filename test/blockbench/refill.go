package main

import (
	"context"
	"fmt"
	"os"
	"slices"
	"time"

	"vouch/internal/blocks/blockclient"
	"vouch/internal/demo"
	"vouch/internal/node"
)

const (
	fillTime = 10 * time.Second
	// heldShare is the part of all blocks that one of four servers holds.
	heldShare = peakCopies / 4.0
)

// smallSizes are the two thirds of the peak's blocks that have a tenth of its bytes.
var smallSizes = map[int64]int{2 << 10: 1000, 8 << 10: 1600}

// refillOf wipes one server, and times its refill and the puts that go on beside that at the peak's rate.
func refillOf(sizes map[int64]int) measurer {
	return func(ctx context.Context, running *demo.Demo, gateways []*blockclient.Client) error {
		blocks, bytes := blocksOf(sizes), 0
		for _, block := range blocks {
			data, _ := block.Smallest()
			bytes += len(data)
		}
		before, err := offer(ctx, gateways, blocks, fillTime)
		if err != nil {
			return err
		}
		server := running.Servers[slices.IndexFunc(running.Servers, func(s demo.Server) bool { return s.Role == "block" })]
		running.Children[slices.IndexFunc(running.Children, func(c *demo.Child) bool { return c.Name == server.Name })].Stop()
		if err := os.RemoveAll(server.Dir); err != nil {
			return err
		}
		wiped, err := demo.Start(server.Process)
		if err != nil {
			return err
		}
		defer wiped.Stop()
		began, ready := time.Now(), make(chan error, 1)
		var took time.Duration
		go func() {
			err := node.AwaitReady(ctx, server.Ready)
			took = time.Since(began)
			ready <- err
		}()
		var beside []time.Duration
		for len(ready) == 0 {
			times, err := offer(ctx, gateways, blocks, time.Second)
			if err != nil {
				return err
			}
			beside = append(beside, times...)
		}
		if err := <-ready; err != nil {
			return err
		}
		perSecond := heldShare * float64(len(before)) / took.Seconds()
		fmt.Printf("refilled in %.1f s, at %.0f blocks and %.1f MB a second; before, %s; beside it, %s\n",
			took.Seconds(), perSecond, perSecond*float64(bytes)/float64(len(blocks))/1e6, summary(before), summary(beside))
		return nil
	}
}
