package network

import (
	"bytes"
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	"log/slog"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vouch/internal/blockcodec"
	"vouch/internal/cluster"
	"vouch/internal/device/sync/syncer"
	"vouch/internal/identity"
	"vouch/internal/link"
	"vouch/internal/node"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

var slowest = flag.Duration("slowest", 0, "also fail if a cut delays any save by more than this; for a quiet machine")

const (
	shards    = 3 // So each metadata server leads one.
	savePause = 100 * time.Millisecond
	// shortestCut outlasts a silent connection, and a gateway's lease.
	shortestCut = 5 * time.Second
	// The two together are under the 30 s after which a gateway gives a request up, and a device would move anyway.
	cutPatience = 24 * time.Second
)

// A cut separates one server from some of the others. "devices" is all of them.
var cuts = []struct {
	server string
	from   []string
}{
	{"meta1", []string{"gateway1", "gateway2"}},
	{"meta1", []string{"gateway1"}},
	{"meta1", []string{"gateway1", "gateway2", "meta2", "block1", "block2", "block3", "block4"}},
	{"meta1", []string{"meta2"}},
	{"meta1", []string{"meta2", "meta3"}},
	{"meta1", []string{"meta2", "meta3", "gateway1"}},
	{"block1", []string{"gateway1", "gateway2"}},
	{"block1", []string{"gateway1"}},
	{"block1", []string{"meta1", "meta2", "meta3"}},
	{"block1", []string{"block2", "block3", "block4"}},
	{"gateway1", []string{"meta1", "meta2"}},
	{"gateway1", []string{"meta1", "meta2", "meta3"}},
	{"gateway1", []string{"meta1", "gateway2"}},
	{"gateway1", []string{"block1", "block2"}},
	{"gateway1", []string{"block1", "block2", "block3"}},
	{"gateway1", []string{"block1", "block2", "block3", "block4", "gateway2"}},
	{"gateway1", []string{"gateway2"}},
	{"gateway1", []string{"devices"}},
}

func TestSavesFlowThroughAnyPartialCutOfOneServer(t *testing.T) {
	for _, way := range []struct {
		name       string
		mute, deaf bool
	}{{"both ways", true, true}, {"unheard", true, false}, {"deaf", false, true}} {
		for _, cut := range cuts {
			t.Run(fmt.Sprint(cut.server, cut.from, way.name), func(t *testing.T) {
				w := startWorld(t)
				streams := w.startStreams(t)
				awaitFlow(t, streams)
				for _, other := range cut.from {
					w.wires.between(cut.server, other).set(way.mute)
					w.wires.between(other, cut.server).set(way.deaf)
				}
				defer w.wires.mend()
				time.Sleep(shortestCut)
				worst := awaitFlow(t, streams)
				w.wires.mend()
				after := awaitFlow(t, streams)
				t.Logf("the slowest save took %v, and %v after the cut", worst.Round(time.Millisecond), after.Round(time.Millisecond))
				if *slowest != 0 {
					assert.Less(t, max(worst, after), *slowest)
				}
			})
		}
	}
}

func TestSavesLeaveAGatewayWhosePathToTheBlockServersIsSlow(t *testing.T) {
	w := startWorld(t)
	streams := w.startStreams(t)
	awaitFlow(t, streams)
	for _, block := range []string{"block1", "block2", "block3", "block4"} {
		path := w.wires.between("gateway1", block)
		path.thin.Store(true)
		defer path.thin.Store(false)
	}
	time.Sleep(2 * time.Second) // Each stream reaches a large save.
	t.Logf("the slowest save took %v", awaitFlow(t, streams))
}

// A block server serves nobody once it has been out of touch for 10 s, so it has to find another way.
func TestBlockServersThatReachNoMetadataServerGoThroughGateways(t *testing.T) {
	w := startWorld(t)
	streams := w.startStreams(t)
	awaitFlow(t, streams)
	defer w.wires.mend()
	for _, block := range []string{"block1", "block2", "block3", "block4"} {
		for _, meta := range []string{"meta1", "meta2", "meta3"} {
			w.wires.between(block, meta).set(true)
			w.wires.between(meta, block).set(true)
		}
	}
	time.Sleep(12 * time.Second)
	t.Logf("the slowest save took %v", awaitFlow(t, streams))
}

// slots keeps tests from starting more clusters than the machine can run.
var slots = make(chan struct{}, max(2, runtime.NumCPU()/4))

// world is a cluster in this process, whose every link can be cut.
type world struct {
	plan      cluster.Plan
	admin     *cluster.Admin
	authority *identity.Authority
	wires     *wires
}

func startWorld(t *testing.T) *world {
	t.Parallel()
	slots <- struct{}{}
	t.Cleanup(func() { <-slots })
	plan, err := cluster.LocalPlan(3, 4, 2)
	require.NoError(t, err)
	plan.Shards = shards
	dir := t.TempDir()
	require.NoError(t, cluster.Create(dir, plan))
	w := &world{plan: plan, wires: newWires(plan)}
	var servers sync.WaitGroup
	t.Cleanup(servers.Wait)
	for _, server := range plan.Servers {
		path := filepath.Join(dir, server.Name, node.SettingsFile)
		settings, err := node.LoadSettings(path)
		require.NoError(t, err)
		settings.LogLevel = "error"
		require.NoError(t, settings.Save(filepath.Dir(path)))
		servers.Go(func() { assert.NoError(t, node.Run(t.Context(), path, node.Seams{Dial: w.wires.dialer(server.Name)})) })
	}
	w.authority, err = identity.LoadAuthority(filepath.Join(dir, "meta1"))
	require.NoError(t, err)
	w.admin, err = cluster.OpenAdmin(filepath.Join(dir, cluster.AdminName))
	require.NoError(t, err)
	t.Cleanup(w.admin.Close)
	return w
}

// awaitCalm returns once every server is ready and each metadata server leads a shard.
func (w *world) awaitCalm(t *testing.T) {
	require.Eventually(t, func() bool {
		statuses, _ := w.admin.Meta.Status(t.Context())
		leading := slices.DeleteFunc(statuses, func(s *wire.MetaStatus) bool {
			return !slices.ContainsFunc(s.Groups, func(g *wire.GroupStatus) bool { return g.Group != wire.ControlGroup && g.Leader == s.Server })
		})
		return len(leading) == shards && !slices.ContainsFunc(w.plan.Servers, func(s cluster.ServerPlan) bool {
			return node.CheckReady(t.Context(), "http://"+s.HTTP+"/ready") != nil
		})
	}, time.Minute, 50*time.Millisecond)
}

// stream is one folder, which one device keeps saving to and another checks.
type stream struct {
	mu      sync.Mutex
	arrived int
	worst   time.Duration
}

// startStreams starts two for each shard, one each way between the gateways.
func (w *world) startStreams(t *testing.T) (streams []*stream) {
	w.awaitCalm(t)
	ctx := t.Context()
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	gateways := w.plan.Servers[len(w.plan.Servers)-2:]
	seen := map[uint32]int{}
	for n := 0; len(streams) < 2*shards; n++ {
		name := fmt.Sprint("f", n)
		reply, err := w.admin.Meta.Change(ctx, &wire.Change{CreateFolders: []string{name}})
		require.NoError(t, err)
		folder := reply.Folders[0].Id
		side := seen[wire.ShardOf(folder)]
		if seen[wire.ShardOf(folder)]++; side > 1 {
			continue
		}
		updates := make(chan *wire.Update, 16)
		writer := link.New(w.device(t, name+"-writer", name, gateways[side].Address))
		reading := w.device(t, name+"-reader", name, gateways[1-side].Address)
		reading.OnUpdate = func(u *wire.Update) {
			if len(u.Revisions) > 0 && ctx.Err() == nil {
				updates <- u.CloneVT()
			}
		}
		reader, s := link.New(reading), &stream{}
		reader.Subscribe(folder, nil)
		streams = append(streams, s)
		running.Go(func() { writer.Run(ctx) })
		running.Go(func() { reader.Run(ctx) })
		running.Go(func() {
			if err := s.run(ctx, folder, writer, reader, updates); ctx.Err() == nil {
				t.Error(err)
			}
		})
	}
	return streams
}

func (w *world) device(t *testing.T, name, folder, gateway string) link.Config {
	credentials, err := w.authority.Issue(identity.Device, name, time.Now())
	require.NoError(t, err)
	_, err = w.admin.Meta.Change(t.Context(), &wire.Change{
		AddDevices:  []*wire.Device{{Name: name, PublicKey: credentials.Peer().Key}},
		Memberships: []*wire.Membership{{Folder: folder, Device: name, Permission: wire.Permission_WRITE}},
	})
	require.NoError(t, err)
	dialer := rpc.Dialer{Credentials: credentials, Network: w.wires.dialer("devices")}
	return link.Config{Gateways: []string{gateway}, Dialer: dialer, Logger: slog.New(slog.DiscardHandler)}
}

// receive reads a block from its update, or else fetches it.
func receive(ctx context.Context, reader *link.Client, update *wire.Update, hash wire.Hash, size int) ([]byte, error) {
	if data := blockcodec.UnwrapInline(update.Blocks, hash, 0, nil, nil); wire.Sum(data) == hash {
		return data, nil
	}
	return reader.Fetch(ctx, update.Folder, hash, size)
}

// run saves one file at a time. Every tenth is too large to go inline.
func (s *stream) run(ctx context.Context, folder uint64, writer, reader *link.Client, updates <-chan *wire.Update) error {
	for n := 0; ; n++ {
		data := make([]byte, 2000)
		if n%10 == 9 {
			data = make([]byte, wire.MaxInlineBlockBytes+1)
		}
		rand.Read(data)
		began, hash := time.Now(), wire.Sum(data)
		ops := create(len(data), hash)
		if _, err := syncer.Commit(ctx, writer, syncer.Batch{Folder: folder, Ops: ops, Read: func(wire.Hash) ([]byte, error) { return data, nil }}); err != nil {
			return err
		}
		var update *wire.Update
		select {
		case update = <-updates:
		case <-ctx.Done():
			return nil
		}
		if len(update.Revisions) != 1 || !bytes.Equal(update.Revisions[0].Id, ops[0].Id) {
			return fmt.Errorf("save %d arrived as %v", n, update.Revisions)
		}
		got, err := receive(ctx, reader, update, hash, len(data))
		if err != nil || !bytes.Equal(got, data) {
			return fmt.Errorf("save %d has the wrong content: %w", n, err)
		}
		s.mu.Lock()
		s.arrived, s.worst = s.arrived+1, max(s.worst, time.Since(began))
		s.mu.Unlock()
		time.Sleep(savePause)
	}
}

// awaitFlow waits for new saves in every stream, and returns the slowest since the last call.
func awaitFlow(t *testing.T, streams []*stream) (worst time.Duration) {
	t.Helper()
	const saves = 10
	for _, s := range streams {
		s.mu.Lock()
		s.arrived = 0
		s.mu.Unlock()
	}
	require.Eventually(t, func() bool {
		return !slices.ContainsFunc(streams, func(s *stream) bool {
			s.mu.Lock()
			defer s.mu.Unlock()
			worst, s.worst = max(worst, s.worst), 0
			return s.arrived < saves
		})
	}, cutPatience, 10*time.Millisecond, "saves do not flow")
	return worst
}
