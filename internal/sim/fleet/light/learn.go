package light

import (
	"slices"
	"time"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/fetch"
	"vouch/internal/sim/check"
	"vouch/internal/wire"
)

// SetFolders implements syncer.Sink.
func (d *Device) SetFolders(grants []*wire.Grant) {
	d.locked(func() {
		for _, m := range d.members {
			m.state.Writer = slices.ContainsFunc(grants, func(g *wire.Grant) bool {
				return g.Folder.GetId() == m.ID && g.Permission == wire.Permission_WRITE
			})
		}
		d.outbox.RetryDeferred()
	})
}

// SetConnected implements syncer.Sink.
func (d *Device) SetConnected(connected bool) {
	d.locked(func() {
		if d.connected = connected; connected {
			d.downloads.Resume()
		}
	})
}

// Subscriptions implements syncer.Sink.
func (d *Device) Subscriptions() (all []entry.Subscription) {
	d.locked(func() {
		for _, m := range d.members {
			all = append(all, entry.Subscription{Folder: m.ID, Cursor: m.state.Cursor})
		}
	})
	return all
}

// Cursor implements syncer.Sink.
func (d *Device) Cursor(folder uint64) (cursor *wire.Cursor) {
	m := d.member(folder)
	d.locked(func() { cursor = m.state.Cursor })
	return cursor
}

// Learn implements syncer.Sink. It takes revisions as they come, so that the checker judges their order.
func (d *Device) Learn(update *wire.Update) error {
	m := d.member(update.Folder)
	var wanted []*local
	inline := fetch.NewInline(update.Blocks)
	d.locked(func() {
		for _, r := range update.Revisions {
			m.learn(r)
			d.recordLearned(m)
			l := d.fallBehind(m, r)
			if inline.Overtakes(r.Content) && l.wanted && !slices.Contains(wanted, l) {
				l.wanted, l.fetching = false, nil
			}
			m.state.Cursor, m.unrecorded = r.Cursor(), r
			wanted = d.follow(l, wanted)
		}
		wanted = d.finishAnswered(m, wanted)
	})
	fetch.WithInline(wanted, inline, func(l *local, inline fetch.Inline) { d.download(d.ctx, l, inline) })
	d.locked(func() { d.recordLearned(m) })
	return nil
}

// fallBehind notes a revision before the cursor passes it.
func (d *Device) fallBehind(m *membership, r *wire.Revision) *local {
	l := m.local(r.File)
	l.noteRival(r, d.name)
	if l.latest = r; l.since == 0 && (r.Device != d.name || len(l.ops) == 0) {
		l.since, l.heard = min(r.Seq, m.cursor()+1), time.Now() // A snapshot may have skipped others.
	}
	if r.Device != d.name && !r.Deleted && r.Content.GetSize() > check.SmallFile {
		d.awaitStream(l, r, check.PlayAfter)
	}
	return l
}

// LearnSnapshot implements syncer.Sink. A process's devices share their first.
func (d *Device) LearnSnapshot(folder uint64, pages func(page []byte) (*wire.SnapshotReply, error)) error {
	m, first := d.member(folder), false
	d.locked(func() { first = m.state.Cursor == nil })
	take := m.snapshot
	if first {
		take = m.firstSnapshot
	}
	revisions, cursor, err := take(pages)
	if err != nil {
		return err
	}
	d.locked(func() {
		var behind, wanted []*local
		for _, r := range revisions {
			if !first && r.Seq > m.cursor() {
				behind = append(behind, d.fallBehind(m, r))
			}
		}
		m.state.Cursor = cursor
		d.Recorder.Saw(m.Number, check.Sighting{Device: int32(d.Number), Step: check.Skipped, Seq: uint32(cursor.Seq)})
		for _, l := range behind {
			wanted = d.follow(l, wanted)
		}
		d.fetchLater(d.finishAnswered(m, wanted))
	})
	if !first {
		go func() {
			if d.await(d.ctx, func() bool { return m.shows(cursor.Seq) }) == nil {
				d.Recorder.Saw(m.Number, check.Sighting{Device: int32(d.Number), Step: check.Synced, Seq: uint32(cursor.Seq)})
			}
		}()
	}
	return nil
}

func (d *Device) recordLearned(m *membership) {
	if r := m.unrecorded; r != nil {
		m.unrecorded = nil
		d.record(m, check.Learned, r)
	}
}

func (d *Device) recordShown(m *membership, r *wire.Revision) {
	switch r {
	case nil:
	case m.unrecorded:
		m.unrecorded = nil
		d.record(m, check.Delivered, r)
	default:
		d.record(m, check.Shown, r)
	}
}

func (d *Device) record(m *membership, step check.Step, r *wire.Revision) {
	d.Recorder.Saw(m.Number, check.Sighting{Device: int32(d.Number), Step: step, Seq: uint32(r.Seq), Print: check.Print(r)})
}
