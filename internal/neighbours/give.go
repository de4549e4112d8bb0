package neighbours

import (
	"bytes"
	"context"
	"sync"
	"time"

	"vouch/internal/blockcodec"
	"vouch/internal/blocktree"
	"vouch/internal/identity"
	"vouch/internal/swarm"
	"vouch/internal/wire"
)

// stock is a member as the Stock of its exchange.
type stock struct{ *Member }

func (m stock) State(_ identity.Peer, question *wire.SiteNote) wire.SiteNote_State {
	switch key := swarm.KeyOf(question); {
	case m.newsOf(key).patched:
		return wire.SiteNote_PATCHED
	case !m.cfg.Store.Has(key):
		return wire.SiteNote_LACKS
	case m.givesWay():
		return wire.SiteNote_DECLINES
	}
	return wire.SiteNote_HAS
}

func (m stock) Open(key wire.BlockKey) *blocktree.Partial {
	if m.givesWay() {
		return nil
	}
	return m.cfg.Store.Open(key)
}

func (m stock) Keep(key wire.BlockKey, data []byte) { m.cfg.Store.Keep(key, data) }

func (m stock) Pace(ctx context.Context, bytes int) error { return m.cfg.Meters.Give(ctx, bytes) }

// mood is as in swarm.Member. A cache, which has no Member, is neither.
func (m *Member) mood() (mute, reluctant bool) {
	if m == nil {
		return false, false
	}
	up, down := m.cfg.Meters.Limited()
	mute = m.uploads.compete(up)
	return mute, mute || up || down
}

// givesWay reports whether serving would slow the person's own saves.
func (m *Member) givesWay() bool {
	mute, _ := m.mood()
	return mute
}

const (
	// uploadGap is the longest pause within one upload.
	uploadGap = time.Second
	// An upload shares its time with gifts for freeTime, and for one part in sharedPart of the rest.
	freeTime, sharedPart = 200 * time.Millisecond, 4
)

// uploads watches the device's own large uploads. If gifts take much of their time, then the narrow part of
// their way is the device's own link, which the neighbours are sharing.
type uploads struct {
	mu                  sync.Mutex
	running             int
	ended               time.Time
	giving              time.Duration // Since the first gift.
	firstGift, lastGift time.Time
	sameLink            bool
}

func (u *uploads) active() bool { return u.running > 0 || time.Since(u.ended) < uploadGap }

func (u *uploads) begin() (end func()) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if !u.active() {
		u.firstGift, u.lastGift, u.giving, u.sameLink = time.Time{}, time.Now(), 0, false
	}
	u.running++
	return func() {
		u.mu.Lock()
		defer u.mu.Unlock()
		u.running, u.ended = u.running-1, time.Now()
	}
}

func (u *uploads) gave(began time.Time) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.giving += min(time.Since(began), time.Since(u.lastGift))
	if u.firstGift.IsZero() {
		u.firstGift = began
	}
	u.lastGift, u.sameLink = time.Now(), u.sameLink || u.giving > freeTime+time.Since(u.firstGift)/sharedPart
}

func (u *uploads) compete(limited bool) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.active() && (u.sameLink || limited)
}

// Uploading hears of blocks that are on their way to the servers, which will announce them. end follows their answer.
func (m *Member) Uploading(request *wire.PutBlockRequest) (end func()) {
	m.mu.Lock()
	serves, life := m.inSite() && !m.place.noNeighbours, m.life
	m.mu.Unlock()
	if !serves || len(request.Blocks) != 1 || len(request.Blocks[0].Data) <= wire.MaxSmallBytes {
		return func() {}
	}
	end = m.uploads.begin()
	var data []byte
	if !m.givesWay() {
		data, _ = blockcodec.Unwrap(request.Blocks[0]) // The servers say what is wrong with it.
	}
	go m.offer(life, &wire.SeekRequest{Folder: request.Folder, Hash: request.Blocks[0].Hash, Unfit: true}, bytes.Clone(data))
	return end
}

// offer keeps others from bringing in a block that the member is uploading. A crowd is left to stream it from the
// servers, since it would all wait to learn whether the member can spare its link.
func (m *Member) offer(ctx context.Context, claim *wire.SeekRequest, data []byte) {
	const crowd = 8
	if data != nil && m.sources(ctx, claim.Folder).GetMembers() < crowd {
		m.cfg.Store.Keep(swarm.KeyOf(claim), data)
		claim.Lacking = uint64(swarm.PiecesOf(len(data)))
	}
	m.askLedger(claim)
}
