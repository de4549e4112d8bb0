package pack

import (
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"

	"vouch/internal/wire"
)

// packInfo is the index's account of one pack.
type packInfo struct {
	id      packID
	size    int64 // How much of it has been indexed.
	live    int64 // The bytes of the records that entries rely on.
	copies  int64
	unread  int64 // As in its survey. No entry names the blocks there, so the pack stays.
	writing bool  // Not stored.
	// stranded is live, as of a rewrite that could not read those bytes. Not stored.
	stranded int64
}

func (p *packInfo) dead() int64 { return p.size - p.live }

func (p *packInfo) encode() []byte {
	return appendNumbers(nil, uint64(p.id.lane), p.id.boot, uint64(p.size), uint64(p.live), uint64(p.copies), uint64(p.id.version), uint64(p.unread))
}

func parsePackInfo(key, value []byte) *packInfo {
	n := numbers(value, 7)
	id := packID{number: uint32(binary.BigEndian.Uint64(key)), lane: int(n[0]), boot: n[1], version: max(1, int(n[5]))}
	return &packInfo{id: id, size: int64(n[2]), live: int64(n[3]), copies: int64(n[4]), unread: int64(n[6])}
}

// change is one atomic step of the index. Nothing happens until all of it is known.
type change struct {
	s         *Store
	before    map[wire.BlockKey]entry
	after     map[wire.BlockKey]entry
	announced []wire.BlockKey
	garbage   []wire.BlockKey // Announced to collection alone.
	// grown is the pack whose records are being indexed, if any.
	grown       packID
	size, whole int64
}

func (s *Store) update(decide func(*change) error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	c := &change{s: s, before: map[wire.BlockKey]entry{}, after: map[wire.BlockKey]entry{}}
	if err := decide(c); err != nil {
		return err
	}
	return c.commit()
}

func (c *change) get(key wire.BlockKey) (entry, error) {
	if e, changed := c.after[key]; changed {
		return e, nil
	}
	e, err := c.s.index.entry(key)
	c.before[key] = e
	return e, err
}

// set must follow a get of the same key.
func (c *change) set(key wire.BlockKey, e entry) { c.after[key] = e }

func (c *change) announce(key wire.BlockKey) { c.announced = append(c.announced, key) }

// index takes in a pack up to size. whole is how far the pack, and all before
// it in its lane, is known to be complete; zero leaves the mark where it is.
func (c *change) index(id packID, records []record, size, whole int64) error {
	c.grown, c.size, c.whole = id, size, whole
	now := c.s.now()
	for i := range records {
		r := &records[i]
		if _, twice := c.after[r.key]; !twice && r.isNew && c.s.changesTo(r.key).Load() == r.changes {
			c.after[r.key] = entry{}
		}
		e, err := c.get(r.key)
		if err != nil {
			return err
		}
		if c.set(r.key, e.after(r, id.number, now)); r.moved == 0 {
			c.announce(r.key)
		}
	}
	return nil
}

func (c *change) commit() error {
	s := c.s
	batch := s.index.db.NewBatch()
	defer batch.Close()
	put := func(key, value []byte) { _ = batch.Set(key, value, nil) } // A plain batch cannot fail.
	touched := map[*packInfo]bool{}
	account := func(e entry, sign int64) {
		if info := s.packs[e.pack]; info != nil {
			info.live += sign * (headerSize + int64(e.length))
			info.copies += sign
			touched[info] = true
		}
		if info := s.packs[e.stampPack]; info != nil && e.stampPack != e.pack {
			info.live += sign * headerSize
			touched[info] = true
		}
	}
	for key, e := range c.after {
		account(c.before[key], -1)
		account(e, +1)
		if e.exists() && !c.before[key].exists() {
			s.index.filter.Load().add(key)
			s.index.nextFilter.add(key)
		}
		if e.exists() {
			put(blockRow(key), e.append(make([]byte, 0, entrySize)))
		} else {
			_ = batch.Delete(blockRow(key), nil)
		}
	}
	if info := s.packs[c.grown.number]; info != nil {
		info.size, touched[info] = c.size, true
	}
	for info := range touched {
		put(numberedRow(packTable, uint64(info.id.number)), info.encode())
	}
	if c.whole > 0 {
		// A live write extends this boot's mark, and a replay an earlier boot's.
		s.mark.reach[c.grown.lane] = uint64(c.grown.number)<<32 | uint64(c.whole)
		put(numberedRow(bootTable, s.mark.boot), s.mark.encode())
	}
	feed := func(row []byte) {
		s.lastFeed++
		put(numberedRow(feedTable, s.lastFeed), row)
		put(noteRow(lastFeedNote), appendNumbers(nil, s.lastFeed))
	}
	if len(c.announced) > 0 {
		feed(feedRow(s.now(), c.announced))
	}
	if len(c.garbage) > 0 {
		feed(append(feedRow(s.now(), c.garbage), garbageRow))
	}
	err := batch.Commit(pebble.NoSync)
	if err == nil {
		s.index.recent.set(c.after)
	}
	for key := range c.after {
		s.changesTo(key).Add(1) // Only now, so that a count read before a look never hides a change.
	}
	return err
}
