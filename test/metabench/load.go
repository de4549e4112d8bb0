package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	clients = 256
	// pacedClients is enough that no save at a set rate waits for an earlier one, short of a stall.
	pacedClients = 4096
	createShare  = 0.3
	firstNewFile = 1 << 30
)

// save replaces one version of a file with the next. Version 0 creates it.
type save struct{ folder, file, version int }

type fileKey struct{ folder, file int }

// traffic picks saves. None races another, so every one has to succeed.
type traffic struct {
	mu       sync.Mutex
	random   *rand.Rand
	pick     func() fileKey
	versions int // That each file had at the start.
	saved    map[fileKey]int
	busy     map[fileKey]bool
	created  int
}

func newTraffic(versions int) *traffic {
	random := rand.New(rand.NewPCG(rand.Uint64(), 0))
	return &traffic{random: random, versions: versions, saved: map[fileKey]int{}, busy: map[fileKey]bool{}}
}

// skewed favours a few folders, and a few files in each.
func (t *traffic) skewed(folders, files int) {
	folder, file := rand.NewZipf(t.random, 1.01, 4, uint64(folders-1)), rand.NewZipf(t.random, 1.1, 1, uint64(files-1))
	t.pick = func() fileKey { return fileKey{int(folder.Uint64()), int(file.Uint64())} }
}

// even is the worst case for caches.
func (t *traffic) even(folders, files int) {
	t.pick = func() fileKey { return fileKey{t.random.IntN(folders), t.random.IntN(files)} }
}

func (t *traffic) begin() save {
	t.mu.Lock()
	defer t.mu.Unlock()
	key := t.pick()
	if t.random.Float64() < createShare {
		t.created++
		return save{key.folder, firstNewFile + t.created, 0}
	}
	for t.busy[key] {
		key = t.pick()
	}
	t.busy[key] = true
	t.saved[key]++
	return save{key.folder, key.file, t.versions + t.saved[key] - 1}
}

func (t *traffic) end(s save) {
	t.mu.Lock()
	defer t.mu.Unlock()
	delete(t.busy, fileKey{s.folder, s.file})
}

// store is a system under test.
type store interface {
	save(context.Context, save) error
	usage() usage
}

type measurement struct {
	commits       int
	perSecond     float64
	p50, p99, max time.Duration
	cpuEach       time.Duration
	resident      int
}

func (m measurement) String() string {
	ms := func(d time.Duration) float64 { return d.Seconds() * 1000 }
	return fmt.Sprintf("%6.0f commits/s  p50 %6.1f ms  p99 %6.1f ms  max %6.1f ms  %4d µs CPU/commit  %4d MiB",
		m.perSecond, ms(m.p50), ms(m.p99), ms(m.max), m.cpuEach.Microseconds(), m.resident>>20)
}

// measure offers rate saves a second, timing each from when it was due. At a
// rate of zero, every client saves again as soon as it has an answer.
func measure(ctx context.Context, s store, t *traffic, rate int, length time.Duration) (measurement, error) {
	savers := clients
	if rate != 0 {
		savers = pacedClients
	}
	before := s.usage()
	start, latencies := time.Now(), make([][]time.Duration, savers)
	calls, ctx := errgroup.WithContext(ctx)
	for client := range savers {
		calls.Go(func() error {
			for n := client; ; n += savers {
				due := time.Now()
				if rate != 0 {
					due = start.Add(time.Duration(n) * time.Second / time.Duration(rate))
				}
				if due.Sub(start) >= length {
					return nil
				}
				time.Sleep(time.Until(due))
				next := t.begin()
				if err := s.save(ctx, next); err != nil {
					return err
				}
				t.end(next)
				latencies[client] = append(latencies[client], time.Since(due))
			}
		})
	}
	if err := calls.Wait(); err != nil {
		return measurement{}, err
	}
	took := time.Since(start)
	after := s.usage()
	all := slices.Concat(latencies...)
	slices.Sort(all)
	n := len(all)
	return measurement{n, float64(n) / took.Seconds(), all[n/2], all[n*99/100], all[n-1], (after.cpu - before.cpu) / time.Duration(n), after.resident}, nil
}
