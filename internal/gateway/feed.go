package gateway

import (
	"context"
	"slices"
	"time"

	"vouch/internal/gateway/homes"
	"vouch/internal/gateway/stopwatch"
	"vouch/internal/wire"
)

const (
	// A feed remembers enough for the devices of a failed gateway to resume without the shard.
	recentTime  = 5 * time.Second
	recentBytes = 256 << 10
	// slowBacklog is how far a device may lag before it falls back to its cursor.
	slowBacklog = 8 << 20
)

// feed is one folder's live log. It exists while the folder has subscribers here.
type feed struct {
	shard       *shard
	folder      uint64
	known       chan struct{} // Closed once head is set.
	head        *wire.Cursor
	recent      []published // Ends at head, with no gaps.
	recentBytes int
	subscribers []*subscription
	cost        int               // Of what was published since the last report to the planner.
	locks       *wire.LockSummary // Nil if the folder never had one. Each news replaces it.
}

// published is whole commits that went out together.
type published struct {
	after     *wire.Cursor
	revisions []*wire.Revision
	bytes     int
	at        time.Time
}

func cursorOf(revisions []*wire.Revision) *wire.Cursor { return revisions[len(revisions)-1].Cursor() }

// publish sends on the revisions that follow the head. It returns false if
// they leave a gap, or the lease has run out: they are then read again later. The caller holds the shard's lock.
func (f *feed) publish(revisions []*wire.Revision) bool {
	if f.head == nil || f.shard.server.roster.checkLease() != nil || len(revisions) > 0 && revisions[0].Seq > f.head.Seq+1 {
		return false
	}
	for len(revisions) > 0 && revisions[0].Seq <= f.head.Seq {
		revisions = revisions[1:]
	}
	if len(revisions) == 0 {
		return true
	}
	s := f.shard.server
	update := &wire.Update{Folder: f.folder, After: f.head, Revisions: wire.CreditPurges(revisions)}
	f.head = cursorOf(revisions)
	f.cost += homes.Cost(revisions)
	f.recent = append(f.recent, published{update.After, revisions, update.SizeVT(), time.Now()})
	f.recentBytes += f.recent[len(f.recent)-1].bytes
	if f.forgetOld(); slices.ContainsFunc(revisions, func(r *wire.Revision) bool { return r.Purge != nil }) {
		f.recent, f.recentBytes = nil, 0
		s.cache.Forget(f.folder)
	}

	delivered := f.fanOut(update, s.cache.TakeInline(f.folder, revisions)) * len(revisions)
	s.stopwatch.Consider(s.life, f.folder, revisions, f.members)
	s.metrics.delivered(delivered, s.cfg.Clock().Sub(time.Unix(0, revisions[0].TimeNs)))
	return true
}

func (f *feed) members() (all []stopwatch.Member) {
	for _, sub := range f.subscribers {
		all = append(all, stopwatch.Member{Conn: sub.session.conn, Since: sub.session.since})
	}
	return all
}

func (f *feed) forgetOld() {
	for len(f.recent) > 0 && (f.recentBytes > recentBytes || time.Since(f.recent[0].at) > recentTime) {
		f.recentBytes -= f.recent[0].bytes
		f.recent[0] = published{}
		f.recent = f.recent[1:]
	}
	if len(f.recent) == 0 {
		f.recent = nil
	}
}

// since returns the revisions from cursor to the head, if the feed remembers them all.
func (f *feed) since(cursor *wire.Cursor) (revisions []*wire.Revision, remembered bool) {
	if f.head == nil || cursor.Matches(f.head) {
		return nil, f.head != nil
	}
	for _, p := range f.recent {
		if remembered = remembered || cursor.Matches(p.after); remembered {
			revisions = append(revisions, p.revisions...)
		}
	}
	return revisions, remembered
}

// isAt reports whether the feed is at the leader's position. A new feed starts there.
func (f *feed) isAt(head *wire.Cursor) bool {
	f.shard.mu.Lock()
	defer f.shard.mu.Unlock()
	if f.head == nil {
		f.head = &wire.Cursor{Seq: head.GetSeq(), Revision: head.GetRevision(), TimeNs: head.GetTimeNs()}
		close(f.known)
	}
	return head.Matches(f.head)
}

// readGap publishes from the shard's log until the feed has reached head.
func (f *feed) readGap(ctx context.Context, head *wire.Cursor) error {
	sh := f.shard
	sh.mu.Lock()
	defer sh.mu.Unlock()
	for more := true; more && len(f.subscribers) > 0; {
		request := &wire.LogRequest{Folder: f.folder, After: f.head}
		sh.mu.Unlock()
		reply, err := sh.server.meta.Log(ctx, request)
		sh.mu.Lock()
		if err != nil {
			return err
		}
		if reply.NeedsSnapshot {
			f.restartAt(head)
			return nil
		}
		if !f.publish(reply.Revisions) {
			return errNoLease
		}
		more = reply.More && f.head.Seq < head.GetSeq()
	}
	return nil
}

// restartAt gives up a history that the shard no longer has. Each device then
// learns from the shard whether its own cursor still holds.
func (f *feed) restartAt(head *wire.Cursor) {
	f.head, f.recent, f.recentBytes = head, nil, 0
	for _, sub := range f.subscribers {
		if sub.live {
			sub.fallBack()
		}
	}
	f.shard.doubt(f)
}
