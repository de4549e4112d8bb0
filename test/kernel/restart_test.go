//go:build linux

package kernel

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"vouch/internal/testbed"
)

var fileCount = flag.Int("files", 100_000, "how many files the benchmarks store")

const perDirectory = 500

func documentName(i int) string {
	return fmt.Sprintf("directory %d/document %d.txt", i-i%perDirectory, i)
}

func storeFiles(b *testing.B, device testbed.Device) {
	var writers errgroup.Group
	writers.SetLimit(4)
	for first := 0; first < *fileCount; first += perDirectory {
		writers.Go(func() error {
			dir := device.Path(fmt.Sprint("directory ", first))
			err := os.Mkdir(dir, 0o755)
			for i := first; i < first+perDirectory && err == nil; i++ {
				err = os.WriteFile(device.Path(documentName(i)), randomBytes(100+i%9000), 0o644)
			}
			return err
		})
	}
	require.NoError(b, writers.Wait())
}

// BenchmarkRestart kills a device that has just stored many files, and times its return until a new
// save has been acknowledged. It then reports the memory of the idle process, which depends on
// how its program came into the page cache: one that was just written is mapped 2 MiB at a time.
func BenchmarkRestart(b *testing.B) {
	bed := testbed.Start(b, 1)
	device := bed.Device(1)
	storeFiles(b, device)
	device.Wait()
	saveOnce := func() {
		device.Wait()
		device.Write("after the crash", time.Now().String())
		device.Wait()
	}
	reportIdle := func(label string, pid int) {
		time.Sleep(15 * time.Second)
		b.ReportMetric(memoryMiB(b, pid, "VmRSS"), label+"resident-MiB")
		b.ReportMetric(memoryMiB(b, pid, "RssAnon"), label+"private-MiB")
	}

	var slowest time.Duration
	for b.Loop() {
		b.StopTimer()
		bed.Kill("dev1")
		b.StartTimer()
		start := time.Now()
		bed.Restart("dev1")
		saveOnce()
		slowest = max(slowest, time.Since(start))
	}
	b.ReportMetric(float64(slowest.Milliseconds()), "worst-ms")
	reportIdle("", bed.PID("dev1"))

	// Those crashes met the end of the burst still in flight. This one finds the device idle.
	bed.Kill("dev1")
	start := time.Now()
	bed.Restart("dev1")
	saveOnce()
	b.ReportMetric(float64(time.Since(start).Milliseconds()), "from-idle-ms")
	reportIdle("from-idle-", bed.PID("dev1"))

	bed.Kill("dev1")
	for _, name := range []string{"vouch", "vouch-device"} {
		client := exec.Command(installed(b, name), device.Argv[1:]...)
		require.NoError(b, client.Start())
		saveOnce()
		reportIdle("installed-"+name+"-", client.Process.Pid)
		require.NoError(b, errors.Join(client.Process.Signal(syscall.SIGTERM), client.Wait()))
	}
}

// BenchmarkRestartUnsent kills a paused device whose files are all unsent, and times its return
// until one of them has been read. At the end it resumes, and every file must be acknowledged.
func BenchmarkRestartUnsent(b *testing.B) {
	bed := testbed.Start(b, 1)
	device := bed.Device(1)
	device.Run("pause", "--persist").OK()
	storeFiles(b, device)
	device.Write("last", "before the crash")
	var slowest time.Duration
	for b.Loop() {
		b.StopTimer()
		time.Sleep(5 * time.Second)
		bed.Kill("dev1")
		b.StartTimer()
		start := time.Now()
		bed.Restart("dev1")
		for data := []byte(nil); string(data) != "before the crash"; time.Sleep(time.Millisecond) {
			data, _ = os.ReadFile(device.Path("last"))
		}
		slowest = max(slowest, time.Since(start))
	}
	b.ReportMetric(float64(slowest.Milliseconds()), "worst-ms")
	require.Greater(b, device.Status().Pending, *fileCount)
	device.Run("resume").OK()
	device.Run("wait", "--timeout", "10m").OK()
	require.Zero(b, device.Status().Quarantined)
}

