package syncer

import (
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/outbox"
	"vouch/internal/gateway/series"
	"vouch/internal/wire"
)

// These tests run the real outbox, sender and order of commits on a false clock, so their times are counts too.

var noise = func() []byte {
	data := make([]byte, wire.BlockSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return data
}()

// distant is a gateway at the end of a link of 1 Gbit/s, with the servers behind it.
type distant struct {
	roundTrip time.Duration
	older     bool // It knows nothing of series.
	quota     bool
	series    series.Table

	mu         sync.Mutex
	free       time.Time // When the link has carried all that it was given.
	stored     map[wire.Hash]bool
	log        []uint64
	asks, sent int
}

func (g *distant) locked(do func()) {
	g.mu.Lock()
	defer g.mu.Unlock()
	do()
}

// carry shares the link among requests, except that commits queue on one connection.
func (g *distant) carry(bytes, piece int) {
	for ; bytes > 0; bytes -= piece {
		var wait time.Duration
		g.locked(func() {
			wait = max(time.Until(g.free), 0) + time.Duration(8*min(bytes, piece))
			g.free, g.sent = time.Now().Add(wait), g.sent+min(bytes, piece)
		})
		time.Sleep(wait)
	}
	time.Sleep(g.roundTrip / 2)
}

func (g *distant) store(blocks []*wire.Block) {
	time.Sleep(2*time.Millisecond + time.Duration(2*wire.DataBytes(blocks...)))
	g.locked(func() {
		for _, block := range blocks {
			g.stored[wire.Hash(block.Hash)] = true
		}
	})
}

func (g *distant) lacking(hashes []byte) (missing []byte) {
	g.locked(func() {
		missing = wire.JoinHashes(slices.DeleteFunc(wire.SplitHashes(hashes), func(hash wire.Hash) bool { return g.stored[hash] }))
	})
	return missing
}

func (g *distant) Put(_ context.Context, request *wire.PutBlockRequest) error {
	defer time.Sleep(g.roundTrip / 2)
	g.carry(request.SizeVT(), 256<<10)
	g.store(request.Blocks)
	return nil
}

func (*distant) Keep(context.Context, *wire.KeepRequest) error { return nil }

func (g *distant) Missing(_ context.Context, request *wire.MissingRequest) (*wire.MissingReply, error) {
	g.locked(func() { g.asks++ })
	time.Sleep(g.roundTrip + 2*time.Millisecond)
	return &wire.MissingReply{Hashes: g.lacking(request.Hashes)}, nil
}

func (g *distant) SendCommit(ctx context.Context, request *wire.CommitRequest) (*wire.CommitReply, error) {
	defer time.Sleep(g.roundTrip / 2)
	g.carry(request.SizeVT(), request.SizeVT())
	turn, err := g.series.Join(request)
	if err != nil {
		return nil, err
	}
	defer turn.Leave()
	g.store(request.Blocks)
	reply := &wire.CommitReply{Ordered: !g.older, Unlimited: !g.older && !g.quota}
	for _, op := range request.Ops {
		reply.Missing = append(reply.Missing, g.lacking(op.Content.Hashes)...)
	}
	if len(reply.Missing) > 0 {
		return reply, nil
	}
	answer, err := turn.Propose(ctx, &wire.ShardCommit{Ops: request.Ops}, func(_ context.Context, commit *wire.ShardCommit) (*wire.ShardCommitReply, error) {
		time.Sleep(3 * time.Millisecond)
		for _, op := range commit.Ops {
			g.locked(func() { g.log = append(g.log, op.File) })
		}
		return &wire.ShardCommitReply{Outcomes: make([]*wire.Outcome, len(commit.Ops))}, nil
	})
	reply.Outcomes = answer.GetOutcomes()
	return reply, err
}

// author is a core that only creates files, in one folder.
type author struct {
	mu     sync.Mutex
	outbox *outbox.Outbox[*creation]
	queue  *outbox.Queue[*creation]
	saves  uint64
	waits  []time.Duration // From each save of up to 1 MiB until its answer.
}

type creation struct {
	outbox.Pending
	at time.Time
}

func (c *creation) Block(_ context.Context, index int) ([]byte, error) {
	return noise[:c.Op.Content.BlockLength(index)], nil
}
func (*creation) Patch(context.Context, int) (*wire.Block, error) { return nil, nil }
func (*creation) Close()                                          {}

func withAuthor(t *testing.T, g *distant, scenario func(*author)) {
	synctest.Test(t, func(t *testing.T) {
		a := &author{outbox: outbox.New[*creation]()}
		a.queue, g.stored = a.outbox.AddFolder(&entry.Folder{Id: 1, Writer: true}), map[wire.Hash]bool{}
		go NewSender(g, slog.New(slog.DiscardHandler)).Run(t.Context(), a)
		a.save(1)
		a.drain()
		scenario(a)
		a.drain()
		require.Len(t, g.log, int(a.saves))
		require.True(t, slices.IsSorted(g.log))
	})
}

func (a *author) save(size int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.saves++
	content := &wire.Content{Size: uint64(size)}
	for i := range wire.BlockCount(content.Size) {
		hash := wire.Sum(binary.AppendUvarint([]byte{byte(i)}, a.saves))
		content.Hashes = append(content.Hashes, hash[:]...)
	}
	c := &creation{at: time.Now()}
	c.Queued = &entry.Queued{Op: &wire.Op{File: a.saves, Content: content}, Entry: a.saves, Blocks: entry.ChangedBlocks(nil, content)}
	c.Position, c.Whole, c.Unique = a.saves, true, true
	a.queue.Push(c)
	a.outbox.Offer(c)
}

func (a *author) backlog() int {
	a.mu.Lock()
	defer a.mu.Unlock()
	return len(a.queue.Ops)
}

func (a *author) drain() {
	for a.backlog() > 0 {
		time.Sleep(time.Millisecond)
	}
}

// play makes the peak's mix of sizes for ten seconds, and returns the mean backlog.
func (a *author) play(random *rand.Rand, perSecond int) int {
	sizes := slices.Concat(
		slices.Repeat([]int{2 << 10}, 500), slices.Repeat([]int{8 << 10}, 800), slices.Repeat([]int{32 << 10}, 400), slices.Repeat([]int{128 << 10}, 200),
		slices.Repeat([]int{512 << 10}, 60), slices.Repeat([]int{1 << 20}, 20), []int{8 << 20})
	sum := 0
	for range 10 * perSecond {
		time.Sleep(time.Duration(random.ExpFloat64() * float64(time.Second) / float64(perSecond)))
		a.save(sizes[random.IntN(len(sizes))])
		sum += a.backlog()
	}
	return sum / (10 * perSecond)
}

func (a *author) String() string {
	a.drain()
	slices.Sort(a.waits)
	return fmt.Sprintf("p50 %v, p99 %v", a.waits[len(a.waits)/2].Round(time.Millisecond), a.waits[len(a.waits)*99/100].Round(time.Millisecond))
}

func (a *author) NextCommit(ctx context.Context) (request *wire.CommitRequest, err error) {
	for request == nil && err == nil {
		a.mu.Lock()
		commit := a.outbox.Take(func(c *creation) outbox.Content { return c })
		if commit != nil {
			commit.ReadInline(ctx)
			request = a.outbox.Send(commit)
		}
		if a.mu.Unlock(); commit == nil {
			err = a.outbox.Sendable.Await(ctx)
		}
	}
	return request, err
}

func (a *author) FinishCommit(request *wire.CommitRequest, reply *wire.CommitReply) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.outbox.Finish(request, reply)
	for ; len(a.queue.Ops) > 0 && a.queue.Ops[0].State == outbox.Answered; a.queue.Ops = a.queue.Ops[1:] {
		if c := a.queue.Ops[0]; c.Op.Content.Size <= 1<<20 {
			a.waits = append(a.waits, time.Since(c.at))
		}
	}
}

