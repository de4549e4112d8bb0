package folder

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/meta/formats"
	"vouch/internal/meta/kv"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

func (w *world) labelStep(request *wire.LabelRequest) *Result {
	request.Folder = testFolder
	return w.Apply(&wire.ShardCommand{Label: request})
}

func (w *world) relabel(name string, remove bool) error {
	for request := (&wire.LabelRequest{Name: name, Remove: remove, Id: w.id()}); ; {
		if result := w.labelStep(request); !result.More {
			return result.Refusal
		}
	}
}

// pastTree is as tree. It reads pages of a few names, and requires that each name can be found by itself too.
func (w *world) pastTree(when *wire.PastRequest, limit uint32) map[string]string {
	when.Folder = testFolder
	found, err := Past(w.View(), when)
	require.NoError(w.t, err)
	tree := map[string]string{}
	var walk func(directory uint64, above string)
	walk = func(directory uint64, above string) {
		for request := (&wire.PastRequest{Folder: testFolder, At: found.At, Directory: directory, List: true, Limit: limit}); ; {
			page, err := Past(w.View(), request)
			require.NoError(w.t, err)
			for _, r := range page.Revisions {
				one, err := Past(w.View(), &wire.PastRequest{Folder: testFolder, At: found.At, Directory: directory, Name: r.Place.Name})
				require.NoError(w.t, err)
				require.True(w.t, len(one.Revisions) == 1 && one.Revisions[0].EqualVT(r))
				path := above + string(r.Place.Name)
				require.NotContains(w.t, tree, path)
				if tree[path] = ""; isDirectory(r) {
					tree[path] = "/"
					walk(r.File, path+"/")
				}
				for _, hash := range wire.SplitHashes(r.Content.GetHashes()) {
					tree[path] += w.texts[hash]
				}
			}
			if request.After = page.Next; page.Next == nil {
				return
			}
		}
	}
	walk(wire.RootDirectory, "")
	return tree
}

func TestEveryTimeInARandomHistoryReadsAsItWas(t *testing.T) {
	eachSeed(t, func(t *testing.T, s *story) {
		trees := map[int64]map[string]string{s.now.UnixNano(): s.tree()}
		for i := range 10 {
			if s.Format = formats.Shard; i < 5 {
				s.Format = formats.Departures - 1
			}
			for range 25 {
				s.step()
			}
			trees[s.now.UnixNano()] = s.tree()
		}
		for s.Apply(&wire.ShardCommand{ListDepartures: testFolder}).More {
		}
		for at, want := range trees {
			require.Equal(t, want, s.pastTree(&wire.PastRequest{TimeNs: &at}, s.random.Uint32N(4)))
		}
	})
}

// The model knows which revisions must be retained from the log and the labels alone.
func TestRandomLabelsKeepTheirStatesAndNothingElse(t *testing.T) {
	eachSeed(t, func(t *testing.T, s *story) {
		labels, purged := map[string]uint64{}, map[uint64]bool{}
		stateAt := func(seq uint64) map[uint64]*wire.Revision {
			heads := map[uint64]*wire.Revision{}
			for _, r := range s.log[:seq] {
				if !purged[r.File] {
					heads[r.File] = r
				}
			}
			return heads
		}
		check := func() {
			expired := view{s.View(), testFolder}.state().Expired.Seq
			kept := slices.AppendSeq(slices.Clone(s.log[expired:]), maps.Values(stateAt(expired)))
			for name, seq := range labels {
				then := &world{heads: stateAt(seq), texts: s.texts}
				require.Equal(t, then.tree(), s.pastTree(&wire.PastRequest{Label: name}, s.random.Uint32N(4)), name)
				kept = slices.AppendSeq(kept, maps.Values(then.heads))
			}
			want := map[string]bool{}
			for _, r := range kept {
				for _, hash := range wire.SplitHashes(r.Content.GetHashes()) {
					if !purged[r.File] {
						want[s.texts[hash]] = true
					}
				}
			}
			require.Equal(t, want, s.retained())
			require.Equal(t, s.usageByLog().StoredBytes, s.usage().StoredBytes)
		}
		for round := range 30 {
			for range s.random.IntN(15) {
				op, _ := s.nextOp()
				if op.Content != nil { // A few texts come and go, so that runs part and join.
					op.Content = s.content(fmt.Sprint("<", s.random.IntN(4), ">"), fmt.Sprint("<", op.File, s.random.IntN(3), ">"))
				}
				length := len(s.log)
				s.commit("dev1", op)
				for _, r := range s.log[length:] {
					if !r.Deleted {
						s.beliefs = append(s.beliefs, belief{r, r.Content})
					}
				}
			}
			switch names, roll := slices.Sorted(maps.Keys(labels)), s.random.IntN(10); {
			case roll < 4:
				labels[fmt.Sprint("l", round)] = uint64(len(s.log))
				require.NoError(t, s.relabel(fmt.Sprint("l", round), false))
			case roll < 6 && len(names) > 0:
				name := names[s.random.IntN(len(names))]
				delete(labels, name)
				require.NoError(t, s.relabel(name, true))
			case roll < 7 && len(s.log) > 0:
				if r := s.log[s.random.IntN(len(s.log))]; !isDirectory(r) && !purged[r.File] && (view{s.View(), testFolder}).head(r.File) != nil {
					purged[r.File] = true
					s.purge(r.File)
				}
			case roll < 8:
				s.dropHistory()
			}
			s.wait(time.Duration(s.random.IntN(60)) * day)
			check()
		}
		for name := range labels {
			delete(labels, name)
			require.NoError(t, s.relabel(name, true))
			check()
		}
		s.dropHistory()
		v := view{s.View(), testFolder}
		for _, tag := range []byte{labelTag, labelledTag, keptTag, chainTag, departureTag} {
			require.False(t, exists(v, v.table(tag), v.table(tag).End()), "%c", tag)
		}
		v.scanLog(0, func(entry *wire.LogEntry) bool {
			r := entry.Revision
			require.True(t, r.Seq == s.heads[r.File].Seq && (!r.Deleted || isDirectory(r)), "%v is left", r)
			return true
		})
	})
}

