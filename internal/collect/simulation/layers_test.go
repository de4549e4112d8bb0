//go:build !race

package simulation

import (
	"fmt"
	"slices"

	"github.com/stretchr/testify/require"

	"vouch/internal/blocks/pack"
	"vouch/internal/meta/folder"
	"vouch/internal/wire"
)

// A patched block is retained as a base and layers. The shard cannot tell whether those make it, so any will do.

func layeredOf(block []byte, sources [][]byte) *wire.Layered {
	hash := wire.Sum(block)
	l := &wire.Layered{Hash: hash[:]}
	for _, source := range sources {
		sum := wire.Sum(source)
		l.Sources, l.Lengths = append(l.Sources, sum[:]...), append(l.Lengths, uint32(len(source)))
	}
	return l
}

// patch keeps editing a file of its own. Its blocks and bases are familiar, so others save them whole, and in other layers.
func (w *world) patch(file uint64) {
	var sources [][]byte
	for verb, parent := wire.Op_CREATE, []byte(nil); w.stormy; w.sleep(50) {
		data := w.familiar()
		if sources = sources[:w.random.IntN(len(sources)+1)]; len(sources) == 0 {
			sources = [][]byte{w.familiar()}
		}
		sources = append(sources, fmt.Append(nil, "layer ", w.random.IntN(w.variety)))
		if op := w.op(verb, file, parent, data); layeredOf(data, sources).IsSound() {
			verb, parent = wire.Op_WRITE, w.saveLayered(op, data, sources).Revision
		}
	}
}

// saveLayered stores the block whole if the shard has it so.
func (w *world) saveLayered(op *wire.Op, data []byte, sources [][]byte) *wire.Outcome {
	for meta := (metaNetwork{w}); ; w.seen.reconfirmed++ {
		epoch, err := meta.Epoch(w.ctx, shardID)
		if err != nil || slices.ContainsFunc(sources, func(source []byte) bool { return !w.confirm(source, epoch) }) {
			continue
		}
		result, err := meta.apply(&wire.ShardCommand{TimeNs: w.now().UnixNano(), Commits: []*wire.ShardCommit{{
			Folder: folderID, Device: "patcher", Ops: []*wire.Op{op}, Epoch: epoch, Unstamped: op.Content.Hashes, Layered: []*wire.Layered{layeredOf(data, sources)},
		}}})
		if err != nil {
			continue
		} else if reply := result.Replies[0]; len(reply.Misformed) > 0 {
			return w.save("patcher", op, data)
		} else if !reply.Reconfirm {
			w.seen.patched++
			return reply.Outcomes[0]
		}
	}
}

// retainedKeys returns what a reader of each announced revision would fetch.
func (w *world) retainedKeys() (keys []wire.BlockKey) {
	request := &wire.LayeredRequest{Folder: folderID}
	for _, r := range w.revisions {
		for _, key := range r.keys {
			keys, request.Hashes = append(keys, key), append(request.Hashes, key.Hash[:]...)
		}
	}
	reply, err := folder.Layered(w.shard.View(), request)
	require.NoError(w.t, err)
	var layered, sources []wire.BlockKey
	for _, l := range reply.Blocks {
		layered = append(layered, wire.BlockKey{Folder: folderID, Hash: wire.Hash(l.Hash)})
		for _, hash := range wire.SplitHashes(l.Sources) {
			sources = append(sources, wire.BlockKey{Folder: folderID, Hash: hash})
		}
	}
	return append(wire.Without(keys, layered), sources...)
}

// beneath returns what some of a file's next layers may rest on. As with a gateway, the servers must have that.
func (w *site) beneath(file uint64) []wire.BlockKey {
	sources := w.sources[file]
	sources = slices.Clone(sources[:w.random.IntN(len(sources)+1)])
	if slices.ContainsFunc(sources, func(key wire.BlockKey) bool {
		_, stored := w.stamps[key]
		return !stored || w.lost[key]
	}) {
		return nil
	}
	return sources
}

// describe stamps a save's sources. If there are several, its block is a new one that is stored nowhere.
func (w *site) describe(commit *wire.ShardCommit, sources []wire.BlockKey) {
	var data [][]byte
	for _, key := range sources {
		data = append(data, w.content[key])
		w.store(pack.Block{Key: key, Stamp: w.query(&wire.VaultQuery{}).Epoch})
	}
	if len(sources) > 1 {
		l := layeredOf(commit.Ops[0].Id, data)
		commit.Ops[0].Content.Hashes, commit.Unstamped, commit.Layered = l.Hash, l.Hash, []*wire.Layered{l}
		w.seen.patched++
	}
}

// checkSources ties the shard's table, which the other checks go by, to the files that were saved.
func (w *site) checkSources(retained []wire.BlockKey) {
	for file, sources := range w.sources {
		if gone := wire.Without(sources, retained); len(gone) > 0 {
			w.breaks("file %x rests on %s, which is not retained", file, gone[0])
		}
	}
}
