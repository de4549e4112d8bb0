package pack

import (
	"errors"
	"io/fs"
	"math"
	"slices"
	"time"
)

// Room returns the disk's size, and what Put can still store. Two packs' worth is kept back for
// rewriting. A disk that will not say has no limit here, since its writes report the truth.
func (s *Store) Room() (total, room int64) {
	space, err := s.fs.Space()
	if err != nil {
		return 0, math.MaxInt64
	}
	return int64(space.Total), int64(min(space.Free, math.MaxInt64)) - 2*s.packSize
}

// Full reports whether Put would refuse new blocks.
func (s *Store) Full() bool {
	_, room := s.Room()
	return room < 0
}

// awaitRoom returns once a full disk has room for the index to go on.
func (s *Store) awaitRoom() {
	if s.log.Error("the disk is full: the block index waits for room"); s.index.onFull != nil {
		s.index.onFull()
	}
	for {
		time.Sleep(100 * time.Millisecond)
		if space, _ := s.fs.Space(); space.Free >= roomToResume {
			return
		}
	}
}

// measured is the disk's room at one moment. It is believed until the next group has been written.
type measured struct {
	total, room int64
	at          time.Time
}

// RecentRoom is Room without a system call for each block.
func (s *Store) RecentRoom() (total, room int64) {
	const believedFor = 10 * time.Millisecond // Others use the disk too.
	m, now := s.space.Load(), s.now()
	if m == nil || m.room < 0 || aged(m.at, now, believedFor) {
		m = &measured{at: now}
		m.total, m.room = s.Room()
		s.space.Store(m)
	}
	return m.total, m.room
}

// submitIfRoom counts the writes under way, which together could take what rewriting needs.
// Mending may take a quarter of that, since servers fill together, and rot would then spread unhealed.
func (s *Store) submitIfRoom(records []record, done func(error)) {
	bytes := sizeOf(records)
	others := s.putting.Add(bytes) - bytes
	finish := func(err error) {
		s.putting.Add(-bytes)
		done(err)
	}
	_, room := s.RecentRoom()
	if room < others && !slices.ContainsFunc(records, func(r record) bool { return !r.mends }) {
		room += s.packSize / 2
	}
	if room < others {
		finish(ErrFull)
	} else {
		s.submit(s.laneFor(records), records, finish)
	}
}

// MakeRoom deletes the files of packs that hold only garbage, if the disk is too full to flush the
// index first. A crash before the next flush then costs a rebuild. Reclaim finishes their removal.
func (s *Store) MakeRoom() (err error) {
	if _, room := s.Room(); room > roomToResume-s.packSize {
		return nil
	}
	var dead []packID
	s.mu.Lock()
	for _, p := range s.packs {
		if p.live == 0 && !p.writing {
			dead = append(dead, p.id)
		}
	}
	s.mu.Unlock()
	for _, id := range dead {
		if failure := s.fs.Remove(id.path()); !errors.Is(failure, fs.ErrNotExist) {
			err = errors.Join(err, failure)
		}
	}
	return err
}
