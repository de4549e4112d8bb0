package bench

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// lookEvery is short beside the quickest save, so looking adds little to it.
	lookEvery = 200 * time.Microsecond
	// sample is how much is read to recognise a large file, before all of it is checked.
	sample = 256 << 10
)

// save is content that should appear under a name.
type save struct {
	name    string
	content []byte
	changed int // Where it differs from the previous content.
}

// visible reports whether folder shows the save. A small one is compared whole.
func (s save) visible(folder string) bool {
	file, err := os.Open(filepath.Join(folder, s.name))
	if err != nil {
		return false
	}
	defer file.Close()
	if info, err := file.Stat(); err != nil || info.Size() != int64(len(s.content)) {
		return false
	}
	want := s.content[s.changed:min(len(s.content), s.changed+sample)]
	got := make([]byte, len(want))
	_, err = file.ReadAt(got, int64(s.changed))
	return err == nil && bytes.Equal(got, want)
}

// check compares every byte.
func (s save) check(folder string) error {
	file, err := os.Open(filepath.Join(folder, s.name))
	if err != nil {
		return err
	}
	defer file.Close()
	buffer := make([]byte, min(len(s.content)+1, 1<<20))
	for rest := s.content; ; {
		n, err := file.Read(buffer)
		if err == io.EOF && len(rest) == 0 {
			return nil
		} else if err != nil || !bytes.HasPrefix(rest, buffer[:n]) {
			return fmt.Errorf("%s is wrong after byte %d (%w)", file.Name(), len(s.content)-len(rest), err)
		}
		rest = rest[n:]
	}
}

// await returns when the save became visible in folder, once every byte has been checked.
func (s save) await(ctx context.Context, folder string) (time.Time, error) {
	for began := time.Now(); !s.visible(folder); {
		if ctx.Err() != nil {
			return time.Time{}, fmt.Errorf("%s never reached %s: %w", s.name, folder, ctx.Err())
		}
		// Looking less often as time passes costs at most 2%, and spares a slow product the load.
		pause(max(lookEvery, time.Since(began)/50))
	}
	seen := time.Now()
	if len(s.content) <= sample && s.changed == 0 {
		return seen, nil
	}
	return seen, s.check(folder)
}

// lastArrival returns when the save had become visible on every device but its writer.
func (s *system) lastArrival(ctx context.Context, saved save, writer int) (time.Time, error) {
	ctx, cancel := context.WithTimeout(ctx, giveUp)
	defer cancel()
	var group errgroup.Group
	times := make([]time.Time, len(s.folders))
	for device, folder := range s.folders {
		if device != writer {
			group.Go(func() (err error) {
				times[device], err = saved.await(ctx, folder)
				return err
			})
		}
	}
	err := group.Wait()
	return slices.MaxFunc(times, time.Time.Compare), err
}

// latencies collects durations from many goroutines.
type latencies struct {
	mu  sync.Mutex
	all []time.Duration
}

func (l *latencies) add(d time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.all = append(l.all, max(d, 0))
}

// percentile uses the nearest rank.
func (l *latencies) percentile(p int) float64 {
	slices.Sort(l.all)
	return milliseconds(l.all[(len(l.all)*p+99)/100-1])
}

func milliseconds(d time.Duration) float64 { return float64(d) / float64(time.Millisecond) }
