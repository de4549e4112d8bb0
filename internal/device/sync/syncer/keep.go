package syncer

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"vouch/internal/clock"
	"vouch/internal/device/rules/outbox"
	"vouch/internal/wire"
)

const (
	// A device does not know the servers' grace, so it has blocks kept as often as costs next to nothing.
	keepPace, soonestKeep, latestKeep = 50 * time.Millisecond, 2 * time.Second, 10 * time.Minute
	// keptAtOnce is few enough hashes to hold up no news on a slow link.
	keptAtOnce = 1024
	// worryingLosses is more than one collection by hand, or one long outage, explains.
	worryingLosses = 2
)

var errKeepsLosing = errors.New("they have lost it more than once, as when it is collected before its commit")

// keepEvery is shorter after each loss, in case the grace is.
func keepEvery(u outbox.Uncommitted) time.Duration {
	return max(min(time.Duration(u.Blocks)*keepPace, latestKeep)>>(2*u.Losses), soonestKeep)
}

// keepUploads saves uncommitted blocks from collection, however long their uploads take.
// It is only a help: a commit checks all its blocks, and has the lost ones sent again.
func (s *Sender) keepUploads(ctx context.Context, uncommitted func() []outbox.Uncommitted) {
	tick := time.NewTicker(soonestKeep)
	defer tick.Stop()
	waited := map[uint64]time.Time{} // Since each folder's blocks were last kept, or first seen.
	for {
		var now time.Time
		select {
		case now = <-tick.C:
		case <-ctx.Done():
			return
		}
		var keeping errgroup.Group
		before := waited
		waited = map[uint64]time.Time{}
		for _, u := range uncommitted() {
			if u.Losses >= worryingLosses {
				s.problems.set(task{u.Folder, keepingUploads}, failure{errKeepsLosing, now.Add(3 * soonestKeep)})
			}
			since, seen := before[u.Folder]
			if waited[u.Folder] = now; seen && now.Sub(since)+soonestKeep/2 < keepEvery(u) {
				waited[u.Folder] = since
			} else if seen {
				keeping.Go(func() error { return s.keep(ctx, u) })
			}
		}
		if err := keeping.Wait(); err != nil {
			s.log.Debug("cannot have uploaded blocks kept", "error", err)
		}
		if len(waited) == 0 {
			clock.Doze(ctx, s.offered)
			tick.Reset(soonestKeep)
		}
	}
}

func (s *Sender) keep(ctx context.Context, u outbox.Uncommitted) error {
	for hashes := range slices.Chunk(u.Hashes(), keptAtOnce) {
		ctx, cancel := context.WithTimeout(ctx, time.Minute) // Or one folder's outage would cost the others their uploads.
		err := s.gateway.Keep(ctx, &wire.KeepRequest{Folder: u.Folder, Hashes: wire.JoinHashes(hashes)})
		if cancel(); err != nil {
			return err
		}
	}
	return nil
}
