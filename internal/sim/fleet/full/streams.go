package full

import (
	"os"
	"sync"
	"time"

	"vouch/internal/sim/check"
	"vouch/internal/wire"
)

// streams knows the furthest revision that was seen of each file that has been large.
type streams struct {
	mu   sync.Mutex
	seen map[stream]furthest
}

type furthest struct {
	seq       uint64
	streaming bool // Not all of it has come.
}

type stream struct{ folder, file uint64 }

// passed reports whether a revision, or a later one, has been seen. From then on its file is followed.
func (s *streams) passed(file stream, seq uint64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	seen := s.seen[file]
	s.seen[file] = seen
	return seen.seq >= seq
}

// advance runs record if a revision that streams is the furthest so far, so that sightings keep the order in which they were made.
func (s *streams) advance(file stream, seq uint64, record func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if seen, followed := s.seen[file]; followed && seen.seq < seq {
		s.seen[file] = furthest{seq, true}
		record()
	}
}

// overtaken notes that a revision is whole, and reports whether a later one already streams in its place.
func (s *streams) overtaken(file stream, seq uint64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	seen, followed := s.seen[file]
	if followed && seen.seq <= seq {
		s.seen[file] = furthest{seq, false}
	}
	return seen.streaming && seen.seq > seq
}

// checkOvertaken records that an overtaken revision shows only if its name does lead to it again, which breaks the promise of order.
// The core also tells of one that it has finished just for the programs that had opened it.
func (p *process) checkOvertaken(folder uint64, r *wire.Revision) {
	if p.plays(p.Folders[folder], r) {
		p.saw(folder, check.Shown, r.Seq, check.Print(r))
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
