package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"vouch/internal/blockcodec"
	"vouch/internal/blocks/blockclient"
	"vouch/internal/cluster"
	"vouch/internal/demo"
	"vouch/internal/sim/workload"
	"vouch/internal/wire"
)

// Each of the demo's four block servers gets what one of the reference fleet's twelve does at peak.
const (
	peakGateways = 24
	peakPuts     = 2400 // A second.
	peakCopies   = 3
	fleetStores  = 12 * 1800 // A second.
	warmTime     = 2 * time.Second
	peakTime     = 6 * time.Second
)

// peakSizes are those of workloads/peak.toml, with their counts.
var peakSizes = map[int64]int{2 << 10: 1000, 8 << 10: 1600, 32 << 10: 800, 128 << 10: 400, 512 << 10: 120, 1 << 20: 40, 4 << 20: 4}

// blocksOf makes blocks that can be used again, since each put names a new folder.
func blocksOf(sizes map[int64]int) (blocks []blockclient.Block) {
	for size, count := range sizes {
		for i := range count {
			data := workload.Content{Size: size, Seed: rand.Uint64(), Text: i%10 < 3}.Block(0)
			blocks = append(blocks, blockclient.Decoded(blockcodec.Encode(wire.Sum(data), data), data))
		}
	}
	rand.Shuffle(len(blocks), func(i, j int) { blocks[i], blocks[j] = blocks[j], blocks[i] })
	return blocks
}

// measurer plays the part of the fleet's gateways.
type measurer func(context.Context, *demo.Demo, []*blockclient.Client) error

// against measures the block servers of any vouch program.
func (measure measurer) against(ctx context.Context, dir, program string) error {
	running, err := demo.Launch(ctx, demo.Config{Program: program, Dir: filepath.Join(dir, "demo")})
	if err != nil {
		return err
	}
	defer running.Stop()
	gateways := make([]*blockclient.Client, peakGateways)
	for i := range gateways {
		admin, err := cluster.OpenAdmin(running.Admin)
		if err != nil {
			return err
		}
		defer admin.Close()
		if _, err := admin.Meta.FetchMap(ctx); err != nil {
			return err
		}
		gateways[i] = admin.Blocks.Client
	}
	return measure(ctx, running, gateways)
}

func measurePeak(ctx context.Context, running *demo.Demo, gateways []*blockclient.Client) error {
	var servers []int
	for _, child := range running.Children {
		if strings.HasPrefix(child.Name, "block") {
			servers = append(servers, child.PID)
		}
	}
	blocks := blocksOf(peakSizes)
	if _, err := offer(ctx, gateways, blocks, warmTime); err != nil {
		return err
	}
	fmt.Println("block servers:", servers)
	ownBefore, each := processorTime(os.Getpid()), make([]time.Duration, len(servers))
	for i, pid := range servers {
		each[i] = processorTime(pid)
	}
	times, err := offer(ctx, gateways, blocks, peakTime)
	if err != nil {
		return err
	}
	var perStore time.Duration
	for i, pid := range servers {
		each[i] = ((processorTime(pid) - each[i]) * time.Duration(len(servers)) / time.Duration(peakCopies*len(times))).Round(time.Microsecond)
		perStore += each[i] / time.Duration(len(servers))
	}
	perPut := (processorTime(os.Getpid()) - ownBefore) / time.Duration(len(times))
	fmt.Printf("servers %v a store (%.1f cores at peak), client %d µs a put; %s\n", each, perStore.Seconds()*fleetStores, perPut.Microseconds(), summary(times))
	return nil
}

func summary(puts []time.Duration) string {
	slices.Sort(puts)
	return fmt.Sprintf("put p50 %.1f ms, p99 %.1f ms", puts[len(puts)/2].Seconds()*1000, puts[len(puts)*99/100].Seconds()*1000)
}

// offer puts blocks at random moments, however long each takes.
func offer(ctx context.Context, gateways []*blockclient.Client, blocks []blockclient.Block, length time.Duration) (times []time.Duration, err error) {
	var mu sync.Mutex
	var puts sync.WaitGroup
	due := time.Now()
	for n := range int(peakPuts * length.Seconds()) {
		due = due.Add(time.Duration(rand.ExpFloat64() * float64(time.Second) / peakPuts))
		time.Sleep(time.Until(due))
		puts.Go(func() {
			began := time.Now()
			failure := gateways[rand.N(len(gateways))].Put(ctx, wire.FolderID(1, rand.Uint32()), 1, blocks[n%len(blocks)])
			mu.Lock()
			defer mu.Unlock()
			if times = append(times, time.Since(began)); failure != nil {
				err = failure
			}
		})
	}
	puts.Wait()
	return times, err
}

// processorTime returns what Linux has charged to a process.
func processorTime(pid int) (total time.Duration) {
	const userField, tick = 13, 10 * time.Millisecond
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	for _, field := range strings.Fields(string(stat))[userField : userField+2] {
		ticks, _ := strconv.Atoi(field)
		total += time.Duration(ticks) * tick
	}
	return total
}
