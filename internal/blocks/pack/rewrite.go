package pack

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"vouch/internal/wire"
)

// LastPack returns the number of the newest pack.
func (s *Store) LastPack() uint32 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.lastPack
}

// Reclaim rewrites the pack, up to lastPack, with the greatest share of dead
// bytes, if that is at least minShare. It reports the space freed, and whether
// there was such a pack.
func (s *Store) Reclaim(ctx context.Context, minShare float64, lastPack uint32) (freed int64, found bool, err error) {
	share := func(p *packInfo) float64 { return float64(p.dead()+1) / float64(p.size+1) }
	s.mu.Lock()
	var best *packInfo
	for _, p := range s.packs {
		if p.id.number > lastPack || p.writing && p.dead() == 0 || p.live+p.unread != 0 && p.live == p.stranded || share(p) < minShare {
			continue
		}
		if best == nil || cmp.Or(cmp.Compare(share(p), share(best)), cmp.Compare(best.id.number, p.id.number)) > 0 {
			best = p
		}
	}
	if best != nil {
		freed = best.dead()
	}
	s.mu.Unlock()
	if best == nil {
		return 0, false, nil
	}
	if err = s.rewrite(ctx, best.id); s.needs(best.id.number) {
		freed = 0
	}
	return freed, true, err
}

// rewrite moves all that is needed out of a pack, and removes it. A pack with
// copies that the disk will not read stays until they are read, replaced or deleted.
func (s *Store) rewrite(ctx context.Context, id packID) error {
	select {
	case s.rewrites <- struct{}{}:
		defer func() { <-s.rewrites }()
	case <-ctx.Done():
		return ctx.Err()
	}
	s.stopWriting(id)
	keys, _, err := s.contents(id.number)
	if err == nil {
		_, err = s.move(ctx, id.number, keys)
	}
	unread := 0
	if err == nil && s.info(id.number).live != 0 {
		// Some headers or copies are unreadable, so only the index knows what is left.
		if keys, err = s.entriesIn(id.number); err == nil {
			unread, err = s.move(ctx, id.number, keys)
		}
	}
	switch {
	case err != nil:
		return err
	case !s.needs(id.number):
		return s.remove(ctx, id)
	case unread == 0 && s.info(id.number).unread == 0:
		return fmt.Errorf("%s is still in use after being rewritten", id.path())
	}
	s.log.Warn("keeping a pack that the disk cannot read in full", "pack", id.path(), "blocks", unread)
	s.mu.Lock()
	defer s.mu.Unlock()
	if info := s.packs[id.number]; info != nil {
		info.stranded = info.live
	}
	return nil
}

func (s *Store) info(number uint32) packInfo {
	s.mu.Lock()
	defer s.mu.Unlock()
	if info := s.packs[number]; info != nil {
		return *info
	}
	return packInfo{}
}

func (s *Store) needs(number uint32) bool {
	info := s.info(number)
	return info.live != 0 || info.unread != 0
}

// contents lists the keys in a pack's headers, and says whether those were all readable.
func (s *Store) contents(number uint32) (keys []wire.BlockKey, intact bool, err error) {
	info := s.info(number)
	if info.live == 0 {
		return nil, true, nil
	}
	file, id, err := s.open(number)
	if isDamage(err) {
		return nil, false, nil
	} else if err != nil {
		return nil, false, err
	}
	defer file.Close()
	if err := file.DropCache(); err != nil {
		return nil, false, err
	}
	found, err := scan(file, id.boot, 0, info.size)
	seen := map[wire.BlockKey]bool{}
	for _, h := range found.headers {
		if !seen[h.key] {
			keys, seen[h.key] = append(keys, h.key), true
		}
	}
	return keys, found.firstGap == info.size, err
}

func (s *Store) entriesIn(number uint32) (keys []wire.BlockKey, err error) {
	err = s.index.each([]byte{blockTable}, nil, func(key, value []byte) bool {
		if e := parseEntry(value); e.pack == number || e.stampPack == number {
			keys = append(keys, parseKey(key))
		}
		return true
	})
	return keys, err
}

