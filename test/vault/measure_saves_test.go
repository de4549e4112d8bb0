package vault

import (
	"flag"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"vouch/internal/vault/bucket"
	"vouch/internal/vault/keeper"
	"vouch/internal/wire"
)

var (
	saveRate      = flag.Int("rate", 800, "measured saves a second")
	largest       = flag.Int("largest", 1<<20, "the bytes of one measured save in 21. The others have a 128th of that")
	outage        = flag.Int("outage", 15, "seconds for which the measured vault is cut off")
	outageLargest = flag.Int("outage-largest", 1<<20, "-largest, for those seconds")
	control       = flag.Bool("control", false, "measure the same saves, for as long, with no vault")
	movedServers  = flag.Int("moved-servers", 0, "keep so many block servers' data beneath -vault-in too, if the disk is too small")
)

func saveSize(n, largest int) int {
	if n%21 == 0 {
		return largest
	}
	return largest >> 7
}

// part has the saves that began in one stretch of time. Each is timed from when it was due.
type part struct {
	largest int
	saves   sync.WaitGroup

	mu                     sync.Mutex
	whole, blocks, commits []time.Duration
}

// stream is an open loop of saves over all shards, which lasts until the test ends.
type stream struct {
	*bed
	next atomic.Pointer[part]
	// begun hands over each part that has had its last save.
	begun chan *part
}

func (b *bed) stream() *stream {
	s := &stream{bed: b, begun: make(chan *part, 1)}
	var saves sync.WaitGroup
	b.t.Cleanup(saves.Wait)
	saves.Go(func() {
		p := &part{largest: *largest}
		for n, began := 0, time.Now(); b.t.Context().Err() == nil; n++ {
			due := began.Add(time.Duration(n) * time.Second / time.Duration(*saveRate))
			time.Sleep(time.Until(due))
			if next := s.next.Swap(nil); next != nil {
				s.begun <- p
				p = next
			}
			in := p
			in.saves.Add(1)
			saves.Go(func() { s.save(in, n, due) })
		}
	})
	return s
}

func (s *stream) save(p *part, n int, due time.Time) {
	defer p.saves.Done()
	_, stored, err := s.commit(s.t.Context(), wire.FolderID(uint32(1+n%16), 1000), 1, saveSize(n, p.largest))
	done := time.Now()
	if err != nil && s.t.Context().Err() == nil {
		s.t.Error(err)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.whole, p.blocks, p.commits = append(p.whole, done.Sub(due)), append(p.blocks, stored.Sub(due)), append(p.commits, done.Sub(stored))
}

// begin returns the part that it ends.
func (s *stream) begin(largest int) *part {
	s.next.Store(&part{largest: largest})
	return <-s.begun
}

// report logs the times of the saves of the next seconds, and what the metadata servers spent on them.
func (s *stream) report(what string, seconds, size int) {
	s.begin(size)
	before, _ := s.metaUse()
	time.Sleep(time.Duration(seconds) * time.Second)
	after, resident := s.metaUse()
	p := s.begin(*largest)
	p.saves.Wait()
	ms := func(took []time.Duration, permille int) float64 {
		return slices.Sorted(slices.Values(took))[len(took)*permille/1000].Seconds() * 1000
	}
	var minutes string
	for minute := range slices.Chunk(p.whole, 60**saveRate) {
		if seconds > 60 && len(minute) > *saveRate {
			minutes += fmt.Sprintf(" %.1f", ms(minute, 990))
		}
	}
	s.t.Logf("figure: %s: p50 %.2f ms, p99 %.2f (blocks %.1f, commit %.1f), p99.9 %.1f; metadata %.2f cores, %d MB", what,
		ms(p.whole, 500), ms(p.whole, 990), ms(p.blocks, 990), ms(p.commits, 990), ms(p.whole, 999), (after-before)/float64(seconds), resident/1e6)
	if minutes != "" {
		s.t.Logf("figure: p99 by minute:%s", minutes)
	}
}

func (b *bed) metaUse() (seconds float64, resident int) {
	for _, name := range []string{"meta1", "meta2", "meta3"} {
		process, err := procfs.NewProc(b.PID(name))
		require.NoError(b.t, err)
		stat, err := process.Stat()
		require.NoError(b.t, err)
		seconds, resident = seconds+stat.CPUTime(), resident+stat.ResidentMemory()
	}
	return seconds, resident
}

func (b *bed) moveData(name, to string) {
	data := b.Server(name).Dir
	b.Shutdown(name)
	require.NoError(b.t, os.CopyFS(to, os.DirFS(data)))
	require.NoError(b.t, os.RemoveAll(data))
	require.NoError(b.t, os.Symlink(to, data))
	b.Restart(name)
	b.AwaitReady(name)
}

// A tenth of the peak, which never pauses. The servers' tables grow meanwhile, so compare each part with the same one of -control.
func TestMeasureSaves(t *testing.T) {
	measuring(t)
	b, place := start(t), measuredPlace(t)
	for _, name := range blockServers[:*movedServers] {
		b.moveData(name, measuredPlace(t))
	}
	s := b.stream()
	time.Sleep(3 * time.Second)
	s.report("before", 15, *largest)
	rename := func(from, to string) { require.NoError(t, os.Rename(from, to)) }
	lag := func() float64 { return b.status().LagS }
	if *control {
		rename, lag = func(_, _ string) {}, func() float64 { return 0 }
	} else {
		b.keepAt(bucket.Address{Place: place})
	}
	time.Sleep(keeper.Gather + 2*time.Second)
	s.report("up", 45, *largest)
	t.Logf("figure: lag %.0f s", lag())
	rename(place, place+".away")
	s.report("cut off", *outage, *outageLargest)
	rename(place+".away", place)
	back := time.Now()
	s.report("catching up", 30, *largest)
	b.soon("the lag returns", func() bool { return lag() < 60 })
	t.Logf("figure: lag %.0f s, %.0f s after the outage", lag(), time.Since(back).Seconds())
}
