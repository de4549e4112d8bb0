package full

import (
	"os"
	"sync"
	"time"

	"vouch/internal/sim/check"
	"vouch/internal/wire"
)

// playAfter is when an application tries a large file that is not yet whole. A read
// hurries its block, so an earlier one would change the transfers that a run measures.
const playAfter = check.Deadline / 2

// streams knows the furthest revision that was seen of each file that has been large.
type streams struct {
	mu   sync.Mutex
	seen map[stream]uint64
}

type stream struct{ folder, file uint64 }

// passed reports whether a revision, or a later one, has been seen. From then on its file is followed.
func (s *streams) passed(file stream, seq uint64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	seen := s.seen[file]
	s.seen[file] = seen
	return seen >= seq
}

// advance runs record if the revision is the furthest so far, so that sightings keep the order in which they were made.
func (s *streams) advance(file stream, seq uint64, record func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if seen, followed := s.seen[file]; followed && seen < seq {
		s.seen[file] = seq
		record()
	}
}

// awaitStream records that a large revision streams, once an application has opened it and read its first byte.
func (p *process) awaitStream(folder uint64, r *wire.Revision, after time.Duration) {
	file := stream{folder, r.File}
	if p.streams.passed(file, r.Seq) {
		return
	}
	time.AfterFunc(after, func() {
		if !p.streams.passed(file, r.Seq) && p.plays(p.Folders[folder], r) {
			p.streams.advance(file, r.Seq, func() { p.saw(folder, check.Streaming, r.Seq, check.Print(r)) })
		}
		p.awaitStream(folder, r, time.Second)
	})
}

func (p *process) plays(folder int, r *wire.Revision) (read bool) {
	a, err := p.launch(folder)
	if err != nil {
		return false
	}
	defer p.quit(a)
	err = a.with(string(r.Place.Name), os.O_RDONLY, func(f *openFile) (err error) {
		if read = f.attr.Size == int64(r.Content.Size) && f.attr.Mtime.UnixNano() == r.Attributes.GetMtimeNs(); read {
			_, err = f.ReadAt(make([]byte, 1), 0)
		}
		return err
	})
	return read && err == nil
}
