package intent

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/binary"
	"slices"
	"time"

	"vouch/internal/clock"
	"vouch/internal/device/rules/timings"
	"vouch/internal/device/store/index"
	"vouch/internal/device/tree"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// DeletionUndone tells a person why an input is back.
const DeletionUndone = "a deletion was undone, because what its program made in the file's stead is held or never came, and others would have had neither. Delete it again if you mean to"

const longestPause = 5 * time.Second

// InputsRemote is the servers.
type InputsRemote interface {
	History(context.Context, *wire.HistoryRequest) (*wire.HistoryReply, error)
	Recommit(ctx context.Context, folder uint64, ops []*wire.Op) ([]*wire.Outcome, error)
}

// Inputs has the deletion of a program's input share the fate of the output that it has yet to finish.
// The deletion is not kept back, since an output may be open for days. It is stored, and undone if need be.
type Inputs struct {
	Host   tree.Host
	Index  *index.Index
	Table  tree.Table // Folder, draft, file → the revision that the draft's program deleted.
	Remote InputsRemote

	byDraft map[uint64][]tree.Key
}

// Add runs before a file is deleted by the program of a draft.
func (in *Inputs) Add(draft uint64, input tree.File) {
	in.Index.Put(in.Table.In(input.Folder, draft, input.ID), input.Agreed.Parent)
	in.byDraft[draft] = append(in.byDraft[draft], input.Key)
}

// Judge takes the verdict on a draft. undo brings a file back if its deletion has yet to be queued.
func (in *Inputs) Judge(draft uint64, isFinished bool, undo func(tree.Key)) {
	inputs := in.byDraft[draft]
	delete(in.byDraft, draft)
	for _, k := range inputs {
		if isFinished {
			in.Index.Delete(in.Table.In(k.Folder, draft, k.ID))
		} else {
			undo(k)
		}
	}
	if !isFinished && inputs != nil {
		in.Host.Spawn(func() { in.bringAllBack(draft, inputs) })
	}
}

// Load precedes all other calls. No draft that the last run left is known to be finished.
func (in *Inputs) Load() {
	in.byDraft = map[uint64][]tree.Key{}
	for _, f := range in.Host.Folders() {
		rows := in.Table.In(f)
		for key := range in.Index.From(rows, rows) {
			draft := binary.BigEndian.Uint64(key[len(rows):])
			in.byDraft[draft] = append(in.byDraft[draft], f.Key(tree.LastPart(key)))
		}
	}
	for draft := range in.byDraft {
		in.Judge(draft, false, func(tree.Key) {})
	}
}

func (in *Inputs) bringAllBack(draft uint64, inputs []tree.Key) {
	for _, k := range inputs {
		row := in.Table.In(k.Folder, draft, k.ID)
		for pause := timings.ShortStep; !in.bringBack(k, row); pause = min(2*pause, longestPause) {
			if !clock.Sleep(in.Host.Context(), pause) {
				return
			}
		}
		in.Host.Locked(func() { in.Index.Delete(row) })
	}
}

// bringBack reports whether a row is done with. It undoes only the deletion that followed the row's revision, and only while that is the file's last.
func (in *Inputs) bringBack(k tree.Key, row []byte) bool {
	var deleted []byte
	var isUnsent bool
	in.Host.Locked(func() {
		e := in.Host.Get(k)
		deleted, isUnsent = slices.Clone(in.Index.Get(row)), in.Host.IsQueued(k) || e.Entry != nil && e.Vacated()
	})
	if isUnsent {
		return false
	}
	before, last, path, err := in.lastTwo(k)
	if err == nil && last.GetDeleted() && before.GetContent() != nil && (bytes.Equal(before.Id, deleted) || bytes.Equal(before.Parent, deleted)) {
		op := &wire.Op{
			Id: make([]byte, wire.IDSize), Verb: wire.Op_WRITE, File: k.ID, Parent: last.Id, Kind: before.Kind,
			Place: last.Place, Attributes: before.Attributes, Content: before.Content, Doubt: before.Doubt,
		}
		rand.Read(op.Id)
		var outcomes []*wire.Outcome
		if outcomes, err = in.Remote.Recommit(in.Host.Context(), k.Folder.Id, []*wire.Op{op}); err == nil && outcomes[0].Result == wire.Outcome_APPLIED {
			in.Host.Locked(func() { in.Host.Notify(k.Folder.Name+"/"+string(path), DeletionUndone) })
		}
	}
	return err == nil || rpc.CodeOf(err) == rpc.Denied || rpc.CodeOf(err) == rpc.NotFound
}

func (in *Inputs) lastTwo(k tree.Key) (before, last *wire.Revision, path []byte, _ error) {
	for request := (&wire.HistoryRequest{Folder: k.Folder.Id, File: k.ID, Last: 2}); ; {
		reply, err := in.Remote.History(in.Host.Context(), request)
		for i, r := range reply.GetRevisions() {
			before, last, path, request.AfterSeq = last, r, reply.Paths[i], r.Seq
		}
		if !reply.GetMore() {
			return before, last, path, err
		}
	}
}
