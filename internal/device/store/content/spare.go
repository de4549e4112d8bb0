package content

import "time"

const (
	// A burst is so many new files in so long. Gaps do not end it, since a starved device has many.
	burstFiles, burstTime = 128, time.Second
	maxSpares             = 64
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
	began  time.Time // The run.
}

// takeSpare returns a body that exists, and is open and empty, if there is one. The last few are for programs, since all wait while one makes a body.
func (s *Store) takeSpare(forDownload bool) (id ID, ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	p := &s.spares
	if p.run++; time.Since(p.began) > burstTime {
		p.run, p.began = 0, time.Now()
	}
	if p.wanted == nil && p.run >= burstFiles && s.ctx.Err() == nil {
		wanted := make(chan struct{}, 1)
		p.wanted = wanted
		s.background.Go(func() { s.makeSpares(wanted) })
	}
	if len(p.ready) <= maxSpares*3/4 {
		select {
		case p.wanted <- struct{}{}:
		default:
		}
	}
	if len(p.ready) == 0 || forDownload && len(p.ready) <= maxSpares/2 {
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
