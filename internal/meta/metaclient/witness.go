package metaclient

import (
	"bytes"
	"context"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"vouch/internal/clock"
	"vouch/internal/disk"
	"vouch/internal/meta/history"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// A client never uses a leader that has lost a commit which it has seen: see package history.

const (
	witnessFile     = "witness"
	witnessInterval = time.Second
	witnessPerGroup = 50 * time.Millisecond // Many shards are asked less often.
)

func (g *group) see(mark *wire.HistoryMark) {
	for {
		if kept := g.seen.Load(); g.seen.CompareAndSwap(kept, history.Later(kept, mark)) {
			return
		}
	}
}

func (g *group) witness(ctx context.Context, leader *rpc.Conn, asked *wire.HistoryMark) (*wire.WitnessReply, error) {
	reply, err := wire.MetaWitness.Do(ctx, leader, &wire.WitnessRequest{Group: g.id, Seen: g.seen.Load(), Asked: asked})
	g.see(reply.GetMark())
	return reply, err
}

// vet shows a leader the client's mark, once on each connection, since a server that goes back closes them.
func (g *group) vet(ctx context.Context, r *route, lane lane, leader *rpc.Conn) error {
	if g.seen.Load() == nil || r.vetted[lane].Load() == leader {
		return nil
	}
	select {
	case r.vetting[lane] <- struct{}{}:
		defer func() { <-r.vetting[lane] }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if r.vetted[lane].Load() == leader {
		return nil
	}
	_, err := g.witness(ctx, leader, nil)
	if err == nil {
		r.vetted[lane].Store(leader)
	}
	return err
}

func (c *Client) witness(ctx context.Context, id uint32, asked *wire.HistoryMark) (reply *wire.WitnessReply, err error) {
	err = c.onLeader(ctx, id, vital, func(ctx context.Context, leader *rpc.Conn, _ *time.Timer) error {
		reply, err = c.group(id).witness(ctx, leader, asked)
		return err
	})
	return reply, err
}

// Mark names a group's history as it is now.
func (c *Client) Mark(ctx context.Context, id uint32) (*wire.HistoryMark, error) {
	reply, err := c.witness(ctx, id, nil)
	return reply.GetMark(), err
}

// CheckHistory fails unless the cluster has all that this client has seen of it, and the shard has another's mark too.
func (c *Client) CheckHistory(ctx context.Context, shard uint32, mark *wire.HistoryMark) error {
	if _, err := c.witness(ctx, wire.ControlGroup, nil); err != nil {
		return err
	}
	reply, err := c.witness(ctx, shard, mark)
	if reply.GetLacks() {
		return rpc.Errorf(rpc.Unavailable, "that was decided in a history which shard %d has given up", shard)
	}
	return err
}

// witnessSum also keeps another cluster's file from being read.
func (c *Client) witnessSum(encoded []byte) []byte {
	sum := wire.Sum(slices.Concat(c.cfg.Dialer.Credentials.Cluster(), encoded))
	return sum[:]
}

// loadMarks skips a file that it cannot use, since there are other witnesses.
func (c *Client) loadMarks() {
	text, err := os.ReadFile(filepath.Join(c.cfg.Dir, witnessFile))
	var saved wire.WitnessFile
	if err == nil && len(text) >= wire.HashSize && bytes.Equal(text[:wire.HashSize], c.witnessSum(text[wire.HashSize:])) && saved.UnmarshalVT(text[wire.HashSize:]) == nil {
		for id, mark := range saved.Marks {
			c.group(id).see(mark)
		}
	}
}

func (c *Client) marks() map[uint32]*wire.HistoryMark {
	c.mu.Lock()
	defer c.mu.Unlock()
	marks := map[uint32]*wire.HistoryMark{}
	for id, g := range c.groups {
		if mark := g.seen.Load(); mark != nil {
			marks[id] = mark
		}
	}
	return marks
}

// Witness follows every group's history, and keeps its marks in Config.Dir, until ctx ends.
func (c *Client) Witness(ctx context.Context) {
	if c.anyMap(ctx) != nil {
		return
	}
	var asking sync.WaitGroup
	defer asking.Wait()
	groups := c.Map().Groups
	for _, group := range groups {
		asking.Go(func() {
			for ok := true; ok; ok = clock.Sleep(ctx, max(witnessInterval, time.Duration(len(groups))*witnessPerGroup)) {
				if !c.group(group.Id).committed.within(witnessInterval / 4) { // A commit's reply has a mark too.
					_, _ = c.Mark(ctx, group.Id) // A group that stops says why itself.
				}
			}
		})
	}
	var saved map[uint32]*wire.HistoryMark
	for running, failing := c.cfg.Dir != "", false; running; {
		running = clock.Sleep(ctx, witnessInterval)
		marks := c.marks()
		if maps.EqualFunc(marks, saved, (*wire.HistoryMark).EqualVT) {
			continue
		}
		encoded, _ := (&wire.WitnessFile{Marks: marks}).MarshalVT() // Cannot fail.
		err := disk.WritePrivateFile(filepath.Join(c.cfg.Dir, witnessFile), append(c.witnessSum(encoded), encoded...))
		if err == nil {
			saved = marks
		} else if !failing {
			slog.Warn("cannot keep what this server has seen of the metadata", "error", err)
		}
		failing = err != nil
	}
}
