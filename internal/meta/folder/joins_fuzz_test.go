package folder

import (
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

// joinFor makes a block of segments. With one, it says that the block was stamped whole.
func (w *world) joinFor(segments ...string) *wire.Join {
	join := &wire.Join{Hash: w.content(strings.Join(segments, "")).Hashes}
	if len(segments) > 1 {
		join.Segments = w.content(segments...).Hashes
		for _, segment := range segments {
			join.Lengths = append(join.Lengths, uint32(len(segment)))
		}
	}
	return join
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

func (w *world) commitJoins(joins []*wire.Join, ops ...*wire.Op) *wire.ShardCommitReply {
	commit := &wire.ShardCommit{Folder: testFolder, Ops: ops, Epoch: math.MaxUint64, Joins: joins}
	for _, op := range ops {
		if !slices.ContainsFunc(joins, (&wire.Join{Hash: op.Content.Hashes}).EqualVT) {
			commit.Unstamped = append(commit.Unstamped, op.Content.Hashes...)
		}
	}
	return w.follow(&wire.ShardCommand{Commits: []*wire.ShardCommit{commit}}).Replies[0]
}

func (w *world) follow(command *wire.ShardCommand) *Result {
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
	v, needed, bytes := view{w.View(), testFolder}, map[string]bool{}, 0
	v.scanLog(0, func(entry *wire.LogEntry) bool {
		for _, hash := range wire.SplitHashes(entry.Revision.Content.GetHashes()) {
			reply, err := Joins(v, &wire.JoinsRequest{Folder: testFolder, Hashes: hash[:]})
			require.NoError(w.t, err)
			segments, text := hash[:], ""
			if join := wire.FindJoin(reply.Joins, hash); join != nil {
				segments = join.Segments
			}
			for _, segment := range wire.SplitHashes(segments) {
				needed[w.texts[segment]], text = true, text+w.texts[segment]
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
}

// Texts are short runs of one letter, so each is by turns whole, joined in several ways, and a segment.
func FuzzJoinsRetainJustWhatRevisionsNeed(f *testing.F) {
	for seed := range uint64(30) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		w, random := newWorld(t), rand.New(rand.NewPCG(seed, 0))
		for range 40 {
			var joins []*wire.Join
			var ops []*wire.Op
			for range 1 + random.IntN(3) {
				segments := make([]string, 1+random.IntN(3))
				for i := range segments {
					segments[i] = strings.Repeat("a", 1+random.IntN(2+int(seed%12)))
				}
				if ops = append(ops, w.saving("xy"[random.IntN(2):][:1], strings.Join(segments, ""))); random.IntN(6) > 0 {
					joins = append(joins, w.joinFor(segments...))
				}
			}
			w.commitJoins(joins, ops[random.IntN(5)/4:]...)
			w.requireJustEnoughRetained()
			if len(w.log) > 0 && random.IntN(2) == 0 {
				w.follow(&wire.ShardCommand{Purge: &wire.PurgeCommand{Folder: testFolder, Purge: &wire.Purge{File: w.log[random.IntN(len(w.log))].File}}})
			} else if random.IntN(2) == 0 {
				w.dropHistory()
			}
			w.requireJustEnoughRetained()
		}
	})
}

// A command that stopped one replica would stop them all, at every start.
func FuzzNoJoinStopsAShard(f *testing.F) {
	good := newWorld(f).joinFor("a", "b")
	for _, join := range []*wire.Join{
		good, {}, {Hash: good.Hash[1:]}, {Hash: good.Hash, Lengths: good.Lengths}, {Hash: good.Hash, Segments: good.Segments},
		{Hash: good.Hash, Segments: good.Segments, Lengths: good.Lengths[1:]}, {Hash: good.Hash, Segments: good.Hash, Lengths: []uint32{2}},
	} {
		encoded, _ := join.MarshalVT()
		f.Add(encoded)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		w, join := newWorld(t), new(wire.Join)
		if join.UnmarshalVT(encoded) != nil {
			return
		}
		if !w.commitJoins([]*wire.Join{join}, w.saving("log", "ab")).Reconfirm {
			require.NotEmpty(t, w.retained())
			require.Contains(t, "ab", string(join.Cut([]byte("ab"), wire.Sum([]byte("b")))))
		}
		w.commitJoins([]*wire.Join{w.joinFor("c")}, w.saving("log", "c"))
		w.dropHistory()
		w.requireJustEnoughRetained()
	})
}

func TestAnUploadEndsHoweverItsBlockIsKept(t *testing.T) {
	w := newWorld(t)
	w.changeUsage(&wire.UsageCommand{Quota: new(uint64(100))})
	for _, join := range []*wire.Join{w.joinFor("a", "b"), w.joinFor("ab")} {
		w.changeUsage(&wire.UsageCommand{Hashes: join.Hash, Lengths: []uint32{2}})
		require.Len(t, w.commitJoins([]*wire.Join{join}, w.saving("log", "ab")).Outcomes, 1)
		require.Zero(t, view{w.View(), testFolder}.state().Usage.UploadBytes)
	}
}
