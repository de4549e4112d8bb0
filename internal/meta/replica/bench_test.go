package replica_test

import (
	"context"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func processCPU() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func settled(b *testing.B) *cluster {
	c := newCluster(b, 3, 16)
	c.start(0, 1, 2)
	c.awaitReady(0, 1, 2)
	time.Sleep(time.Second) // Leaders spread out.
	return c
}

// BenchmarkCommit proposes 300-byte commands to 16 groups on three hosts, over
// TLS and with fsync. The CPU figure is all three hosts' and the clients'.
func BenchmarkCommit(b *testing.B) {
	for _, clients := range []int{1, 16, 256} {
		b.Run(fmt.Sprint(clients, " clients"), func(b *testing.B) {
			c := settled(b)
			took := make([]time.Duration, b.N)
			var next atomic.Int64
			var running sync.WaitGroup
			b.ResetTimer()
			before := processCPU()
			for range clients {
				running.Go(func() {
					for i := next.Add(1) - 1; i < int64(b.N); i = next.Add(1) - 1 {
						began := time.Now()
						require.NoError(b, c.commit(context.Background(), 300))
						took[i] = time.Since(began)
					}
				})
			}
			running.Wait()
			b.StopTimer()
			b.ReportMetric(float64((processCPU()-before).Microseconds())/float64(b.N), "cpu-µs/commit")
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "commits/s")
			slices.Sort(took)
			b.ReportMetric(float64(took[b.N/2].Microseconds()), "p50-µs")
			b.ReportMetric(float64(took[b.N*99/100].Microseconds()), "p99-µs")
			c.verify(0)
		})
	}
}

// BenchmarkRebuild times a wiped host's return to 300 MB of state, by snapshots.
func BenchmarkRebuild(b *testing.B) {
	c := newCluster(b, 3, 4)
	for i, s := range c.servers {
		s.cfg.LogBytes = 8 << 20
		c.start(i)
	}
	c.commitMany(30_000, 10_000)
	b.SetBytes(30_000 * 10_000)
	for b.Loop() {
		c.servers[0].stop()
		require.NoError(b, os.RemoveAll(c.servers[0].cfg.Dir))
		c.start(0)
		c.awaitReady(0)
	}
	c.verify(0)
}

func BenchmarkIdle(b *testing.B) {
	settled(b)
	before := processCPU()
	for b.Loop() {
		time.Sleep(time.Second)
	}
	b.ReportMetric(100*(processCPU()-before).Seconds()/b.Elapsed().Seconds()/3, "%core/host")
}

func BenchmarkFirstStart(b *testing.B) {
	for b.Loop() {
		c := newCluster(b, 3, 17)
		c.start(0, 1, 2)
		c.awaitReady(0, 1, 2)
		b.StopTimer()
		c.stopAll()
		b.StartTimer()
	}
}
