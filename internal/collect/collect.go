// Package collect removes blocks that no retained revision names, and checks
// that the rest are all there.
//
// It is safe without clocks, however long anyone is paused:
//
//  1. The collector raises the shard's floor. From then on the shard refuses
//     any commit whose blocks were stamped lower.
//  2. It then asks which blocks are unreferenced.
//  3. Its deletes carry that floor, and a server obeys only for a copy that is
//     stamped lower.
//
// A commit before step 1 is seen by step 2. A commit after it has stamped two
// copies at the floor or higher, so step 3 spares them; had the delete come
// first, the stamp would have failed and the block would have been sent again.
//
// The steps must all be of one history. So the deletes also carry its mark, and a
// server obeys only if the shard still has that, and all that the server has seen.
package collect

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"vouch/internal/blocks/placement"
	"vouch/internal/identity"
	"vouch/internal/meta/metaclient"
	"vouch/internal/wire"
)

// DefaultGrace is how long a block may wait for its commit before it counts as garbage.
const DefaultGrace = time.Hour

// Metadata is the part of metaclient.Client that collection uses.
type Metadata interface {
	FetchMap(ctx context.Context) (*wire.ClusterMap, error)
	Epoch(ctx context.Context, shard uint32) (uint64, error)
	RaiseFloor(ctx context.Context, shard uint32) (uint64, error)
	Mark(ctx context.Context, shard uint32) (*wire.HistoryMark, error)
	Expire(ctx context.Context, shard uint32) error
	Unreferenced(ctx context.Context, shard uint32, keys []wire.BlockKey) ([]wire.BlockKey, error)
	Cold(ctx context.Context, shard uint32, keys []wire.BlockKey) (cold []wire.BlockKey, localFor time.Duration, err error)
	Retained(ctx context.Context, shard uint32, after wire.BlockKey) (keys []wire.BlockKey, more bool, err error)
	Released(ctx context.Context, shard uint32) (keys []wire.BlockKey, through uint64, err error)
	ForgetReleased(ctx context.Context, shard uint32, through uint64) error
}

// Servers is the part of blockclient.Client that collection uses.
type Servers interface {
	Probe(context.Context, *wire.Server, *wire.ProbeRequest) (*wire.ProbeReply, error)
	Fetch(context.Context, *wire.Server, *wire.ProbeRequest) (*wire.ProbeReply, error)
	Delete(context.Context, *wire.Server, *wire.DeleteBlocksRequest) (*wire.DeleteBlocksReply, error)
	List(context.Context, *wire.Server, *wire.ListBlocksRequest) (*wire.ListBlocksReply, error)
	Reclaim(context.Context, *wire.Server, *wire.ReclaimRequest) (*wire.ReclaimReply, error)
}

// Collector holds no state, and any number may run at once.
type Collector struct {
	Meta   Metadata
	Blocks Servers
	// Gone, if set, reports a server that has been down too long to wait for. Its patrol finds what it missed.
	Gone func(server string) bool
	// Cache, if set, has an office cache drop its own garbage.
	Cache func(context.Context, *wire.Server, *wire.CacheCollection) error
	// LocalFor, if set, shortens the time for which cold blocks' copies stay.
	LocalFor func(policy time.Duration) time.Duration
	// SideBySide has servers, and shards, taken at the same time.
	SideBySide bool
	// Bookmark, if set, lets Whole or Fsck go on from where the last was cut short.
	Bookmark *Bookmark
}

// Report is what a collection did.
type Report struct {
	Examined      uint64 `json:"examined"` // Copies.
	DeletedCopies uint64 `json:"deleted_copies"`
	FreedBytes    uint64 `json:"freed_bytes"`
	// Unreachable servers keep their garbage until a later collection.
	Unreachable []string `json:"unreachable"`
	// Unerased are those of them that may still have a purged file's bytes.
	Unerased []string `json:"unerased,omitempty"`
}

// Whole expires what is due, examines every copy on every server, and rewrites
// packs. Blocks stored or stamped within grace are spared.
func (c Collector) Whole(ctx context.Context, grace time.Duration) (Report, error) {
	r, err := c.begin(ctx, grace)
	if err != nil {
		return Report{}, err
	}
	localFor, err := r.localFor(ctx)
	if r.sheds = localFor != 0; err != nil {
		return Report{}, err
	}
	for _, shard := range r.shards {
		if err := c.Meta.Expire(ctx, shard); err != nil {
			return r.summary(), fmt.Errorf("expire revisions in shard %d: %w", shard, err)
		}
		if err := r.takeReleased(ctx, shard); err != nil {
			return r.summary(), err
		}
	}
	return r.sweep(ctx)
}

