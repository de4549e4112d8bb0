package light

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/binary"
	"slices"

	"vouch/internal/link"
	"vouch/internal/sim/check"
	"vouch/internal/sim/workload"
	"vouch/internal/wire"
)

const (
	// heldBytes is the largest content kept in memory. Larger is made again when it is sent.
	heldBytes = 16 << 20
	batchOps  = 128
)

type laneKey struct {
	folder uint64
	name   string
}

// lane sends one name's saves in order. Those that arrive while a commit is
// out go together in the next, as on a real device.
type lane struct {
	waiting []queued
	since   check.Time // When its oldest unacknowledged save began; zero if there is none.
	opened  *file      // What a racer read.
}

type queued struct {
	workload.Save
	record check.Save
	opened *file
}

// file is a file as the device has it, with its unacknowledged saves.
type file struct {
	id      uint64
	parent  []byte
	content *wire.Content
}

// Save makes a save that was due at the given time. It does not wait.
func (d *Device) Save(save workload.Save, due check.Time) {
	m := d.members[d.Folders[slices.IndexFunc(d.Folders, func(f *Folder) bool { return f.Number == save.Folder })].ID]
	key, now := laneKey{m.ID, save.Name}, d.Recorder.Now()
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.lanes[key] == nil {
		d.lanes[key] = &lane{}
	}
	l := d.lanes[key]
	if save.Kind == workload.Open {
		l.opened = m.named(save.Name, m.cursor)
		return
	}
	l.waiting, l.opened = append(l.waiting, queued{Save: save, record: check.Save{Due: due, Started: now, Finished: now}, opened: l.opened}), nil
	if l.since == 0 {
		l.since = now
		d.working.Go(func() { d.drive(m, key, l) })
	}
}

func (d *Device) drive(m *membership, key laneKey, l *lane) {
	for {
		d.mu.Lock()
		if len(l.waiting) == 0 {
			if l.since = 0; l.opened == nil {
				delete(d.lanes, key)
			}
			d.progress.Broadcast()
			d.mu.Unlock()
			return
		}
		saves, cursor := l.waiting[:min(len(l.waiting), batchOps)], m.cursor
		l.waiting, l.since = l.waiting[len(saves):], saves[0].record.Started
		d.progress.Broadcast()
		d.mu.Unlock()
		seq, _ := d.commit(d.ctx, m.Folder, cursor, saves) // A failure is in the history.
		// The next batch starts from the log, so the log must show this one.
		_ = d.await(d.ctx, func() bool { return m.cursor >= seq })
	}
}

// batch is a commit being put together.
type batch struct {
	*Device
	folder *Folder
	cursor uint64
	commit link.Commit
	names  map[string]*file // What the batch has changed; nil for a name it has freed.
	fresh  map[wire.Hash]func() []byte
}

// commit sends saves made on the folder as of cursor, records them, and
// returns the position that shows them all.
func (d *Device) commit(ctx context.Context, f *Folder, cursor uint64, saves []queued) (seq uint64, err error) {
	b := &batch{Device: d, folder: f, cursor: cursor, names: map[string]*file{}, fresh: map[wire.Hash]func() []byte{}}
	b.commit = link.Commit{Folder: f.ID, Patches: map[wire.Hash]link.Patch{}, Read: func(hash wire.Hash) ([]byte, error) { return b.block(ctx, hash, wire.BlockSize) }}
	for i := range saves {
		b.add(ctx, &saves[i])
	}
	outcomes, err := d.link.Commit(ctx, b.commit)
	told := d.Recorder.Now()
	for i, outcome := range outcomes {
		record := &saves[i].record
		record.Told, record.Result, record.Seq, seq = told, outcome.Result, uint32(outcome.Seq), max(seq, outcome.Seq)
		if outcome.Result == wire.Outcome_APPLIED || outcome.Result == wire.Outcome_CONFLICT_COPY {
			copy(record.Op[:], outcome.Revision)
		}
	}
	for i := range saves {
		d.Recorder.Saved(f.Number, saves[i].record)
	}
	if err != nil {
		d.complain("commit", err)
	}
	return seq, err
}

func (b *batch) lookup(name string) *file {
	if f, changed := b.names[name]; changed {
		return f
	}
	return b.folder.named(name, b.cursor)
}

