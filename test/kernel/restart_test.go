//go:build linux

package kernel

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"vouch/internal/testbed"
)

var fileCount = flag.Int("files", 100_000, "how many files BenchmarkRestart stores")

// BenchmarkRestart kills a device that stores many files, and times its return
// until a new save has been acknowledged. It then reports the memory of the idle process.
func BenchmarkRestart(b *testing.B) {
	const perDirectory, idle = 500, 10 * time.Second
	bed := testbed.Start(b, 1)
	device := bed.Device(1)
	var writers errgroup.Group
	writers.SetLimit(4)
	for first := 0; first < *fileCount; first += perDirectory {
		writers.Go(func() error {
			dir := device.Path(fmt.Sprint("directory ", first))
			err := os.Mkdir(dir, 0o755)
			for i := first; i < first+perDirectory && err == nil; i++ {
				err = os.WriteFile(filepath.Join(dir, fmt.Sprintf("document %d.txt", i)), randomBytes(100+i%9000), 0o644)
			}
			return err
		})
	}
	require.NoError(b, writers.Wait())
	device.Wait()

	var slowest time.Duration
	for b.Loop() {
		b.StopTimer()
		bed.Kill("dev1")
		b.StartTimer()
		start := time.Now()
		bed.Restart("dev1")
		device.Wait()
		device.Write("after the crash", start.String())
		device.Wait()
		slowest = max(slowest, time.Since(start))
	}
	time.Sleep(idle)
	b.ReportMetric(float64(slowest.Milliseconds()), "worst-ms")
	b.ReportMetric(memoryMiB(b, bed.PID("dev1"), "VmRSS"), "resident-MiB")
	// The rest is the program's own file, which is shared and can be dropped at any time.
	b.ReportMetric(memoryMiB(b, bed.PID("dev1"), "RssAnon"), "private-MiB")
}

func memoryMiB(b *testing.B, pid int, field string) float64 {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	require.NoError(b, err)
	kib, err := strconv.ParseFloat(string(regexp.MustCompile(field + `:\s+(\d+)`).FindSubmatch(status)[1]), 64)
	require.NoError(b, err)
	return kib / 1024
}
