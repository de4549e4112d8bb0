package content

import "time"

const (
	// A burst is this many new files, each within burstGap of the last.
	burstFiles = 128
	burstGap   = 20 * time.Millisecond
	maxSpares  = 32
	// sparesLast is how long spare bodies outlive their burst.
	sparesLast = 500 * time.Millisecond
)

// spares are empty bodies made ahead of need during a burst of new files, since
// making one is most of what an application waits for. A crash leaves them as
// leftovers, which List finds. The store's lock guards this.
type spares struct {
	ready  []ID
	wanted chan struct{} // Nil unless they are being made.
	run    int
	last   time.Time
}

// takeSpare returns a body that exists, and is open and empty, if there is one.
func (s *Store) takeSpare() (id ID, ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	p := &s.spares
	if now := time.Now(); now.Sub(p.last) > burstGap {
		p.run, p.last = 0, now
	} else {
		p.run, p.last = p.run+1, now
	}
	if p.wanted == nil && p.run >= burstFiles && s.ctx.Err() == nil {
		wanted := make(chan struct{}, 1)
		p.wanted = wanted
		s.background.Go(func() { s.makeSpares(wanted) })
	}
	if len(p.ready) <= maxSpares/2 {
		select {
		case p.wanted <- struct{}{}:
		default:
		}
	}
	if len(p.ready) == 0 {
		return 0, false
	}
	id, p.ready = p.ready[0], p.ready[1:]
	return id, true
}

func (s *Store) makeSpares(wanted <-chan struct{}) {
	for bursting := true; bursting; {
		select {
		case <-wanted:
			for isRoomy := RoomOn(s.cfg.Disk).SpareFiles() > 2*maxSpares; isRoomy && s.addSpare(); {
			}
		case <-time.After(sparesLast):
			bursting = false
		case <-s.ctx.Done():
			bursting = false
		}
	}
	s.mu.Lock()
	unused := s.spares.ready
	s.spares = spares{}
	s.mu.Unlock()
	for _, id := range unused {
		s.dropSpare(id)
	}
}

// addSpare reports whether to add another. A failure is left for a real draft to report.
func (s *Store) addSpare() bool {
	id := s.newID(true)
	s.mu.Lock()
	b := s.body(id)
	s.mu.Unlock()
	if err := s.makeBody(b); err != nil {
		s.dropSpare(id)
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.spares.ready = append(s.spares.ready, id)
	return len(s.spares.ready) < maxSpares && s.ctx.Err() == nil
}

func (s *Store) dropSpare(id ID) {
	s.mu.Lock()
	b := s.body(id)
	delete(s.bodies, id)
	s.mu.Unlock()
	b.file.close()
	_ = s.removeFile(Path(id)) // It becomes a leftover.
}