// installed builds a program that will be read from the disk, as after a boot.
func installed(b *testing.B, name string) string {
	program := filepath.Join(b.TempDir(), name)
	output, err := exec.Command("env", "CGO_ENABLED=0", "go", "build", "-o", program, "vouch/cmd/"+name).CombinedOutput()
	require.NoError(b, err, "%s", output)
	file, err := os.Open(program)
	require.NoError(b, err)
	require.NoError(b, errors.Join(file.Sync(), unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close()))
	return program
}

// BenchmarkRebuild kills a device and takes its index back by 20 revisions, or away, while
// another saves 20 more. It times the return until the newest of those can be read,
// and until the device is in sync.
func BenchmarkRebuild(b *testing.B) {
	const changes = 20
	bed := testbed.Start(b, 2)
	device, peer := bed.Device(1), bed.Device(2)
	storeFiles(b, device)
	bed.Sync()
	change := func() (name, text string) {
		for range changes {
			name, text = documentName(rand.IntN(*fileCount)), string(randomBytes(4000))
			peer.Write(name, text)
		}
		peer.Wait()
		return name, text
	}
	index := filepath.Join(device.State, "index")
	for _, fault := range []string{"stale", "lost"} {
		b.Run(fault, func(b *testing.B) {
			var current, inSync, cpu time.Duration
			for b.Loop() {
				time.Sleep(4 * time.Second) // The last round's work is over.
				backup := filepath.Join(b.TempDir(), "index")
				require.NoError(b, os.CopyFS(backup, os.DirFS(index)))
				change()
				device.Wait()
				bed.Kill("dev1")
				require.NoError(b, os.RemoveAll(index))
				if fault == "stale" {
					require.NoError(b, os.CopyFS(index, os.DirFS(backup)))
				}
				name, text := change()

				start := time.Now()
				bed.Restart("dev1")
				for data := []byte(nil); string(data) != text; time.Sleep(time.Millisecond) {
					data, _ = os.ReadFile(device.Path(name))
				}
				current += time.Since(start)
				device.Wait()
				inSync += time.Since(start)
				cpu += cpuTime(b, bed.PID("dev1"))
			}
			for unit, total := range map[string]time.Duration{"current-ms": current, "in-sync-ms": inSync, "cpu-ms": cpu} {
				b.ReportMetric(float64(total.Milliseconds())/float64(b.N), unit)
			}
			b.ReportMetric(0, "ns/op")
			require.Zero(b, device.Status().Quarantined)
		})
	}
}

// cpuTime adds up a process's threads, in finer units than the clock ticks of its stat file.
func cpuTime(b *testing.B, pid int) (total time.Duration) {
	threads, err := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", pid))
	require.NoError(b, err)
	for _, thread := range threads {
		var ran time.Duration
		if text, err := os.ReadFile(thread); err == nil {
			_, _ = fmt.Sscan(string(text), &ran)
		}
		total += ran
	}
	return total
}

// memoryMiB counts a process's children too, since a client has a shell that guards its mount.
func memoryMiB(b *testing.B, pid int, field string) (total float64) {
	lists, err := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", pid))
	require.NoError(b, err)
	require.NotEmpty(b, lists)
	for _, list := range lists {
		text, _ := os.ReadFile(list) // Its thread may have ended.
		for child := range strings.FieldsSeq(string(text)) {
			childPID, err := strconv.Atoi(child)
			require.NoError(b, err)
			total += memoryMiB(b, childPID, field)
		}
	}
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	require.NoError(b, err)
	kib, err := strconv.ParseFloat(string(regexp.MustCompile(field + `:\s+(\d+)`).FindSubmatch(status)[1]), 64)
	require.NoError(b, err)
	return total + kib/1024
}
