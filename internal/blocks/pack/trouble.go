package pack

import (
	"errors"
	"fmt"
	"syscall"
	"time"
)

const (
	// stuckAfter is far longer than a working disk needs for one group.
	stuckAfter = 15 * time.Second
	// failureLasts ends the report of a failed write that no other has followed.
	failureLasts = time.Minute
)

// attempt is a lane's latest group.
type attempt struct {
	at    time.Time // When it began, or ended.
	ended bool
	err   error
}

func (a *attempt) trouble(now time.Time) error {
	switch {
	case a == nil:
	case !a.ended && now.Sub(a.at) > stuckAfter:
		return fmt.Errorf("its disk has not finished a write in %s", now.Sub(a.at).Round(time.Second))
	case a.err != nil && !errors.Is(a.err, syscall.ENOSPC) && now.Sub(a.at) < failureLasts:
		return fmt.Errorf("its disk fails writes: %w", a.err)
	}
	return nil
}

// attempt commits a group. An earlier one's failure stands until this one succeeds.
func (s *Store) attempt(number int, records []record, wholePages bool) error {
	latest, begun := &s.lanes[number].latest, &attempt{at: s.now()}
	if before := latest.Load(); before.trouble(begun.at) != nil {
		begun.err = before.err
	}
	latest.Store(begun)
	err := s.commit(number, records, wholePages)
	latest.Store(&attempt{at: s.now(), ended: true, err: err})
	return err
}

// Trouble says why writes do not get through, unless that is for lack of room. It never waits for the disk.
func (s *Store) Trouble() error {
	for i := range s.lanes {
		if err := s.lanes[i].latest.Load().trouble(s.now()); err != nil {
			return err
		}
	}
	return nil
}