func TestAFileThatOnlyALabelKeepsCanBeFoundAndPurged(t *testing.T) {
	w := newWorld(t)
	secret := w.put("secret", "own")
	require.NoError(t, w.relabel("kept", false))
	w.remove("secret")
	w.wait(100 * day)
	found, err := Find(w.View(), &wire.FindRequest{Folder: testFolder, Text: "secret", Page: []byte{graveTag}})
	require.NoError(t, err)
	require.Len(t, found.Revisions, 1)
	w.purge(secret.File)
	require.Empty(t, w.retained())
	require.Empty(t, w.pastTree(&wire.PastRequest{Label: "kept"}, 0))
}

func TestExpiryEndsASweepThatItsAskerLeft(t *testing.T) {
	w := newWorld(t)
	for i := range expiryBudget {
		w.put(fmt.Sprint(i), fmt.Sprint(i))
	}
	require.NoError(t, w.relabel("all", false))
	for _, r := range w.log {
		w.apply(w.write(r, "new"))
	}
	w.wait(100 * day)
	require.True(t, w.labelStep(&wire.LabelRequest{Name: "all", Remove: true, Id: w.id()}).More)
	w.wait(100 * day)
	require.Equal(t, set("new"), w.retained())
}

func TestALateCopyOfARequestChangesNoLabel(t *testing.T) {
	w := newWorld(t)
	add, remove := &wire.LabelRequest{Name: "a", Id: w.id()}, &wire.LabelRequest{Name: "a", Remove: true, Id: w.id()}
	for _, request := range []*wire.LabelRequest{add, add, remove, remove, add} {
		require.NoError(t, w.labelStep(request).Refusal)
	}
	require.NoError(t, w.relabel("a", false))
	require.NoError(t, w.labelStep(remove).Refusal)
	require.Equal(t, rpc.Exists, rpc.CodeOf(w.relabel("a", false)))
}

func TestBadLabelsAndTimesThatAreNotKeptAreRefused(t *testing.T) {
	w := newWorld(t)
	for _, name := range []string{"", ".", "..", "a/b", "a\n", "\xff", "2027-01-05T14:12:00Z", strings.Repeat("a", 101)} {
		require.Equal(t, rpc.Invalid, rpc.CodeOf(w.relabel(name, false)), name)
	}
	require.Equal(t, rpc.NotFound, rpc.CodeOf(w.relabel("none", true)))
	first, then := w.put("a", "one"), w.now.UnixNano()
	w.now = w.now.Add(time.Hour)
	w.apply(w.write(first, "two"))
	w.dropHistory()
	for _, request := range []*wire.PastRequest{{TimeNs: &then}, {At: first.Cursor()}, {Label: "none"}, {At: &wire.Cursor{Seq: 2, Revision: w.id()}}} {
		request.Folder = testFolder
		_, err := Past(w.View(), request)
		require.Equal(t, rpc.NotFound, rpc.CodeOf(err), "%v", request)
	}
	w.Format = formats.Labels - 1
	require.NoError(t, w.relabel("early", false))
	require.Nil(t, view{w.View(), testFolder}.label("early"))
}

type touching struct {
	kv.Reader
	keys *int
}

func (r touching) Get(key []byte) ([]byte, error) {
	*r.keys++
	return r.Reader.Get(key)
}

func (r touching) Scan(lower, upper []byte, visit func(key, value []byte) bool) error {
	return r.Reader.Scan(lower, upper, func(key, value []byte) bool {
		*r.keys++
		return visit(key, value)
	})
}

func TestANameInThePastCostsTheSameInAnyFolder(t *testing.T) {
	cost := func(others int) (keys int) {
		w := newWorld(t)
		w.put("wanted", "old")
		for i := range others {
			w.put(fmt.Sprint("other", i), "old")
		}
		require.NoError(t, w.relabel("then", false))
		for _, r := range w.log {
			w.apply(w.move(r, in(wire.RootDirectory, "moved "+string(r.Place.Name))))
		}
		reply, err := Past(touching{w.View(), &keys}, &wire.PastRequest{Folder: testFolder, Label: "then", Directory: wire.RootDirectory, Name: []byte("wanted")})
		require.NoError(t, err)
		require.Len(t, reply.Revisions, 1)
		return keys
	}
	require.Equal(t, cost(1), cost(1000))
}
