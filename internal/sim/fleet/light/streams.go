package light

import (
	"time"

	"vouch/internal/blocktree"
	"vouch/internal/device/rules/fetch"
	"vouch/internal/sim/check"
	"vouch/internal/wire"
)

// awaitStream has an application try a large revision until it opens, as on a full device.
func (d *Device) awaitStream(l *local, r *wire.Revision, after time.Duration) {
	time.AfterFunc(after, func() {
		if d.ctx.Err() == nil && d.play(l, r) {
			d.awaitStream(l, r, time.Second)
		}
	})
}

// play opens a file that is not yet whole, and reports whether to try again. As in a real core, a file of one block
// leaves the queue of downloads, and a longer one gets its first bytes by themselves.
func (d *Device) play(l *local, r *wire.Revision) (again bool) {
	m, opens := l.member, false
	d.locked(func() {
		again = m.locals[l.id] == l && l.latest == r && l.streamed < r.Seq && !m.removed()
		opens = again && d.connected && m.opens(m.at(l.id, m.cursor()))
	})
	switch {
	case !opens:
	case r.Content.Size <= wire.BlockSize:
		d.download(fetch.Awaited(d.ctx), l, nil)
	case d.fetchStart(m, r.Content):
		d.locked(func() {
			if l.latest == r {
				d.recordStreaming(l, m.at(l.id, m.cursor()), r)
			}
		})
	}
	return again
}

func (d *Device) fetchStart(m *membership, content *wire.Content) bool {
	hash := content.BlockHash(0)
	request := &wire.PartRequest{Folder: m.ID, Hash: hash[:], Size: wire.BlockSize, Length: blocktree.LeafBytes}
	_, err := d.recording(m, func() (*wire.Block, error) {
		part, err := d.syncer.Part(d.ctx, request)
		if err != nil {
			return nil, err
		}
		return nil, blocktree.Verify(request, part)
	})
	return err == nil
}

// recordStreaming needs the device locked, and the first bytes of the revision here.
func (d *Device) recordStreaming(l *local, f *file, r *wire.Revision) {
	if m := l.member; m.locals[l.id] == l && l.streamed < r.GetSeq() && d.connected && m.opens(f) {
		l.streamed = r.Seq
		d.record(m, check.Streaming, r)
	}
}
