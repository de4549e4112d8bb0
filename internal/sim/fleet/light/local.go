package light

import (
	"sync/atomic"
	"time"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/outbox"
	"vouch/internal/device/rules/race"
	"vouch/internal/wire"
)

// membership is one device's copy of a folder: the log as far as its cursor,
// except for its locals. Device.mu guards it.
type membership struct {
	*Folder
	leaving      atomic.Bool // See Device.Leave.
	state        *entry.Folder
	queue        *outbox.Queue[*op]
	settling     []*op
	lastPosition uint64
	locals       map[uint64]*local
	names        map[string]*local // By the name that each shows.
	nameless     []*local          // Each waits for a name that a file with ops still has here.
	// unrecorded was learned just now. If it is shown at once, one sighting serves for both.
	unrecorded *wire.Revision
}

// file is one state of a file. It never changes.
type file struct {
	id      uint64
	name    string
	parent  []byte // For an op that builds on it.
	content *wire.Content
}

func (f *file) held() *wire.Content {
	if f == nil {
		return nil
	}
	return f.content
}

// local is a file that the device may show otherwise than its log does: it is ahead, behind or both.
type local struct {
	member   *membership
	id       uint64
	shown    *file          // Nil if applications do not see it.
	ops      []*op          // Its saves that the log does not hold yet. As on a real device, they keep arrivals waiting until they are beaten.
	loss     race.Loss      // Not nil once they are.
	latest   *wire.Revision // The newest that was learned and not shown.
	since    uint64         // The oldest such that it did not make itself, or zero.
	heard    time.Time      // When it fell behind, or last showed a revision.
	streamed uint64         // The newest that opened before it was whole. An earlier one no longer shows.
	wanted   bool           // A download is queued or under way.
	fetching *file          // What that is getting, unless an update has overtaken it.
}

func (m *membership) cursor() uint64 { return m.state.Cursor.GetSeq() }

// local keeps a file as it is shown now, wherever the cursor goes.
func (m *membership) local(id uint64) *local {
	l := m.locals[id]
	if l == nil {
		l = &local{member: m, id: id}
		m.locals[id] = l
		l.show(m.at(id, m.cursor()))
	}
	return l
}

func (l *local) show(f *file) {
	names := l.member.names
	if l.shown != nil && names[l.shown.name] == l {
		delete(names, l.shown.name)
	}
	if l.shown = f; f != nil && names[f.name] == nil {
		names[f.name] = l
	}
}

// forget has the file follow the log again. A download that is queued for it finds nothing to do.
func (l *local) forget() {
	l.show(nil)
	l.wanted, l.fetching = false, nil
	delete(l.member.locals, l.id)
}

// lookup returns what an application finds under a name, or nil.
func (m *membership) lookup(name string) *file {
	if l := m.names[name]; l != nil {
		return l.shown
	}
	if f := m.named(name, m.cursor()); f != nil && m.locals[f.id] == nil {
		return f
	}
	return nil
}

// coming returns the file whose newest revision has a name and is being downloaded, or nil.
func (m *membership) coming(name string) *local {
	if f := m.named(name, m.cursor()); f != nil {
		if l := m.locals[f.id]; l != nil && l.wanted && len(l.ops) == 0 {
			return l
		}
	}
	return nil
}

// opens reports whether an application that opened a file's name now would get it, and wait only for its bytes.
func (m *membership) opens(f *file) bool {
	l, holder := m.coming(f.name), m.names[f.name]
	return l != nil && l.id == f.id && (holder == nil || len(holder.ops) == 0) && entry.SameContent(m.at(f.id, m.cursor()).content, f.content)
}

// shows reports whether all that others committed up to seq is readable.
func (m *membership) shows(seq uint64) bool {
	if m.cursor() < seq {
		return false
	}
	for _, l := range m.locals {
		if l.since != 0 && l.since <= seq {
			return false
		}
	}
	return true
}