func (b *batch) add(ctx context.Context, q *queued) {
	if q.opened != nil {
		b.names[q.Name] = q.opened
	}
	save := q.Adapt(func(name string) bool { return b.lookup(name) != nil })
	op := &wire.Op{
		Id: make([]byte, wire.IDSize), Verb: wire.Op_WRITE, Place: &wire.Place{Directory: wire.RootDirectory, Name: []byte(save.Target())},
		Attributes: &wire.Attributes{Mode: 0o644, MtimeNs: int64(q.record.Started)},
	}
	_, _ = rand.Read(op.Id) // It never fails.
	old, record := b.lookup(save.Name), &q.record
	if old != nil {
		op.File, op.Parent, record.Base = old.id, old.parent, check.DigestOf(old.content)
	}
	switch save.Kind {
	case workload.Rename:
		op.Verb, b.names[save.Name], b.names[save.NewName] = wire.Op_MOVE, nil, old
	case workload.Delete:
		op.Verb, b.names[save.Name] = wire.Op_DELETE, nil
	case workload.Touch:
		op.Verb, op.Attributes.MtimeNs = wire.Op_SET_ATTRIBUTES, save.Mtime().UnixNano()
	case workload.Copy:
		op.Content = old.content
	case workload.Patch, workload.Append:
		op.Content = b.edit(ctx, save, old.content)
	default:
		op.Content = b.generate(save.Content)
	}
	if save.Kind == workload.Create || save.Kind == workload.Copy {
		op.Verb, op.Parent, op.File = wire.Op_CREATE, nil, max(binary.LittleEndian.Uint64(op.Id), wire.RootDirectory+1)
	}
	if save.Kind.Writes() {
		b.names[save.Target()] = &file{id: op.File, parent: op.Id, content: op.Content}
		record.Content, record.Size = check.DigestOf(op.Content), int64(op.Content.GetSize())
	}
	for _, hash := range wire.SplitHashes(op.Content.GetHashes()) {
		if b.fresh[hash] == nil {
			b.commit.Inherited = append(b.commit.Inherited, hash)
		}
	}
	record.Device, record.Op, record.Kind, record.Name, record.Race = int32(b.Number), wire.ID(op.Id), save.Kind, save.Target(), int32(save.Race)
	b.commit.Ops = append(b.commit.Ops, op)
}

func (b *batch) hold(data []byte) wire.Hash {
	hash := b.Blocks.Hold(data)
	b.fresh[hash] = func() []byte { return data }
	return hash
}

func (b *batch) generate(recipe workload.Content) *wire.Content {
	hashes := make([]wire.Hash, recipe.Blocks())
	for i := range hashes {
		if recipe.Size <= heldBytes {
			hashes[i] = b.hold(recipe.Block(i))
		} else {
			hashes[i] = b.Blocks.Hold(recipe.Block(i))
			b.fresh[hashes[i]] = func() []byte { return recipe.Block(i) }
		}
	}
	return &wire.Content{Size: uint64(recipe.Size), Hashes: wire.JoinHashes(hashes)}
}

// edit applies a patch or an append, which may run over into a second block.
func (b *batch) edit(ctx context.Context, save workload.Save, old *wire.Content) *wire.Content {
	offset, data := save.Edit(int64(old.GetSize()))
	hashes, size := wire.SplitHashes(old.GetHashes()), max(old.GetSize(), uint64(offset)+uint64(len(data)))
	for len(data) > 0 {
		i, at := int(offset/wire.BlockSize), int(offset%wire.BlockSize)
		length := min(len(data), wire.BlockSize-at)
		if i == len(hashes) {
			return &wire.Content{Size: size, Hashes: wire.JoinHashes(append(hashes, b.hold(data)))}
		}
		base, err := b.block(ctx, hashes[i], old.BlockLength(i))
		if err != nil {
			b.complain("read before an edit", err)
			return b.generate(save.Content)
		}
		block := append(bytes.Clone(base), make([]byte, max(at+length-len(base), 0))...)
		copy(block[at:], data[:length])
		patch := link.Patch{Base: hashes[i], Ranges: []*wire.Range{{Offset: uint32(at), Length: uint32(length)}}}
		if hashes[i] = b.hold(block); b.fresh[patch.Base] == nil {
			b.commit.Patches[hashes[i]] = patch
		}
		offset, data = offset+int64(length), data[length:]
	}
	return &wire.Content{Size: size, Hashes: wire.JoinHashes(hashes)}
}

// block finds bytes that a real device would read from its disk.
func (b *batch) block(ctx context.Context, hash wire.Hash, size int) ([]byte, error) {
	if remake := b.fresh[hash]; remake != nil {
		return remake(), nil
	}
	if data := b.Blocks.remake(hash); data != nil {
		return data, nil
	}
	return b.link.Fetch(ctx, link.Want{Folder: b.folder.ID, Hash: hash, Size: size})
}
