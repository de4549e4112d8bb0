package blocks

import (
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"testing"
	"time"

	dto "github.com/prometheus/client_model/go"
	"github.com/stretchr/testify/require"

	"vouch/internal/blocks/pack"
	"vouch/internal/disk"
)

// slowFS calls wait before each sync of a file.
type slowFS struct {
	disk.FS
	wait func()
}

type slowFile struct {
	disk.File
	wait func()
}

func (s slowFS) OpenFile(name string, flag int, perm fs.FileMode) (disk.File, error) {
	file, err := s.FS.OpenFile(name, flag, perm)
	if err != nil {
		return nil, err
	}
	return slowFile{file, s.wait}, nil
}

func (s slowFile) Sync() error {
	s.wait()
	return s.File.Sync()
}

func TestManySmallCopiesAreFetchedDuringOneSync(t *testing.T) {
	t.Parallel()
	var syncing sync.RWMutex
	c := startCluster(t, 3, func(cfg *Config) {
		if cfg.Name == "block3" {
			cfg.FS = slowFS{cfg.FS, func() { syncing.RLock(); defer syncing.RUnlock() }}
		}
	})
	var blocks []pack.Block
	for _, block := range c.newBlocks(200, 1000) {
		blocks = append(blocks, pack.Block{Key: keyOf(block), Stamp: 1, Data: block.Data})
		c.meta.locked(func() { c.meta.retained[keyOf(block)] = true })
	}
	syncing.Lock()
	defer syncing.Unlock()
	for _, n := range c.nodes[:2] {
		current, err := n.running.join()
		require.NoError(t, err)
		_, err = current.store.Put(blocks)
		current.users.Done()
		require.NoError(t, err)
	}
	c.eventually("all are read", func() error {
		var first, second dto.Metric
		_, _ = c.nodes[0].running.metrics.reads.Write(&first), c.nodes[1].running.metrics.reads.Write(&second)
		if reads := first.Counter.GetValue() + second.Counter.GetValue(); int(reads) < len(blocks) {
			return fmt.Errorf("only %v are", reads)
		}
		return nil
	})
}

// BenchmarkRefill wipes one server of three while small saves go on. Syncs take 5 ms. The allowance is 64 MiB a second, which is 67 MB.
func BenchmarkRefill(b *testing.B) {
	for _, size := range []int{8 << 10, 64 << 10, 1 << 20} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			c := startCluster(b, 3, func(cfg *Config) { cfg.FS = slowFS{cfg.FS, func() { time.Sleep(5 * time.Millisecond) }} })
			bytes := min(384<<20, size<<14)
			for range bytes / (4 << 20) {
				c.save(4<<20/size, size)
			}
			b.SetBytes(int64(bytes))
			var saves []time.Duration
			for n := c.nodes[2]; b.Loop(); {
				n.stop()
				n.wipe()
				for c.start(n); n.running.Ready() != nil; {
					began := time.Now()
					c.save(1, 8<<10)
					saves = append(saves, time.Since(began))
				}
			}
			slices.Sort(saves)
			b.ReportMetric(saves[len(saves)/2].Seconds()*1000, "save-p50-ms")
			b.ReportMetric(saves[len(saves)*99/100].Seconds()*1000, "save-p99-ms")
		})
	}
}
