package folder

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/meta/formats"
	"vouch/internal/meta/kv"
	"vouch/internal/wire"
)

// counted counts the keys that are read.
type counted struct {
	kv.Reader
	keys atomic.Int64
}

func (c *counted) Get(key []byte) ([]byte, error) {
	c.keys.Add(1)
	return c.Reader.Get(key)
}

func (c *counted) Scan(lower, upper []byte, visit func(key, value []byte) bool) error {
	return c.Reader.Scan(lower, upper, func(key, value []byte) bool { return c.keys.Add(1) > 0 && visit(key, value) })
}

func (c *counted) ScanBack(lower, upper []byte, visit func(key, value []byte) bool) error {
	return c.Reader.ScanBack(lower, upper, func(key, value []byte) bool { return c.keys.Add(1) > 0 && visit(key, value) })
}

// churn makes and deletes files in a directory that nothing else uses.
func (w *world) churn(directory uint64, files int) {
	for range files {
		op := w.create(in(directory, fmt.Sprint(w.ids)), "scratch")
		w.commit("dev1", op, w.on(queued(op), wire.Op_DELETE))
	}
}

func TestAPathCostsWhatItHas(t *testing.T) {
	cost := func(others int) map[string]int64 {
		w := newWorld(t)
		scratch := w.put("scratch").File
		w.put("notes")
		first, began := w.put("notes/todo", "first"), w.mark()
		w.churn(scratch, others)
		w.apply(w.move(w.put("notes/draft", "left"), w.place("draft")))
		for i := range others {
			w.apply(w.write(w.heads[w.at("draft").File], fmt.Sprint(i%3)))
		}
		w.put("small")
		w.put("small/gone", "text")
		w.remove("small/gone")
		w.churn(scratch, others)
		draft, costs := w.at("draft"), map[string]int64{}
		for name, request := range map[string]*wire.HistoryRequest{
			"log":                 {Path: []byte("small")},
			"log --last":          {Path: []byte("small"), Last: 20},
			"cat":                 {File: draft.File, IdPrefix: hex.EncodeToString(draft.Id)},
			"cat of a file since": {IdPrefix: hex.EncodeToString(first.Id)},
		} {
			request.Folder = testFolder
			r := &counted{Reader: w.View()}
			reply, err := History(r, request)
			require.NoError(t, err)
			require.NotEmpty(t, reply.Revisions, name)
			costs[name] = r.keys.Load()
		}
		r := &counted{Reader: w.View()}
		plan, err := Rewind(r, &wire.RewindRequest{Folder: testFolder, Path: []byte("small/gone")}, wire.ID{})
		require.NoError(t, err)
		require.Len(t, plan.Steps, 1)
		costs["restore"] = r.keys.Load()
		r = &counted{Reader: w.View()}
		plan, err = Rewind(r, &wire.RewindRequest{Folder: testFolder, Path: []byte("small"), ToTimeNs: began}, wire.ID{})
		require.NoError(t, err)
		require.Len(t, plan.Steps, 1)
		require.Less(t, r.keys.Load(), int64(100), "a rewind, whose search by time grows a little")
		return costs
	}
	require.Equal(t, cost(50), cost(500))
}

func TestADirectorysHistoryIsItsPartOfTheLog(t *testing.T) {
	eachSeed(t, func(t *testing.T, s *story) {
		s.Format = formats.Departures - 1
		scratch, upgrade := s.put("scratch").File, s.random.IntN(3)*40
		for i := range 160 {
			if i == upgrade {
				s.Format = formats.Shard
			}
			s.step()
			if i%40 == 0 {
				s.churn(scratch, s.random.IntN(300))
			}
		}
		v, asked := view{s.View(), testFolder}, map[string]bool{"scratch": true}
		for _, head := range s.heads {
			path := s.pathOf(head)
			if !isDirectory(head) || asked[path] {
				continue
			}
			asked[path] = true
			var want []uint64
			for _, r := range s.log {
				if s.pathOf(s.heads[r.File]) == path || within([]byte(s.pathOf(r)), []byte(path)) {
					want = append(want, r.Seq)
				}
			}
			ask := func(request *wire.HistoryRequest) (got []uint64) {
				request.Folder, request.Path, request.WithEarlierFiles = testFolder, []byte(path), true
				reply, err := History(v, request)
				require.NoError(t, err)
				for _, r := range reply.Revisions {
					got = append(got, r.Seq)
				}
				return got
			}
			require.Equal(t, want, ask(&wire.HistoryRequest{}), path)
			i := s.random.IntN(len(want))
			require.Equal(t, want[i:], ask(&wire.HistoryRequest{AfterSeq: want[i] - 1}), path)
			require.Equal(t, want[i:], ask(&wire.HistoryRequest{Last: uint32(len(want) - i)}), path)
			id := hex.EncodeToString(s.log[want[i]-1].Id)
			require.Equal(t, want[i:i+1], ask(&wire.HistoryRequest{IdPrefix: id}), path)
			require.True(t, slices.Contains(ask(&wire.HistoryRequest{IdPrefix: id[:1+s.random.IntN(31)]}), want[i]), path)
		}
		s.Expire()
		s.now = s.now.Add(Retention + day)
		s.Expire()
		require.False(t, exists(s.View(), v.table(departureTag), v.table(departureTag).End()), "departures expire")
	})
}

func TestALogNeedsNoListsOfBlocks(t *testing.T) {
	w := newWorld(t)
	file := w.hugeFile("disk.img")
	reply, err := History(w.View(), &wire.HistoryRequest{Folder: testFolder, OnlySizes: true})
	require.NoError(t, err)
	require.Less(t, reply.SizeVT(), 1000)
	require.Equal(t, []uint64{file.Content.Size}, reply.Sizes)
	require.NoError(t, reply.Revisions[0].Check())
}

// With the clocks said to have gone back, a rewind reads the whole log. That is the oracle.
func TestADirectorysRewindIsThatOfTheWholeLog(t *testing.T) {
	eachSeed(t, func(t *testing.T, s *story) {
		scratch, marks, paths := s.put("scratch").File, []int64{}, map[string]bool{}
		for i := range 120 {
			if s.step(); i%20 == 0 {
				marks = append(marks, s.mark())
				for _, head := range s.heads {
					paths[s.pathOf(head)] = paths[s.pathOf(head)] || isDirectory(head) || head.File%4 == 0
				}
			}
		}
		s.churn(scratch, 1500)
		spared := false
		for path, isAsked := range paths {
			if !isAsked || strings.HasPrefix(path, "scratch") {
				continue
			}
			request := &wire.RewindRequest{Folder: testFolder, Path: []byte(path), ToTimeNs: marks[len(path)%len(marks)], Device: []string{"", "dev1"}[len(path)%2]}
			walked, scanned := &counted{Reader: s.View()}, &counted{Reader: wentBack{s.View()}}
			got, err := Rewind(walked, request, wire.ID{})
			require.NoError(t, err)
			want, err := Rewind(scanned, request, wire.ID{})
			require.NoError(t, err)
			require.True(t, want.EqualVT(got), "%s\nwant %v\ngot %v", request, want, got)
			spared = spared || walked.keys.Load() < scanned.keys.Load()/2
		}
		require.True(t, spared)
	})
}

type wentBack struct{ kv.Reader }

func (w wentBack) Get(key []byte) ([]byte, error) {
	value, err := w.Reader.Get(key)
	if !bytes.Equal(key, view{id: testFolder}.table(folderTag)) {
		return value, err
	}
	state := kv.Decode[wire.FolderState](key, value)
	state.PeakNs = math.MaxInt64
	return state.MarshalVT()
}
