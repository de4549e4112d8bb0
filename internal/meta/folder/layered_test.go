package folder

import (
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/meta/formats"
	"vouch/internal/wire"
)

// layeredOf makes a block of its sources, one after another. With one, it says that the block is whole.
func (w *world) layeredOf(sources ...string) *wire.Layered {
	l := &wire.Layered{Hash: w.content(strings.Join(sources, "")).Hashes}
	if len(sources) > 1 {
		l.Sources = w.content(sources...).Hashes
		for _, source := range sources {
			l.Lengths = append(l.Lengths, uint32(len(source)))
		}
	}
	return l
}

// saving makes an op for a file of one block, of its text's true length.
func (w *world) saving(name, text string) *wire.Op {
	op := w.create(in(wire.RootDirectory, name), text)
	for _, head := range w.heads {
		if !head.Deleted && string(head.Place.Name) == name {
			op = w.write(head, text)
		}
	}
	op.Content.Size = uint64(len(text))
	return op
}

// offering is a commit that has stamped what it offers, and nothing else.
func offering(offered []*wire.Layered, ops ...*wire.Op) *wire.ShardCommit {
	commit := &wire.ShardCommit{Folder: testFolder, Ops: ops, Epoch: math.MaxUint64, Layered: offered}
	for _, op := range ops {
		if !slices.ContainsFunc(offered, (&wire.Layered{Hash: op.Content.Hashes}).EqualVT) {
			commit.Unstamped = append(commit.Unstamped, op.Content.Hashes...)
		}
	}
	return commit
}

func (w *world) propose(commit *wire.ShardCommit) *wire.ShardCommitReply {
	return w.applyAndFollow(&wire.ShardCommand{Commits: []*wire.ShardCommit{commit}}).Replies[0]
}

func (w *world) applyAndFollow(command *wire.ShardCommand) *Result {
	result := w.Apply(command)
	for _, part := range result.Commits {
		for _, r := range part.Revisions {
			w.log, w.heads[r.File] = append(w.log, r), r
		}
	}
	return result
}

// requireJustEnoughRetained puts every revision together from what the block servers are told to keep.
func (w *world) requireJustEnoughRetained() {
	v, needed, layered, bytes := view{w.View(), testFolder}, map[string]bool{}, map[wire.Hash]bool{}, 0
	v.scanLog(0, func(entry *wire.LogEntry) bool {
		for _, hash := range wire.SplitHashes(entry.Revision.Content.GetHashes()) {
			sources, text := hash[:], ""
			if l := v.layered(hash); l != nil {
				require.Zero(w.t, v.references(hash))
				sources, layered[hash] = l.Sources, true
			}
			for _, source := range wire.SplitHashes(sources) {
				needed[w.texts[source]], text = true, text+w.texts[source]
			}
			require.Equal(w.t, w.texts[hash], text)
		}
		return true
	})
	require.Equal(w.t, needed, w.retained())
	for text := range needed {
		bytes += len(text)
	}
	require.EqualValues(w.t, bytes, v.state().Usage.GetStoredBytes())
	require.EqualValues(w.t, len(layered), v.state().Usage.GetLayered())
	require.Len(w.t, v.layeredPage(&wire.LayeredRequest{}).Blocks, len(layered))
}

// Texts are short runs of one letter, so each is by turns whole, layered in several ways, and a source.
func FuzzAShardRetainsJustTheSourcesThatRevisionsNeed(f *testing.F) {
	for seed := range uint64(30) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		w, random := newWorld(t), rand.New(rand.NewPCG(seed, 0))
		for range 40 {
			var offered []*wire.Layered
			var ops []*wire.Op
			for range 1 + random.IntN(3) {
				sources := make([]string, 1+random.IntN(3))
				for i := range sources {
					sources[i] = strings.Repeat("a", 1+random.IntN(2+int(seed%12)))
				}
				if ops = append(ops, w.saving("xy"[random.IntN(2):][:1], strings.Join(sources, ""))); random.IntN(6) > 0 {
					offered = append(offered, w.layeredOf(sources...))
				}
			}
			w.propose(offering(offered, ops[random.IntN(5)/4:]...))
			w.requireJustEnoughRetained()
			if len(w.log) > 0 && random.IntN(3) == 0 {
				w.applyAndFollow(&wire.ShardCommand{Purge: &wire.PurgeCommand{Folder: testFolder, Purge: &wire.Purge{File: w.log[random.IntN(len(w.log))].File}}})
			} else if random.IntN(3) == 0 {
				w.dropHistory()
			}
			w.requireJustEnoughRetained()
		}
	})
}

