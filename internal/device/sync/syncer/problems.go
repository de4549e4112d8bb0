package syncer

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"vouch/internal/clock"
	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/report"
	"vouch/internal/link"
)

const (
	retryPause = time.Second
	// passingTrouble is how long the servers may refuse a call before anyone is
	// told. An election takes less.
	passingTrouble = 3 * time.Second
)

// task is work on one folder that can fail, and is then tried again.
type task struct {
	folder uint64
	doing  string
}

const (
	committing     = "commit saves"
	uploading      = "upload content"
	keepingUploads = "keep uploaded content on the servers"
	learning       = "apply changes from other devices"
)

type failure struct {
	err error
	// lapses is when the work must have gone away, since it was not tried
	// again. It is zero while the link is still retrying.
	lapses time.Time
}

// problems remembers the tasks that keep failing.
type problems struct {
	log      *slog.Logger
	mu       sync.Mutex
	failures map[task]failure
}

// attempt runs a task once. After a failure it waits, so that the caller may try again at once.
func (p *problems) attempt(ctx context.Context, t task, do func(context.Context) error) error {
	start := time.Now()
	err := do(link.WatchRefusals(ctx, func(err error) {
		if time.Since(start) > passingTrouble {
			p.set(t, failure{err: err})
		}
	}))
	if err == nil || ctx.Err() != nil {
		p.set(t, failure{})
	} else {
		p.set(t, failure{err, time.Now().Add(3 * retryPause)})
		clock.Sleep(ctx, retryPause)
	}
	return err
}

func (p *problems) set(t task, f failure) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if f.err == nil {
		delete(p.failures, t)
		return
	}
	if p.failures[t].err == nil {
		p.log.Warn("cannot "+t.doing, "folder", t.folder, "error", f.err)
	}
	p.failures[t] = f
}

func (p *problems) list(folders []entry.Subscription) []report.Problem {
	p.mu.Lock()
	defer p.mu.Unlock()
	var list []report.Problem
	for _, folder := range folders {
		for _, doing := range []string{committing, uploading, keepingUploads, learning} {
			if f := p.failures[task{folder.Folder, doing}]; f.err != nil && (f.lapses.IsZero() || time.Now().Before(f.lapses)) {
				list = append(list, report.Problem{Path: folder.Name, Message: fmt.Sprintf("cannot %s, and will keep trying: %v", doing, f.err)})
			}
		}
	}
	return list
}
