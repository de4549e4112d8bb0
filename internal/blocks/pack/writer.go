package pack

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"syscall"

	"vouch/internal/disk"
	"vouch/internal/wire"
)

// writer is a pack that is open for writing.
type writer struct {
	id      packID
	file    disk.File
	direct  disk.File // The same file, past the page cache. Nil where the disk has no such thing.
	end     int64     // All before it is durable and in the index.
	padding disk.Padding
}

func (s *Store) create(lane int) (*writer, error) {
	s.mu.Lock()
	s.lastPack++
	id := packID{number: s.lastPack, lane: lane, boot: s.boot, version: formatVersion}
	s.mu.Unlock()
	file, err := s.fs.OpenFile(id.path(), os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	if s.noteEmptied(err); err != nil {
		return nil, fmt.Errorf("start a pack: %w", err)
	}
	if err := s.fs.SyncDir(packDir); err != nil {
		return nil, fmt.Errorf("start a pack: %w", errors.Join(err, file.Close(), s.fs.Remove(id.path())))
	}
	w := &writer{id: id, file: file}
	if lane == smallLane && s.gather > 0 {
		w.direct, _ = s.fs.OpenFile(id.path(), os.O_RDWR|disk.Direct, 0)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.packs[id.number] = &packInfo{id: id, writing: true}
	return w, nil
}

const stageBytes = 2 * enoughBytes

var stages = sync.Pool{New: func() any { return new(disk.DirectBuffer(stageBytes)) }}

// append writes records after the pack's end, fills in their offsets, and returns where they end.
// With wholePages a filler completes their last page, so that the next group can bypass the page
// cache without writing any page that holds acknowledged bytes.
func (w *writer) append(records []record, wholePages bool) (end int64, err error) {
	buffer := stages.Get().(*[]byte)
	defer stages.Put(buffer)
	out := stage{w: w, buffer: (*buffer)[:0], at: w.end, direct: wholePages && w.end%disk.PageSize == 0}
	for i := range records {
		out.addRecord(&records[i])
	}
	if gap := -out.end() & (disk.PageSize - 1); wholePages && gap > 0 {
		length := (gap - headerSize) & (disk.PageSize - 1)
		out.addRecord(&record{header: header{kind: kindFiller, length: uint32(length)}, data: zeroPage[:length]})
	}
	out.flush()
	return out.at, out.err
}

var zeroPage [disk.PageSize]byte

// stage joins a group's records into few writes.
type stage struct {
	w      *writer
	buffer []byte
	at     int64 // Where the buffer belongs.
	direct bool
	err    error
}

func (s *stage) end() int64 { return s.at + int64(len(s.buffer)) }

func (s *stage) addRecord(r *record) {
	var raw [headerSize]byte
	r.offset, r.synced = uint32(s.end()), uint32(s.w.end)
	s.add(r.append(raw[:0], s.w.id.boot))
	if s.direct || len(r.data) <= wire.MaxSmallBytes {
		s.add(r.data)
		return
	}
	s.flush()
	s.write(r.data)
}

func (s *stage) add(data []byte) {
	for len(data) > 0 {
		n := min(len(data), stageBytes-len(s.buffer))
		if s.buffer, data = append(s.buffer, data[:n]...), data[n:]; len(s.buffer) == stageBytes {
			s.flush()
		}
	}
}

func (s *stage) flush() {
	s.write(s.buffer)
	s.buffer = s.buffer[:0]
}

func (s *stage) write(data []byte) {
	if s.err == nil && len(data) > 0 {
		s.err = s.w.writeAt(data, s.at, s.direct)
	}
	s.at += int64(len(data))
}

func (w *writer) writeAt(data []byte, offset int64, direct bool) error {
	if direct && w.direct != nil {
		if _, err := w.direct.WriteAt(data, offset); !errors.Is(err, syscall.EINVAL) { // The disk's sectors may be larger than a page.
			return err
		}
	}
	_, err := w.file.WriteAt(data, offset)
	return err
}

// cutBack drops what a failed group left.
func (w *writer) cutBack() {
	_ = w.file.Truncate(w.end)
	w.padding = disk.Padding{}
}

// close ends a pack with its last record. If that fails, it only looks torn.
func (w *writer) close() {
	if w.padding.End > w.end && w.file.Truncate(w.end) == nil {
		_ = w.file.Sync()
	}
	if w.file.Close(); w.direct != nil {
		w.direct.Close()
	}
}