// sweep examines every server's copies, rewrites packs, and has the office caches follow.
func (r *round) sweep(ctx context.Context) (Report, error) {
	if err := each(ctx, r.atOnce(serversAtOnce), r.layout.Servers, r.examineAll); err != nil {
		return r.summary(), err
	}
	// Rewriting keeps a disk busy, and a save needs two of its three copies to be prompt.
	byZone := slices.SortedStableFunc(slices.Values(r.layout.Servers), func(a, b *wire.Server) int { return cmp.Compare(a.Zone, b.Zone) })
	_ = each(ctx, r.atOnce(len(byZone)/placement.Copies), byZone, func(ctx context.Context, server *wire.Server) error {
		r.reclaim(ctx, server)
		return nil
	})
	for _, server := range r.all { // Last, so that none fetches the same again.
		if r.Cache != nil && server.Role == string(identity.Cache) {
			r.note(server, r.Cache(ctx, server, &wire.CacheCollection{Folder: r.only, GraceNs: int64(r.grace)}))
		}
	}
	return r.summary(), ctx.Err()
}

// serversAtOnce bounds the questions that the shards have from one collection.
const serversAtOnce = 64

func (c Collector) atOnce(most int) int {
	if !c.SideBySide {
		return 1
	}
	return most
}

// each ends at the first failure.
func each[T any](ctx context.Context, atOnce int, items []T, do func(context.Context, T) error) error {
	if atOnce <= 1 {
		for _, item := range items {
			if err := do(ctx, item); err != nil {
				return err
			}
		}
		return nil
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(atOnce)
	for _, item := range items {
		group.Go(func() error { return do(ctx, item) })
	}
	return group.Wait()
}

// round is one collection. It raises each shard's floor at most once, and only
// on finding garbage, since that makes the commits in flight confirm again.
type round struct {
	Collector
	all    []*wire.Server
	layout *placement.Layout
	shards []uint32
	grace  time.Duration
	only   uint64   // If set, the one folder to collect. Its garbage goes from every server, since full ones leave many copies away from home.
	sheds  bool     // Cold blocks' copies go too.
	erase  uint64   // If set, the same folder. Every pack that has any of its garbage is rewritten.
	slow   sync.Map // The names of those that have run out of time in a check.
	probes sync.Map // By name: a channel with a place for each that may be in flight.
	depth  wire.ProbeRequest_Depth

	raising chan struct{} // Its one place is taken to raise a floor.
	mu      sync.Mutex
	floors  map[uint32]floor
	failed  map[string]error // Servers are given up for the rest of the round.
	report  Report
}

// floor is an epoch that a round has begun, and the history in which it did.
type floor struct {
	epoch uint64
	mark  *wire.HistoryMark
}

// begin starts a round.
func (c Collector) begin(ctx context.Context, grace time.Duration) (*round, error) {
	cluster, err := c.Meta.FetchMap(ctx)
	if err != nil {
		return nil, fmt.Errorf("read the cluster map: %w", err)
	}
	return &round{
		Collector: c, all: cluster.Servers, layout: placement.New(cluster), shards: metaclient.Shards(cluster), grace: grace,
		raising: make(chan struct{}, 1), floors: map[uint32]floor{}, failed: map[string]error{},
	}, nil
}

// summary returns what the round has done so far.
func (r *round) summary() Report {
	r.mu.Lock()
	defer r.mu.Unlock()
	report := r.report
	report.Unreachable = append([]string{}, slices.Sorted(maps.Keys(r.failed))...)
	return report
}

func (r *round) present() []*wire.Server {
	return slices.DeleteFunc(slices.Clone(r.layout.Servers), func(s *wire.Server) bool { return r.Gone != nil && r.Gone(s.Name) })
}

// shardsOf shares out the shards' queues of released blocks among the block servers.
func (r *round) shardsOf(server string) []uint32 {
	servers := r.present()
	return slices.DeleteFunc(slices.Clone(r.shards), func(shard uint32) bool {
		return len(servers) == 0 || servers[int(shard)%len(servers)].Name != server
	})
}

// takeReleased collects the blocks whose last revision has expired. A page
// stays queued until each of its homes has been told, or is gone.
func (r *round) takeReleased(ctx context.Context, shard uint32) error {
	for {
		keys, through, err := r.Meta.Released(ctx, shard)
		if err != nil || len(keys) == 0 {
			return err
		}
		if told, err := r.collect(ctx, shard, keys, ""); err != nil || !told {
			return err
		}
		if err := r.Meta.ForgetReleased(ctx, shard, through); err != nil {
			return err
		}
	}
}

// examine collects whichever of one server's copies are garbage.
func (r *round) examine(ctx context.Context, holder string, keys []wire.BlockKey) error {
	byShard := wire.ByShard(keys)
	for _, shard := range r.shards {
		if _, err := r.collect(ctx, shard, byShard[shard], holder); err != nil {
			return err
		}
	}
	r.count(&r.report.Examined, uint64(len(keys)))
	if err := r.failure(holder); err != nil {
		return errors.Join(errHolder, err)
	}
	return nil
}

var errHolder = errors.New("the server that holds the blocks did not answer")

func (r *round) examineAll(ctx context.Context, server *wire.Server) error {
	for request := (&wire.ListBlocksRequest{After: r.Bookmark.at(server.Name).After}); r.failure(server.Name) == nil; {
		reply, err := r.Blocks.List(ctx, server, request)
		keys := wire.SplitKeys(reply.GetKeys())
		if r.note(server, err); len(keys) == 0 {
			break
		}
		if err := r.examine(ctx, server.Name, r.chosen(keys)); err != nil && !errors.Is(err, errHolder) {
			return err
		} else if err := r.shed(ctx, server, keys); err != nil {
			return err
		}
		request = &wire.ListBlocksRequest{After: keys[len(keys)-1].Append(nil)}
		if len(r.summary().Unreachable) == 0 {
			r.Bookmark.move(server.Name, place{After: request.After})
		}
	}
	return nil
}

// collect deletes the garbage among keys from its homes and from holder, and
// reports whether they all heard. A copy elsewhere is on its way to a home,
// where it will be examined as new.
func (r *round) collect(ctx context.Context, shard uint32, keys []wire.BlockKey, holder string) (told bool, err error) {
	told = true
	for keys := range slices.Chunk(keys, wire.MaxBlockBatch) {
		garbage, raised, err := r.condemn(ctx, shard, keys, r.Meta.Unreferenced)
		if err != nil {
			return false, fmt.Errorf("find the garbage in shard %d: %w", shard, err)
		}
		doomed, present := map[string][]byte{}, r.present()
		for _, key := range garbage {
			homes := r.layout.Homes(placement.PartitionOf(key.Hash))
			if r.only != 0 {
				homes = present
			}
			for _, server := range homes {
				doomed[server.Name] = key.Append(doomed[server.Name])
			}
			if holder != "" && !placement.Has(homes, holder) {
				doomed[holder] = key.Append(doomed[holder])
			}
		}
		for _, server := range present {
			request := &wire.DeleteBlocksRequest{Floor: raised.epoch, History: raised.mark, GraceNs: int64(r.grace), Keys: doomed[server.Name]}
			if len(request.Keys) > 0 && r.failure(server.Name) == nil {
				reply, err := r.Blocks.Delete(ctx, server, request)
				r.note(server, err)
				r.count(&r.report.DeletedCopies, reply.GetCopies())
			}
			told = told && (len(request.Keys) == 0 || r.failure(server.Name) == nil)
		}
	}
	return told, nil
}

type question func(ctx context.Context, shard uint32, keys []wire.BlockKey) ([]wire.BlockKey, error)

// condemn returns the keys that were unneeded after the floor was raised.
func (r *round) condemn(ctx context.Context, shard uint32, keys []wire.BlockKey, unneeded question) (garbage []wire.BlockKey, raised floor, err error) {
	raised = r.floorOf(shard) // Before the question, since another may raise it meanwhile.
	if garbage, err = unneeded(ctx, shard, keys); err != nil || len(garbage) == 0 || raised.epoch != 0 {
		return garbage, raised, err
	}
	if raised, err = r.raise(ctx, shard); err != nil {
		return nil, raised, err
	}
	garbage, err = unneeded(ctx, shard, garbage)
	return garbage, raised, err
}

func (r *round) floorOf(shard uint32) floor {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.floors[shard]
}

func (r *round) raise(ctx context.Context, shard uint32) (raised floor, err error) {
	r.raising <- struct{}{}
	defer func() { <-r.raising }()
	if raised = r.floorOf(shard); raised.epoch != 0 {
		return raised, nil
	}
	steps := 1
	if r.erase != 0 { // No stamp may spare purged bytes.
		steps += wire.MaxStampLead
	}
	for range steps {
		if raised.epoch, err = r.Meta.RaiseFloor(ctx, shard); err != nil {
			return raised, err
		}
	}
	if raised.mark, err = r.Meta.Mark(ctx, shard); err == nil {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.floors[shard] = raised
	}
	return raised, err
}

func (r *round) reclaim(ctx context.Context, server *wire.Server) {
	for request := (&wire.ReclaimRequest{Erase: r.erase}); r.failure(server.Name) == nil; {
		reply, err := r.Blocks.Reclaim(ctx, server, request)
		if err == nil && r.erase != 0 && reply.Erased == nil {
			err = errors.New("it has yet to be upgraded")
		}
		r.count(&r.report.FreedBytes, reply.GetFreedBytes())
		if r.note(server, err); !reply.GetMore() {
			return
		}
		request = &wire.ReclaimRequest{LastPack: reply.LastPack, Erase: r.erase, Erased: reply.GetErased()}
	}
}

func (r *round) note(server *wire.Server, err error) {
	if err != nil {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.failed[server.Name] = cmp.Or(r.failed[server.Name], err)
	}
}

func (r *round) failure(server string) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.failed[server]
}

func (r *round) count(total *uint64, more uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	*total += more
}