// isLost tells a bad copy that is wrong or gone from one that the disk may yet read, which could be the last.
func (s *Store) isLost(key wire.BlockKey, e entry) bool {
	_, err := s.readAt(key, e, nil)
	return errors.Is(err, errMismatch) || errors.Is(err, io.EOF) || errors.Is(err, fs.ErrNotExist)
}

// move writes anew whatever the keys' entries need from a pack, and counts the copies that it has to leave.
func (s *Store) move(ctx context.Context, number uint32, keys []wire.BlockKey) (unread int, _ error) {
	var records []record
	bytes := 0
	for _, key := range keys {
		var data []byte
		e, err := s.index.entry(key)
		if e.pack == number {
			data, e, err = s.read(key, nil)
		}
		r := stampRecord(key, e.stamp)
		switch {
		case err != nil:
			return 0, err
		case e.pack == number && !e.rotten:
			r = dataRecord(Block{Key: key, Stamp: e.stamp, Data: data, Compressed: e.compressed})
		case e.pack == number && !s.isLost(key, e):
			unread++
			continue
		case e.pack != number && e.stampPack != number:
			continue
		}
		r.moved = number
		// The floor on a record's weight bounds how long indexing holds writers up.
		if records, bytes = append(records, r), bytes+max(len(r.data), 16<<10); bytes >= wire.BlockSize {
			if err := cmp.Or(ctx.Err(), s.write(largeLane, records)); err != nil {
				return 0, err
			} else if s.giveWay != nil && !s.Full() {
				s.giveWay(ctx, bytes)
			}
			records, bytes = nil, 0
		}
	}
	return unread, s.write(largeLane, records)
}

// remove deletes a pack, but not before the index on disk has let go of it.
func (s *Store) remove(ctx context.Context, id packID) error {
	if err := s.Flush(ctx); err != nil {
		return err
	}
	if err := s.fs.Remove(id.path()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := s.fs.SyncDir(packDir); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.packs, id.number)
	return s.index.db.Delete(numberedRow(packTable, uint64(id.number)), pebble.NoSync)
}

const scrubNote = "scrubbed through"

// Scrub checks the next pack against the medium, and reports whether that
// ended a round of all of them. Rotten blocks are announced on the feed. It
// calls pace with the bytes of each read, and stops if that fails.
func (s *Store) Scrub(ctx context.Context, pace func(bytes int) error) (roundEnded bool, err error) {
	done, err := s.number(scrubNote)
	if err != nil {
		return false, err
	}
	s.mu.Lock()
	var later []uint32
	for number := range s.packs {
		if uint64(number) > done {
			later = append(later, number)
		}
	}
	s.mu.Unlock()
	if len(later) == 0 {
		return true, s.SetNote(scrubNote, nil)
	}
	number := slices.Min(later)
	// A pack that cannot be read must not keep the others from their turn.
	return false, errors.Join(s.scrub(ctx, number, pace), s.passScrub(ctx, number))
}

func (s *Store) passScrub(ctx context.Context, number uint32) error {
	if ctx.Err() != nil {
		return nil
	}
	return s.SetNote(scrubNote, appendNumbers(nil, uint64(number)))
}

func (s *Store) scrub(ctx context.Context, number uint32, pace func(bytes int) error) error {
	keys, intact, err := s.contents(number)
	if err != nil {
		return err
	}
	if id := s.info(number).id; !intact && id.number != 0 {
		// Its blocks may read well today, but a rebuild would not find them all.
		return s.rewrite(ctx, id)
	}
	for _, key := range keys {
		e, err := s.index.entry(key)
		if e.pack == number {
			_, err = s.verify(key)
			err = cmp.Or(err, pace(headerSize+int(e.length)))
		}
		if err != nil {
			return err
		}
	}
	return nil
}
