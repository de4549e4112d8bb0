package pacer

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vouch/internal/blocktree"
	"vouch/internal/wire"
)

var zeros = make([]byte, wire.BlockSize)

// path is a link with one endless queue.
type path struct {
	Window
	mbit             float64
	roundTrip, slack time.Duration

	mu      sync.Mutex
	free    time.Time
	longest time.Duration // That its queue has been.
}

func (p *path) timeOf(bytes int) time.Duration { return time.Duration(float64(bytes) * 8000 / p.mbit) }

func (p *path) get(_ context.Context, request *wire.GetBlockRequest) (*wire.Block, error) {
	block := &wire.Block{Data: zeros}
	if request.Part != nil {
		block = &wire.Block{Data: zeros[:request.Part.Length], Proof: []byte{1}}
	}
	p.mu.Lock()
	wait := max(time.Until(p.free), 0) + p.timeOf(len(block.Data))
	p.free, p.longest = time.Now().Add(wait), max(p.longest, wait)
	p.mu.Unlock()
	time.Sleep(wait + p.roundTrip)
	return block, nil
}

func (p *path) job() Job {
	return Job{Request: &wire.GetBlockRequest{Hash: zeros[:wire.HashSize], Size: wire.BlockSize}, Get: p.get, Slack: func() time.Duration { return p.slack }}
}

func (p *path) time(t *testing.T, job Job) time.Duration {
	began := time.Now()
	var came atomic.Int64
	whole, err := p.Fetch(t.Context(), job, func(r *wire.Range, _ *wire.Part) error { came.Add(int64(r.Length)); return nil })
	assert.NoError(t, err)
	assert.Equal(t, wire.BlockSize, int(came.Load())+len(whole.GetData()))
	return time.Since(began)
}

// download has 24 workers fetch so many blocks each.
func (p *path) download(t *testing.T, each int) (wait func() time.Duration) {
	var workers sync.WaitGroup
	began := time.Now()
	for range 24 {
		workers.Go(func() {
			for range each {
				p.time(t, p.job())
			}
		})
	}
	return func() time.Duration { workers.Wait(); return time.Since(began) }
}

func TestAReadAndAFirstBlockPassOtherDownloadsOnAnyLink(t *testing.T) {
	for _, mbit := range []float64{0.5, 2, 25} {
		synctest.Test(t, func(t *testing.T) {
			p := &path{mbit: mbit, roundTrip: 50 * time.Millisecond, slack: time.Second}
			wait, read, first, awaited := p.download(t, 2), p.job(), p.job(), make(chan struct{})
			time.Sleep(20 * time.Second)
			time.AfterFunc(time.Millisecond, func() { close(awaited) })
			read.Awaited, first.First = awaited, true
			require.Less(t, p.time(t, read), p.timeOf(wire.BlockSize)+3*p.slack)
			require.Less(t, p.time(t, first), p.timeOf(wire.BlockSize)+6*p.slack)
			require.Less(t, wait(), p.timeOf(51*wire.BlockSize), "the link stays full")
		})
	}
}

func TestALinkIsFullAndItsQueueShort(t *testing.T) {
	for mbit, each := range map[float64]int{15: 1, 31: 1, 1000: 16} {
		synctest.Test(t, func(t *testing.T) {
			p := &path{mbit: mbit, roundTrip: 20 * time.Millisecond, slack: 15 * time.Millisecond}
			p.Answered(p.roundTrip)
			require.Less(t, p.download(t, each)(), p.timeOf(25*each*wire.BlockSize))
			require.Less(t, p.longest, 75*time.Millisecond)
		})
	}
}

func TestBlocksFillALinkThatIsOnlyDistant(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := &path{mbit: 33000, roundTrip: 600 * time.Millisecond, slack: time.Second}
		require.Less(t, p.download(t, 9)(), 9*time.Second)
	})
}

func TestBlocksThatNeverComeHoldUpNoOthersForLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := &path{mbit: 1000, slack: time.Second}
		lost := p.job()
		lost.Get = func(ctx context.Context, _ *wire.GetBlockRequest) (*wire.Block, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		for range firstBytes / blocktree.LeafBytes {
			go p.Block(t.Context(), lost) //nolint:errcheck // It ends with the test.
		}
		synctest.Wait()
		require.InDelta(t, stuckAfter, p.time(t, p.job()), float64(time.Second))
	})
}

func TestABlockComesRightOnceOrNotAtAll(t *testing.T) {
	data, cutter, errGone := zeros[:wire.MaxInlineBlockBytes+1], blocktree.NewCutter(), errors.New("gone")
	hash := wire.Sum(data)
	whole := &wire.Block{Hash: hash[:], Data: data}
	for name, c := range map[string]struct {
		from uint32 // Where the servers begin to answer so.
		with *wire.Block
		err  error
		want error
	}{
		"in parts":      {from: wire.BlockSize},
		"only whole":    {with: whole},
		"a wrong part":  {from: 1, with: &wire.Block{Data: data[:1], Proof: hash[:]}, want: blocktree.ErrUnproven},
		"a failed part": {from: 1, err: errGone, want: errGone},
	} {
		var w Window
		var sent atomic.Int64
		block, err := w.Block(t.Context(), Job{Request: &wire.GetBlockRequest{Hash: hash[:], Size: uint32(len(data))}, Slack: new(path).job().Slack, Get: func(_ context.Context, r *wire.GetBlockRequest) (block *wire.Block, err error) {
			if block = cutter.Cut(whole, r.Part); r.Part.GetOffset() >= c.from {
				block, err = c.with, c.err
			}
			sent.Add(int64(len(block.GetData())))
			return block, err
		}})
		if require.ErrorIs(t, err, c.want, name); err == nil {
			require.Equal(t, hash, wire.Sum(block.Data), name)
			require.EqualValues(t, len(data), sent.Load(), name)
		}
	}
}

func TestOnlyAFirstPartMayComeWhole(t *testing.T) {
	for _, plain := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			p := &path{mbit: 10, roundTrip: 20 * time.Millisecond, slack: 20 * time.Millisecond}
			job := p.job()
			job.Plain, job.Get = plain, func(ctx context.Context, request *wire.GetBlockRequest) (*wire.Block, error) {
				assert.Equal(t, !plain && request.Part.Offset == 0, MayComeWhole(ctx))
				return p.get(ctx, request)
			}
			p.time(t, job)
		})
	}
}
