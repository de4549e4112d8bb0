package neighbours

import (
	"bytes"
	"context"
	"sync"
	"time"

	"vouch/internal/blockcodec"
	"vouch/internal/identity"
	"vouch/internal/swarm"
	"vouch/internal/wire"
)

// giving is a member as the Stock of its server.
type giving struct{ *Member }

func (m giving) State(_ identity.Peer, want *wire.SiteWant) (_ wire.SiteNews_State, has swarm.Pieces) {
	key := keyOf(want)
	m.mu.Lock()
	coming, patched := m.flights[key], m.announced.of(key).patched // A block is kept before its flight ends.
	if coming != nil {
		has = coming.has
	}
	m.mu.Unlock()
	switch {
	case m.givesWay():
		return wire.SiteNews_DECLINES, 0
	case m.cfg.Store.Has(key):
		return wire.SiteNews_HAS, 0
	case patched:
		return wire.SiteNews_PATCHED, 0
	case want.ReliedOn && coming == nil:
		return wire.SiteNews_DECLINES, 0
	}
	return wire.SiteNews_LACKS, has
}

func (m giving) Open(key wire.BlockKey) func(int) *wire.Part {
	var pieces [swarm.BlockPieces]*wire.Part
	if !m.givesWay() {
		m.mu.Lock()
		coming := m.flights[key]
		if coming != nil {
			pieces = coming.pieces
		}
		if m.mu.Unlock(); coming == nil || m.cfg.Store.Has(key) {
			return m.cfg.Store.Open(key).Piece
		}
	}
	return func(number int) *wire.Part { return pieces[number] }
}

func (m giving) Pace(ctx context.Context, bytes int) error { return m.cfg.Meters.Give(ctx, bytes) }

func (m giving) Gave(began time.Time) { m.uploads.gave(began) }

// givesWay reports whether serving would slow the person's own saves.
func (m *Member) givesWay() bool {
	limited, _ := m.cfg.Meters.Limited()
	return m.uploads.compete(limited)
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
	mu           sync.Mutex
	running      int
	began, ended time.Time
	giving       time.Duration // Since it began.
	lastGift     time.Time
	sameLink     bool
}

func (u *uploads) active() bool { return u.running > 0 || time.Since(u.ended) < uploadGap }

func (u *uploads) begin() (end func()) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if now := time.Now(); !u.active() {
		u.began, u.lastGift, u.giving, u.sameLink = now, now, 0, false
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
	u.lastGift, u.sameLink = time.Now(), u.sameLink || u.giving > freeTime+time.Since(u.began)/sharedPart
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
	if m.givesWay() {
		return end
	}
	block := request.Blocks[0]
	if data, err := blockcodec.Unwrap(block); err == nil {
		m.cfg.Store.Keep(wire.BlockKey{Folder: request.Folder, Hash: wire.Hash(block.Hash)}, bytes.Clone(data))
		go m.seek(life, &wire.SeekRequest{Folder: request.Folder, Hash: block.Hash}) // Which puts it first in line.
	}
	return end
}
