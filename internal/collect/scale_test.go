package collect

import (
	"bytes"
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"sort"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/blocks/placement"
	"vouch/internal/wire"
)

// sound is a cluster in which every block is retained and at its homes. Each server takes a simulated time for each block.
type sound struct {
	Metadata
	Servers
	cluster *wire.ClusterMap
	keys    []wire.BlockKey
	held    map[string][]wire.BlockKey
	disks   map[string]chan struct{}
	asked   atomic.Int64
}

const perBlock = 10 * time.Millisecond

func newSound(servers int) *sound {
	s := &sound{cluster: &wire.ClusterMap{Groups: []*wire.Group{{Id: wire.ControlGroup}, {Id: 1}}}, held: map[string][]wire.BlockKey{}, disks: map[string]chan struct{}{}}
	for i := range servers {
		s.cluster.Servers = append(s.cluster.Servers, &wire.Server{Name: fmt.Sprint("block", i), Role: "block"})
		s.disks[fmt.Sprint("block", i)] = make(chan struct{}, 1)
	}
	for i := range 30_000 {
		s.keys = append(s.keys, wire.BlockKey{Folder: 1<<32 | 1, Hash: wire.Sum(fmt.Append(nil, i))})
	}
	slices.SortFunc(s.keys, func(a, b wire.BlockKey) int { return bytes.Compare(a.Hash[:], b.Hash[:]) })
	layout := placement.New(s.cluster)
	for _, key := range s.keys {
		for _, home := range layout.Homes(placement.PartitionOf(key.Hash)) {
			s.held[home.Name] = append(s.held[home.Name], key)
		}
	}
	return s
}

func pageAfter(keys []wire.BlockKey, after wire.BlockKey) []wire.BlockKey {
	keys = keys[sort.Search(len(keys), func(i int) bool { return bytes.Compare(keys[i].Hash[:], after.Hash[:]) > 0 }):]
	return keys[:min(len(keys), 500)]
}

func (s *sound) work(ctx context.Context, server *wire.Server, blocks int) error {
	s.disks[server.Name] <- struct{}{}
	defer func() { <-s.disks[server.Name] }()
	if ctx.Err() == nil {
		s.asked.Add(int64(blocks))
		time.Sleep(time.Duration(blocks) * perBlock)
	}
	return ctx.Err()
}

func (s *sound) FetchMap(context.Context) (*wire.ClusterMap, error) { return s.cluster, nil }
func (*sound) Expire(context.Context, uint32) error                 { return nil }

func (*sound) Released(context.Context, uint32) ([]wire.BlockKey, uint64, error) { return nil, 0, nil }

func (*sound) Cold(context.Context, uint32, []wire.BlockKey) ([]wire.BlockKey, time.Duration, error) {
	return nil, 0, nil
}

func (*sound) Unreferenced(ctx context.Context, _ uint32, _ []wire.BlockKey) ([]wire.BlockKey, error) {
	return nil, ctx.Err()
}

func (s *sound) Retained(_ context.Context, _ uint32, after wire.BlockKey) ([]wire.BlockKey, bool, error) {
	return pageAfter(s.keys, after), true, nil
}

func (s *sound) Probe(ctx context.Context, server *wire.Server, request *wire.ProbeRequest) (*wire.ProbeReply, error) {
	return &wire.ProbeReply{States: slices.Repeat([]wire.CopyState{wire.CopyState_GOOD}, len(request.Stamps))}, s.work(ctx, server, len(request.Stamps))
}

func (s *sound) List(ctx context.Context, server *wire.Server, request *wire.ListBlocksRequest) (*wire.ListBlocksReply, error) {
	var after wire.BlockKey
	if request.After != nil {
		after = wire.ReadKey(request.After)
	}
	keys := pageAfter(s.held[server.Name], after)
	return &wire.ListBlocksReply{Keys: wire.JoinKeys(keys)}, s.work(ctx, server, len(keys))
}

func (*sound) Reclaim(context.Context, *wire.Server, *wire.ReclaimRequest) (*wire.ReclaimReply, error) {
	return &wire.ReclaimReply{}, nil
}

var jobs = map[string]func(context.Context, Collector) error{
	"fsck": func(ctx context.Context, c Collector) error {
		health, err := c.Fsck(ctx, false)
		if err == nil && (!health.OK() || health.Blocks != 30_000) {
			err = fmt.Errorf("%+v", health)
		}
		return err
	},
	"gc": func(ctx context.Context, c Collector) error {
		_, err := c.Whole(ctx, 0)
		return err
	},
}

func TestMoreServersShareTheSameWork(t *testing.T) {
	for name, job := range jobs {
		synctest.Test(t, func(t *testing.T) {
			turns := map[int]time.Duration{} // In blocks, one after another.
			for _, servers := range []int{4, 40} {
				s, began := newSound(servers), time.Now()
				require.NoError(t, job(t.Context(), Collector{Meta: s, Blocks: s, SideBySide: true}))
				require.EqualValues(t, placement.Copies*len(s.keys), s.asked.Load(), name)
				turns[servers] = time.Since(began) / perBlock
			}
			require.Less(t, 5*turns[40], turns[4], name)
		})
	}
}

func TestAJobThatIsCutShortGoesOn(t *testing.T) {
	for name, job := range jobs {
		path := filepath.Join(t.TempDir(), "bookmark")
		synctest.Test(t, func(t *testing.T) {
			s := newSound(4)
			run := func(limit time.Duration) (int64, error) {
				ctx, cancel := context.WithTimeout(t.Context(), limit)
				defer cancel()
				err := job(ctx, Collector{Meta: s, Blocks: s, SideBySide: true, Bookmark: OpenBookmark(path, name)})
				return s.asked.Swap(0), err
			}
			first, err := run(150 * time.Second)
			require.Error(t, err)
			require.Zero(t, OpenBookmark(path, "another").Began)
			rest, err := run(time.Hour)
			require.NoError(t, err)
			whole := int64(placement.Copies * len(s.keys))
			require.GreaterOrEqual(t, first+rest, whole, name)
			require.Less(t, rest, whole/2, name)
			time.Sleep(bookmarkLife)
			require.Zero(t, OpenBookmark(path, name).Began)
		})
	}
}

// raced has another of the round's goroutines raise the floor while a question is being answered.
type raced struct {
	Metadata
	round     *round
	questions int
}

func (r *raced) Unreferenced(_ context.Context, shard uint32, keys []wire.BlockKey) ([]wire.BlockKey, error) {
	if r.questions++; r.questions > 1 {
		return nil, nil // A commit from before the floor has named it.
	}
	r.round.floors[shard] = floor{epoch: 2}
	return keys, nil
}

func TestNoAnswerIsOlderThanTheFloorThatItIsUsedWith(t *testing.T) {
	r := &round{floors: map[uint32]floor{}, raising: make(chan struct{}, 1)}
	r.Meta = &raced{round: r}
	garbage, _, err := r.condemn(t.Context(), 1, []wire.BlockKey{{}}, r.Meta.Unreferenced)
	require.NoError(t, err)
	require.Empty(t, garbage)
}
