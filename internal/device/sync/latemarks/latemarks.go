// Package latemarks keeps the marks of doubt that could not leave with their saves, until the servers have weighed them.
//
// One may be known only after a colleague has saved on top, or its shard may be too old to keep it.
package latemarks

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"slices"
	"time"

	"vouch/internal/clock"
	"vouch/internal/device/store/index"
	"vouch/internal/device/tree"
	"vouch/internal/doubt"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// askAgain is how long a folder's marks rest once one has failed.
const askAgain = time.Minute

// Owed is a device's marks that are still to be sent.
type Owed struct {
	Index  *index.Index
	Table  tree.Table // Folder, turn → wire.Doubt.
	Locked func(func())
	// Spawn runs work in the background, until the device stops.
	Spawn  func(func(context.Context))
	Remote interface {
		Recommit(ctx context.Context, folder uint64, ops []*wire.Op) ([]*wire.Outcome, error)
	}
}

// Resume sends what an earlier run left. It precedes all other calls.
func (o Owed) Resume() {
	if !o.isEmpty() {
		o.Spawn(o.sendAll)
	}
}

// Add notes a mark on the save whose content a revision has. Lower turns go first. The core is locked.
func (o Owed) Add(folder, turn uint64, save []byte, mark *wire.Doubt) {
	if o.isEmpty() {
		o.Spawn(o.sendAll)
	}
	value, _ := (&wire.Doubt{Reason: mark.Reason, Unread: mark.Unread, Save: save}).MarshalVT() // It has no way to fail.
	o.Index.Put(o.Table.Key(folder, turn), value)
}

// Dropped reports whether an op was applied by a shard that knew nothing of its mark.
func Dropped(op *wire.Op, outcome *wire.Outcome) bool {
	made := outcome.Result == wire.Outcome_APPLIED || outcome.Result == wire.Outcome_CONFLICT_COPY
	return made && op.Doubt != nil && !doubt.Settles(op.Doubt) && !outcome.WeighedDoubt && outcome.Revision != nil
}

func (o Owed) isEmpty() bool {
	key, _ := o.first(0)
	return key == nil
}

// first returns the oldest mark of a folder, or of the next that has one.
func (o Owed) first(folder uint64) (key, value []byte) {
	for key, value := range o.Index.From(o.Table.Key(), o.Table.Key(folder)) {
		return slices.Clone(key), slices.Clone(value)
	}
	return nil, nil
}

// sendAll ends in the transaction that empties the table, so only one runs.
func (o Owed) sendAll(ctx context.Context) {
	for folder, done := uint64(0), false; !done; {
		var key, value []byte
		if o.Locked(func() { key, value = o.first(folder) }); key == nil {
			folder, done = 0, !clock.Sleep(ctx, askAgain)
		} else if folder = binary.BigEndian.Uint64(key[1:]); o.send(ctx, folder, value) {
			o.Locked(func() {
				o.Index.Delete(key)
				done = o.isEmpty()
			})
		} else {
			folder++
		}
	}
}

// send reports whether a mark is done with. Its op names no real file, so an older shard changes nothing.
func (o Owed) send(ctx context.Context, folder uint64, value []byte) bool {
	op := &wire.Op{
		Id: make([]byte, wire.IDSize), Verb: wire.Op_SET_ATTRIBUTES, Parent: make([]byte, wire.IDSize), Kind: wire.Kind_FILE,
		Place: &wire.Place{Directory: wire.RootDirectory, Name: []byte("mark")}, Doubt: new(wire.Doubt),
	}
	if op.Doubt.UnmarshalVT(value) != nil {
		return true
	}
	rand.Read(op.Id)
	op.File = binary.BigEndian.Uint64(op.Id) | 2
	outcomes, err := o.Remote.Recommit(ctx, folder, []*wire.Op{op})
	code := rpc.CodeOf(err)
	return err == nil && outcomes[0].WeighedDoubt || code == rpc.Denied || code == rpc.NotFound
}
