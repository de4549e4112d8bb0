package full

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"vouch/internal/clock"
	"vouch/internal/sim/check"
	"vouch/internal/sim/report"
)

// repairPatience is how long the end of a run waits for a repair that is under way.
const repairPatience = 2 * check.Deadline

// flip is a damaged byte, seen from outside the client. The open file keeps its inode from being used again.
type flip struct {
	file   *os.File
	offset int64
	bad    [1]byte
}

// stands reports whether the byte is still in a file of its folder, under any name.
func (f *flip) stands() bool {
	var now [1]byte
	if _, err := f.file.ReadAt(now[:], f.offset); err != nil || now != f.bad {
		return false
	}
	damaged, _ := f.file.Stat()
	named := func(path string) bool { info, err := os.Lstat(path); return err == nil && os.SameFile(info, damaged) }
	if named(f.file.Name()) {
		return true
	}
	dir := filepath.Dir(f.file.Name())
	entries, _ := os.ReadDir(dir) // A folder that is gone holds no damage.
	return slices.ContainsFunc(entries, func(e os.DirEntry) bool { return named(filepath.Join(dir, e.Name())) })
}

// repairs times each flip, from the client's first read of it until it is gone.
type repairs struct {
	mu   sync.Mutex
	open map[*flip]check.Time
	done []report.Repair
}

func (r *repairs) follow(ctx context.Context, f *flip, now func() check.Time) {
	defer f.file.Close()
	for pause := time.Millisecond; f.stands(); pause = min(pause+pause/4, time.Second) {
		if !clock.Sleep(ctx, pause) {
			return
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if found, open := r.open[f]; open {
		r.done = append(r.done, report.Repair{Path: f.file.Name(), Found: found, Ended: now()})
		delete(r.open, f)
	}
}

// found starts a flip's clock.
func (r *repairs) found(ctx context.Context, f *flip, now func() check.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.open == nil {
		r.open = map[*flip]check.Time{}
	}
	r.open[f] = now()
	go r.follow(ctx, f, now)
}

// await gives the repairs that are under way a last chance.
func (r *repairs) await(ctx context.Context) {
	underWay := func() bool {
		r.mu.Lock()
		defer r.mu.Unlock()
		return len(r.open) > 0
	}
	ctx, cancel := context.WithTimeout(ctx, repairPatience)
	defer cancel()
	for underWay() && ctx.Err() == nil {
		clock.Sleep(ctx, 10*time.Millisecond)
	}
}

// take returns every repair so far. Those that are still under way end at the given time.
func (r *repairs) take(end check.Time) (all []report.Repair) {
	r.mu.Lock()
	defer r.mu.Unlock()
	all, r.done = r.done, nil
	for f, found := range r.open {
		all = append(all, report.Repair{Path: f.file.Name(), Found: found, Ended: end})
	}
	clear(r.open)
	return all
}
