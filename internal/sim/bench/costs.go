package bench

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"
)

// usage returns a process's processor time so far, and how often any of its threads has begun to run.
func usage(pid int) (used time.Duration, runs int64) {
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", pid)) // The pattern is sound.
	for _, thread := range threads {
		var ran, waited, slices int64
		line, _ := os.ReadFile(thread) // One that has ended counts for nothing.
		_, _ = fmt.Sscan(string(line), &ran, &waited, &slices)
		used, runs = used+time.Duration(ran), runs+slices
	}
	return used, runs
}

// idle counts a device's wake-ups beside a script that has piped into a file, and sleeps.
func idle(ctx context.Context, s *system, _ int) ([]Figure, error) {
	const settling, watched = 65 * time.Second, 20 * time.Second // A save's program is followed for a minute.
	before := make(chan int64, 1)
	time.AfterFunc(settling, func() {
		_, runs := usage(s.pids[0])
		before <- runs
	})
	if _, err := s.shell(ctx, s.folders[0], fmt.Sprint("date | cat > piped; sleep ", (settling+watched).Seconds())); err != nil {
		return nil, err
	}
	_, runs := usage(s.pids[0])
	return []Figure{{"wakeups_per_s", float64(runs-<-before) / watched.Seconds()}}, nil
}

// coldRead times a device's first read of a file that it does not hold.
func coldRead(ctx context.Context, s *system, size int) ([]Figure, error) {
	saved := save{name: "cold", content: fresh(size)}
	if _, err := saved.write(s.folders[0]); err != nil {
		return nil, err
	}
	if _, err := s.deliver(ctx, save{name: "after", content: fresh(100)}, 0); err != nil {
		return nil, err
	}
	if s.evict != nil {
		if err := s.evict(saved.name); err != nil {
			return nil, err
		}
	}
	began := time.Now()
	err := saved.check(s.folders[1])
	return []Figure{{"read_ms", milliseconds(time.Since(began))}}, err
}
