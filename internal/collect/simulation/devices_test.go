//go:build !race

package simulation

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/stretchr/testify/require"

	"vouch/internal/blocks/pack"
	"vouch/internal/blocks/placement"
	"vouch/internal/wire"
)

const racers = 50

func keyOf(data []byte) wire.BlockKey { return wire.BlockKey{Folder: folderID, Hash: wire.Sum(data)} }

// op makes an op on a file. The shard sees only hashes, so blocks can be tiny.
func (w *world) op(verb wire.Op_Verb, file uint64, parent []byte, blocks ...[]byte) *wire.Op {
	id := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, w.random.Uint64()), w.random.Uint64())
	op := &wire.Op{Id: id, Verb: verb, File: file, Parent: parent, Place: &wire.Place{Directory: wire.RootDirectory, Name: fmt.Append(nil, file)}}
	if verb != wire.Op_DELETE {
		op.Content = &wire.Content{Size: uint64(len(blocks)) * wire.BlockSize}
		for _, data := range blocks {
			hash := wire.Sum(data)
			op.Content.Hashes = append(op.Content.Hashes, hash[:]...)
		}
	}
	return op
}

// save is a device and its gateway. It resends until the commit is answered.
func (w *world) save(device string, op *wire.Op, blocks ...[]byte) *wire.Outcome {
	meta := metaNetwork{w}
	commit := &wire.ShardCommit{Folder: folderID, Device: device, Ops: []*wire.Op{op}}
	guesses := w.oneIn(4) // That its blocks are inherited, rightly or not.
	for ; ; guesses = false {
		epoch, err := meta.Epoch(w.ctx, shardID)
		if commit.Epoch, commit.Unstamped = epoch, nil; guesses {
			commit.Unstamped = op.GetContent().GetHashes()
		} else if err != nil || slices.ContainsFunc(blocks, func(data []byte) bool { return !w.confirm(data, epoch) }) {
			continue
		}
		result, err := meta.apply(&wire.ShardCommand{TimeNs: w.now().UnixNano(), Commits: []*wire.ShardCommit{commit.CloneVT()}})
		if err != nil {
			continue
		} else if reply := result.Replies[0]; !reply.Reconfirm {
			require.NotEqual(w.t, wire.Outcome_REFUSED, reply.Outcomes[0].Result, reply.Outcomes[0].Reason)
			return reply.Outcomes[0]
		} else if !guesses { // What the shard has in layers is now stored whole.
			for _, hash := range wire.SplitHashes(reply.Misformed) {
				commit.Layered = append(commit.Layered, &wire.Layered{Hash: hash[:]})
			}
		}
		w.seen.reconfirmed++
	}
}

// confirm stamps a block on two servers, sending it where it is missing. It
// never makes the third copy, and at times steps around a home for no reason.
func (w *world) confirm(data []byte, epoch uint64) bool {
	network, key, confirmed := blockNetwork{w}, keyOf(data), 0
	for _, to := range w.layout.Writable(placement.PartitionOf(key.Hash)) {
		if w.stormy && w.oneIn(5) {
			continue
		}
		reply, err := network.Probe(w.ctx, to, &wire.ProbeRequest{Keys: key.Append(nil), Stamps: []uint64{epoch}, Depth: wire.ProbeRequest_REREAD})
		if err == nil && reply.States[0] != wire.CopyState_GOOD {
			err = network.put(to, pack.Block{Key: key, Stamp: epoch, Data: data})
		}
		if err == nil {
			confirmed++
		}
		if confirmed == placement.Quorum {
			return true
		}
	}
	return false
}

// familiar content keeps coming back, as it does through restores and copies,
// and so is garbage one moment and needed the next.
func (w *world) familiar() []byte { return fmt.Append(nil, "familiar ", w.random.IntN(w.variety)) }

// edit keeps rewriting a file of its own, and abandons some uploads.
func (w *world) edit(file uint64) {
	for verb, parent := wire.Op_CREATE, []byte(nil); w.stormy; w.sleep(50) {
		data := w.familiar()
		if w.oneIn(3) {
			epoch, _ := metaNetwork{w}.Epoch(w.ctx, shardID)
			w.confirm(data, epoch)
			continue
		}
		verb, parent = wire.Op_WRITE, w.save("editor", w.op(verb, file, parent, data), data).Revision
	}
}

// archive saves files that nobody touches again, so only repair looks after them.
func (w *world) archive() {
	for file := uint64(1000); w.stormy; file++ {
		data := fmt.Append(nil, "archived ", file)
		w.save("archivist", w.op(wire.Op_CREATE, file, nil, data), data)
		w.sleep(300)
	}
}

// race has fifty devices write on one parent. The losers' copies are deleted
// later, so that their blocks expire too.
func (w *world) race(file uint64) {
	first := []byte("first")
	parent := w.save("dev0", w.op(wire.Op_CREATE, file, nil, first), first).Revision
	results := map[wire.Outcome_Result]int{}
	for n := range racers {
		blocks := [][]byte{fmt.Append(nil, "racer ", n), w.familiar()}
		w.spawnDevice(func() {
			outcome := w.save(fmt.Sprint("dev", n), w.op(wire.Op_WRITE, file, parent, blocks...), blocks...)
			if results[outcome.Result]++; results[wire.Outcome_APPLIED]+results[wire.Outcome_CONFLICT_COPY] == racers {
				require.Equal(w.t, 1, results[wire.Outcome_APPLIED], "exactly one racer wins")
				w.seen.races++
			}
			if w.sleep(500); outcome.Result == wire.Outcome_CONFLICT_COPY {
				w.save("tidier", w.op(wire.Op_DELETE, outcome.File, outcome.Revision))
			}
		})
	}
}

func (w *world) spawnDevice(life func()) {
	w.devices++
	w.spawn("device", func() { life(); w.devices-- })
}
