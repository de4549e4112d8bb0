package light

import (
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"slices"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/fetch"
	"vouch/internal/sim/check"
	"vouch/internal/sim/workload"
	"vouch/internal/wire"
)

type appKey struct {
	folder uint64
	name   string
}

// app makes one name's saves, in order.
type app struct {
	waiting []work
	running bool
	opened  *file // What a racer read.
}

type work struct {
	workload.Save
	record *check.Save
	old    *file // What it builds on, if anything.
}

// Save makes a save that was due at the given time. It does not wait.
func (d *Device) Save(save workload.Save, due check.Time) {
	m := d.members[slices.IndexFunc(d.members, func(m *membership) bool { return m.Number == save.Folder })]
	key, now := appKey{m.ID, save.Name}, d.Recorder.Now()
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.apps[key] == nil {
		d.apps[key] = &app{}
	}
	a := d.apps[key]
	if save.Kind == workload.Open {
		a.opened = m.lookup(save.Name)
		return
	}
	record := &check.Save{Device: int32(d.Number), Due: due, Started: now, Finished: now}
	a.waiting, a.opened, d.unsaved[record] = append(a.waiting, work{save, record, a.opened}), nil, m.Number
	if !a.running {
		a.running = true
		d.working.Go(func() { d.run(m, key, a) })
	}
}

func (d *Device) run(m *membership, key appKey, a *app) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for len(a.waiting) > 0 {
		w := a.waiting[0]
		if a.waiting = a.waiting[1:]; w.old == nil {
			w.old = d.open(m, w.Name)
		}
		w.Save = w.Adapt(func(name string) bool { return name == w.Name && w.old != nil || m.lookup(name) != nil })
		o := w.op()
		o.local = m.local(o.Entry)
		o.local.noteStale(w.old)
		o.local.ops = append(o.local.ops, o)
		if w.Kind.Writes() {
			d.mu.Unlock()
			o.write(w, d.write(m.Folder, w))
			d.mu.Lock()
		}
		result := w.result(o.Op)
		if shown := o.local.shown; o.Op.Verb == wire.Op_WRITE && shown != nil {
			result.name = shown.name // A colleague may have moved it meanwhile.
		}
		o.local.show(result)
		o.Op.Sum, w.record.Finished = o.Op.Checksum(), d.Recorder.Now()
		d.enqueue(m, o)
		d.fetchLater(d.followNameless(m, d.follow(o.local, nil)))
	}
	if a.running = false; a.opened == nil {
		delete(d.apps, key)
	}
}

// open waits, as an application's read would, for bytes that are on their way. As in a real core, those of one block leave the queue of downloads.
func (d *Device) open(m *membership, name string) *file {
	if l := cmp.Or(m.coming(name), m.names[name]); l != nil {
		if l.wanted && l.fetching == nil && d.connected && m.at(l.id, m.cursor()).held().GetSize() <= wire.BlockSize {
			go d.download(fetch.Awaited(d.ctx), l, nil)
		}
		for before := l.shown; l.wanted && l.shown == before && d.connected; {
			d.progress.Wait()
		}
	}
	return m.lookup(name)
}

func placeOf(name string) *wire.Place {
	return &wire.Place{Directory: wire.RootDirectory, Name: []byte(name)}
}

func (w work) creates() bool { return w.Kind == workload.Create || w.Kind == workload.Copy }

// op returns the save's op, all but its content.
func (w work) op() *op {
	request := &wire.Op{
		Id: make([]byte, wire.IDSize), Verb: wire.Op_WRITE, Place: placeOf(w.Target()),
		Attributes: &wire.Attributes{Mode: 0o644, MtimeNs: int64(w.record.Started)},
	}
	_, _ = rand.Read(request.Id) // It never fails.
	o := &op{record: w.record}
	o.Queued = &entry.Queued{Op: request}
	if w.old != nil {
		request.File, request.Parent, w.record.Base = w.old.id, w.old.parent, check.DigestOf(w.old.content)
	}
	switch {
	case w.creates():
		request.Verb, request.Parent, request.File = wire.Op_CREATE, nil, max(binary.LittleEndian.Uint64(request.Id), wire.RootDirectory+1)
	case w.Kind == workload.Rename:
		request.Verb, o.From, w.record.From = wire.Op_MOVE, placeOf(w.Name), w.Name
	case w.Kind == workload.Delete:
		request.Verb, o.From = wire.Op_DELETE, placeOf(w.Name)
	case w.Kind == workload.Touch:
		request.Verb, request.Attributes.MtimeNs = wire.Op_SET_ATTRIBUTES, w.Mtime().UnixNano()
	}
	o.Entry = request.File
	w.record.Op, w.record.Kind, w.record.Name, w.record.Race = wire.ID(request.Id), w.Kind, w.Target(), int32(w.Race)
	return o
}

func (o *op) write(w work, bytes *saved) {
	known := w.old.held()
	if w.creates() {
		known = nil
	}
	o.bytes, o.Op.Content, o.Blocks = bytes, bytes.content, entry.ChangedBlocks(known, bytes.content)
	o.record.Content, o.record.Size = check.DigestOf(bytes.content), int64(bytes.content.GetSize())
}

// result is the file as the save leaves it.
func (w work) result(op *wire.Op) *file {
	switch {
	case w.Kind == workload.Delete:
		return nil
	case w.Kind.Writes():
		return &file{op.File, w.Target(), op.Id, op.Content}
	}
	return &file{op.File, w.Target(), op.Id, w.old.content}
}