func (a *author) NextUpload(ctx context.Context) (_ *outbox.Upload, err error) {
	for ; err == nil; err = a.outbox.Uploadable.Await(ctx) {
		a.mu.Lock()
		c, upload := a.outbox.TakeUpload(func(*creation) bool { return false })
		if a.mu.Unlock(); upload != nil {
			upload.ID = c.Entry
			upload.Read = func(ctx context.Context, block outbox.Block) ([]byte, error) { return c.Block(ctx, block.Index) }
			upload.Finish = func(err error) {
				a.mu.Lock()
				defer a.mu.Unlock()
				a.outbox.FinishUpload(c, err)
			}
			return upload, nil
		}
	}
	return nil, err
}

func (a *author) Uncommitted() []outbox.Uncommitted {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.outbox.Uncommitted()
}

func (*author) Defer(uint64, *wire.Deferral) {}
func (*author) RetryDeferred()               {}

func TestABusyDeviceKeepsUp(t *testing.T) {
	for _, c := range []struct {
		roundTrip      time.Duration
		perSecond      int
		older, keepsUp bool
	}{
		{200 * time.Millisecond, 440, false, true},
		{200 * time.Millisecond, 440, true, false},
		{20 * time.Millisecond, 1000, false, true},
		{20 * time.Millisecond, 1000, true, false},
	} {
		withAuthor(t, &distant{roundTrip: c.roundTrip, older: c.older}, func(a *author) {
			random := rand.New(rand.NewPCG(1, 1))
			backlogs := []int{a.play(random, c.perSecond), a.play(random, c.perSecond), a.play(random, c.perSecond)}
			t.Logf("%+v: backlogs %v, %v", c, backlogs, a)
			inThreeRoundTrips := int(3 * c.roundTrip.Seconds() * float64(c.perSecond))
			require.Equal(t, c.keepsUp, slices.Max(backlogs) <= inThreeRoundTrips)
		})
	}
}

func TestLargeSavesUploadTogetherAndUnaskedUnlessUnderAQuota(t *testing.T) {
	const saves, size, roundTrip = 40, 2 << 20, 200 * time.Millisecond
	for _, quota := range []bool{false, true} {
		g := &distant{roundTrip: roundTrip, quota: quota}
		withAuthor(t, g, func(a *author) {
			began := time.Now()
			for range saves {
				a.save(size)
			}
			a.drain()
			roundTrips := int(time.Since(began) / roundTrip)
			t.Logf("quota %v: %d round trips", quota, roundTrips)
			require.Less(t, g.sent, (saves+1)*size)
			if quota {
				require.Equal(t, saves, g.asks)
			} else {
				require.Zero(t, g.asks)
				require.Less(t, roundTrips, saves/4)
			}
		})
	}
}

func TestASaveBelievesItsEarlyBlocksOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := &distant{roundTrip: time.Second, stored: map[wire.Hash]bool{}}
		s := NewSender(g, slog.New(slog.DiscardHandler))
		early := outbox.Upload{Blocks: []outbox.Block{{Size: wire.BlockSize}}, Unasked: true}
		early.Read = func(context.Context, outbox.Block) ([]byte, error) { return noise, nil }
		go func() { _ = s.upload(t.Context(), &early) }()
		synctest.Wait()
		sealed := early
		sealed.Unasked, sealed.Finish = false, func(error) {}
		for asks := range 2 {
			require.NoError(t, s.upload(t.Context(), &sealed))
			require.Equal(t, asks, g.asks)
			require.Less(t, g.sent, 2*wire.BlockSize)
		}
	})
}
