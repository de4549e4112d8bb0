// Package scrub finds the rot in files that nobody reads. It checks each stored file against its record, past the page cache.
package scrub

import (
	"context"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"vouch/internal/clock"
	"vouch/internal/device/rules/report"
	"vouch/internal/device/store/content"
	"vouch/internal/device/store/index"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// The background scrub reads a terabyte in a day and a half, and then rests.
const (
	bytesPerSecond = 8 << 20
	bytesPerFile   = 64 << 10 // The least that a file counts for, since each costs a seek.
	startDelay     = 5 * time.Minute
	rest           = 7 * 24 * time.Hour
)

// workers check files at once in a scrub that someone waits for.
const workers = 8

// Core is what a scrub asks of the file system.
type Core interface {
	tree.Tree

	// With the core locked:

	// InDoubt reports that the index is being rebuilt, and so is no measure of the files.
	InDoubt() bool
	// OpenWhole opens the last save that is all here, and OpenSaved the last one. Each returns nil if it cannot.
	OpenWhole(tree.Key) *content.Version
	OpenSaved(tree.Key) *content.Version
	// NoteDamaged asks for a file's bytes to be repaired.
	NoteDamaged(tree.Key, error)
	// NoteSound says that a whole file passed its check.
	NoteSound(tree.Key, *content.Version)

	// With it unlocked:

	// CheckHeld checks a file's held draft, if it has one, and returns any fault that remains.
	CheckHeld(context.Context, tree.Key, content.Pace) []report.Problem
	// BeginPass and EndPass do the core's own chores around each pass in the background.
	BeginPass()
	EndPass() error
}

// Scrubber checks a device's files. Its methods are called with the core unlocked.
type Scrubber struct {
	Core     Core
	Index    *index.Index
	Store    *content.Store
	Progress tree.Table
	Clock    clock.Clock
	Logger   *slog.Logger
}

// Now checks every file as fast as it can. progress, unless nil, counts bytes towards total.
func (s Scrubber) Now(ctx context.Context, progress report.Progress, total int64) report.Scrub {
	p := &pass{Scrubber: s, workers: workers, report: report.Scrub{Damaged: []report.Problem{}}}
	if progress != nil {
		var read atomic.Int64
		p.pace = func(_ context.Context, bytes int) error {
			done := read.Add(int64(bytes))
			progress(done, max(total, done))
			return nil
		}
	}
	if bodies, err := s.Store.List(); err == nil {
		p.bodies = slices.Sorted(slices.Values(bodies))
	}
	for _, f := range tree.AllFolders(s.Core) {
		for after, more := uint64(0), true; more && ctx.Err() == nil; {
			after, more = p.checkSome(ctx, f, after)
		}
	}
	return p.report
}

// Run scrubs slowly until ctx ends. The index remembers how far it has got, so
// a device that is never on for long still covers everything.
func (s Scrubber) Run(ctx context.Context) {
	limiter := rate.NewLimiter(bytesPerSecond, wire.BlockSize)
	pace := func(ctx context.Context, bytes int) error { return limiter.WaitN(ctx, max(bytes, bytesPerFile)) }
	for delay := startDelay; clock.Sleep(ctx, delay); delay = time.Hour {
		if !s.isDue() {
			continue
		}
		s.Core.BeginPass()
		if err := (&pass{Scrubber: s, workers: 1, pace: pace}).resume(ctx); err != nil && ctx.Err() == nil {
			s.Logger.Warn("cannot finish the background scrub", "error", err)
		}
	}
}

func (s Scrubber) isDue() (due bool) {
	s.Core.Locked(func() {
		// A clock that went back must not put the next pass off.
		since := time.Duration(s.Clock().UnixNano() - int64(tree.DecodeCount(s.Index.Get(s.Progress.Key()))))
		due = !s.Core.InDoubt() && (since < 0 || since > rest)
	})
	return due
}

func (p *pass) resume(ctx context.Context) error {
	folders := tree.AllFolders(p.Core)
	for _, f := range folders {
		var after uint64
		p.Core.Locked(func() { after = tree.DecodeCount(p.Index.Get(p.Progress.In(f))) })
		for more := true; more; {
			var last uint64
			if last, more = p.checkSome(ctx, f, after); ctx.Err() != nil {
				return ctx.Err()
			}
			after = max(after, last)
			p.Core.Locked(func() { p.Index.Put(p.Progress.In(f), tree.EncodeCount(after)) })
		}
	}
	if err := p.Core.EndPass(); err != nil {
		return err
	}
	p.Core.Locked(func() {
		for _, f := range folders {
			p.Index.Delete(p.Progress.In(f))
		}
		p.Index.Put(p.Progress.Key(), tree.EncodeCount(uint64(p.Clock().UnixNano())))
	})
	return nil
}