// A command that stopped one replica would stop them all, at every start.
func FuzzNoListOfSourcesStopsAShard(f *testing.F) {
	good := newWorld(f).layeredOf("a", "b")
	for _, l := range []*wire.Layered{
		good, {}, {Hash: good.Hash[1:]}, {Hash: good.Hash, Lengths: good.Lengths}, {Hash: good.Hash, Sources: good.Sources},
		{Hash: good.Hash, Sources: good.Sources, Lengths: good.Lengths[1:]}, {Hash: good.Hash, Sources: good.Hash, Lengths: []uint32{2}},
	} {
		encoded, _ := l.MarshalVT()
		f.Add(encoded)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		w, l := newWorld(t), new(wire.Layered)
		if l.UnmarshalVT(encoded) != nil {
			return
		}
		if !w.propose(offering([]*wire.Layered{l}, w.saving("log", "ab"))).Reconfirm {
			require.NotEmpty(t, w.retained())
		}
		w.propose(offering([]*wire.Layered{w.layeredOf("c")}, w.saving("log", "c")))
		w.dropHistory()
		w.requireJustEnoughRetained()
	})
}

func TestACommitIsSentBackUnlessItConfirmedWhatWouldBeRetained(t *testing.T) {
	w := newWorld(t)
	require.False(t, w.propose(offering([]*wire.Layered{w.layeredOf("a", "b")}, w.saving("layered", "ab"))).Reconfirm)
	require.False(t, w.propose(offering([]*wire.Layered{w.layeredOf("cd")}, w.saving("whole", "cd"))).Reconfirm)

	stampedWhole := &wire.ShardCommit{Folder: testFolder, Ops: []*wire.Op{w.saving("copy", "ab")}, Epoch: math.MaxUint64}
	require.Equal(t, w.content("ab").Hashes, w.propose(stampedWhole).Misformed)
	require.Equal(t, w.content("cd").Hashes, w.propose(offering([]*wire.Layered{w.layeredOf("c", "d")}, w.saving("copy", "cd"))).Misformed)

	w.Apply(&wire.ShardCommand{RaiseFloor: true})
	for _, late := range []*wire.ShardCommit{offering([]*wire.Layered{w.layeredOf("e", "f")}, w.saving("new", "ef")), offering([]*wire.Layered{w.layeredOf("ab")})} {
		late.Epoch = 1
		require.True(t, w.propose(late).Reconfirm)
	}

	w = newWorld(t)
	w.Format = formats.Layers - 1
	require.True(t, w.propose(offering([]*wire.Layered{w.layeredOf("a", "b")}, w.saving("new", "ab"))).Reconfirm)
}

func TestAQuotaCountsOnlyANewLayer(t *testing.T) {
	w := newWorld(t)
	w.changeUsage(&wire.UsageCommand{Quota: new(uint64(8))})
	w.propose(offering([]*wire.Layered{w.layeredOf("abcdef")}, w.saving("log", "abcdef")))
	require.NotNil(t, w.propose(offering([]*wire.Layered{w.layeredOf("abcdef", "ghi")}, w.saving("log", "abcdefghi"))).Deferral)
	require.Len(t, w.propose(offering([]*wire.Layered{w.layeredOf("abcdef", "gh")}, w.saving("log", "abcdefgh"))).Outcomes, 1)
	require.Len(t, w.propose(offering(nil, w.saving("copy", "abcdefgh"))).Outcomes, 1)
	require.NotNil(t, w.propose(offering([]*wire.Layered{w.layeredOf("abcdefgh")}, w.saving("whole copy", "abcdefgh"))).Deferral)
	w.requireJustEnoughRetained()
}

func TestAnUploadEndsHoweverItsBlockIsKept(t *testing.T) {
	w := newWorld(t)
	w.changeUsage(&wire.UsageCommand{Quota: new(uint64(100))})
	for _, l := range []*wire.Layered{w.layeredOf("a", "b"), w.layeredOf("ab")} {
		w.changeUsage(&wire.UsageCommand{Hashes: l.Hash, Lengths: []uint32{2}})
		require.Len(t, w.propose(offering([]*wire.Layered{l}, w.saving("log", "ab"))).Outcomes, 1)
		require.Zero(t, view{w.View(), testFolder}.state().Usage.UploadBytes)
	}
}
