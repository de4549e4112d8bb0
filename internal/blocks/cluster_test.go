package blocks

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"vouch/internal/blocks/blockclient"
	"vouch/internal/blocks/placement"
	"vouch/internal/collect"
	"vouch/internal/identity"
	"vouch/internal/rpc"
	"vouch/internal/rpc/rpctest"
	"vouch/internal/sim/faultdisk"
	"vouch/internal/wire"
)

const testShard = 1

var testFolder = wire.FolderID(testShard, 1)

// Every test runs several servers, and on many cores the race detector spends most of its time contending.
func TestMain(m *testing.M) {
	runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), 6))
	m.Run()
}

// slots leaves each cluster two cores, however many tests may run in parallel.
var slots = make(chan struct{}, max(1, min(runtime.GOMAXPROCS(0), 6)/2))

// oneShard stands in for the metadata servers.
type oneShard struct {
	cluster          atomic.Pointer[wire.ClusterMap]
	cutOff, wentBack atomic.Bool

	mu       sync.Mutex
	epoch    uint64
	retained map[wire.BlockKey]bool
	released []wire.BlockKey
}

func (m *oneShard) Map() *wire.ClusterMap                              { return m.cluster.Load() }
func (m *oneShard) FetchMap(context.Context) (*wire.ClusterMap, error) { return m.Map(), nil }
func (m *oneShard) Run(ctx context.Context) error                      { <-ctx.Done(); return nil }
func (m *oneShard) InTouch() bool                                      { return !m.cutOff.Load() }
func (m *oneShard) Expire(context.Context, uint32) error               { return nil }

func (m *oneShard) Witness(context.Context) {}
func (m *oneShard) Mark(context.Context, uint32) (*wire.HistoryMark, error) {
	return &wire.HistoryMark{Reign: 1}, nil
}

func (m *oneShard) CheckHistory(_ context.Context, _ uint32, mark *wire.HistoryMark) error {
	if mark != nil && m.wentBack.Load() {
		return rpc.Errorf(rpc.Unavailable, "that history has been given up")
	}
	return nil
}

func (m *oneShard) locked(do func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	do()
}

func (m *oneShard) Epoch(context.Context, uint32) (epoch uint64, _ error) {
	m.locked(func() { epoch = m.epoch })
	return epoch, nil
}

func (m *oneShard) RaiseFloor(context.Context, uint32) (floor uint64, _ error) {
	m.locked(func() { m.epoch++; floor = m.epoch })
	return floor, nil
}

func (m *oneShard) Unreferenced(_ context.Context, _ uint32, keys []wire.BlockKey) (garbage []wire.BlockKey, _ error) {
	m.locked(func() {
		garbage = slices.DeleteFunc(slices.Clone(keys), func(key wire.BlockKey) bool { return m.retained[key] })
	})
	return garbage, nil
}

func (*oneShard) Cold(context.Context, uint32, []wire.BlockKey) ([]wire.BlockKey, time.Duration, error) {
	return nil, 0, nil
}

func (m *oneShard) Retained(context.Context, uint32, wire.BlockKey) (keys []wire.BlockKey, more bool, _ error) {
	m.locked(func() {
		for key := range m.retained {
			keys = append(keys, key)
		}
	})
	return keys, false, nil
}

func (m *oneShard) Released(context.Context, uint32) (keys []wire.BlockKey, through uint64, _ error) {
	m.locked(func() { keys = slices.Clone(m.released) })
	return keys, uint64(len(keys)), nil
}

func (m *oneShard) ForgetReleased(_ context.Context, _ uint32, through uint64) error {
	m.locked(func() { m.released = m.released[min(int(through), len(m.released)):] })
	return nil
}

func (m *oneShard) edit(change func(*wire.ClusterMap)) {
	next := m.Map().CloneVT()
	next.Version++
	change(next)
	m.cluster.Store(next)
}

// node is one block server on a disk that can be harmed.
type node struct {
	*wire.Server
	disk    *faultdisk.Disk
	index   vfs.FS
	running *Server
	stop    func()
	paused  sync.RWMutex // While it is held, the server reads nothing from the network.
}

type cluster struct {
	t      testing.TB
	trust  rpctest.Trust
	meta   *oneShard
	tune   func(*Config)
	nodes  []*node
	client *blockclient.Client
	admin  collect.Collector
	peers  *blockclient.Client
	random *rand.ChaCha8
	blocks []blockclient.Block // Those that were saved.
}

func startCluster(t testing.TB, servers int, tune func(*Config)) *cluster {
	slots <- struct{}{}
	t.Cleanup(func() { <-slots })
	c := &cluster{t: t, trust: rpctest.NewTrust(t), tune: tune, random: rand.NewChaCha8([32]byte{})}
	c.meta = &oneShard{epoch: 1, retained: map[wire.BlockKey]bool{}}
	c.meta.cluster.Store(&wire.ClusterMap{Version: 1, Groups: []*wire.Group{{Id: 0}, {Id: testShard}}})
	c.client, c.peers = c.newClient(identity.Gateway), c.newClient(identity.Admin)
	c.admin = collect.Collector{Meta: c.meta, Blocks: c.peers}
	for range servers {
		c.add()
	}
	c.awaitReady(c.nodes...)
	return c
}

func (c *cluster) newClient(role identity.Role) *blockclient.Client {
	client := blockclient.New(blockclient.Config{Dialer: c.trust.Dialer(role, "test"), Map: c.meta.Map})
	c.t.Cleanup(client.Close)
	return client
}

// port is a listener that outlives the servers that use it, so that a restart
// cannot lose its address to another test.
type port struct {
	net.Listener
	node    *node
	sockets chan net.Conn
	closed  chan struct{}
	once    sync.Once
}

func (p *port) Close() error { p.once.Do(func() { close(p.closed) }); return nil }

func (p *port) Accept() (net.Conn, error) {
	select {
	case socket := <-p.sockets:
		return pausable{socket, p.node}, nil
	case <-p.closed:
		return nil, net.ErrClosed
	}
}

type pausable struct {
	net.Conn
	node *node
}

func (p pausable) Read(to []byte) (int, error) {
	n, err := p.Conn.Read(to)
	p.node.paused.RLock()
	defer p.node.paused.RUnlock()
	return n, err
}

var ports sync.Map // From *node to its current *port.

func (c *cluster) add() {
	listener := rpctest.Listen(c.t)
	n := &node{Server: &wire.Server{Name: fmt.Sprint("block", len(c.nodes)+1), Role: "block", Address: listener.Addr().String()}}
	go func() {
		for {
			socket, err := listener.Accept()
			if err != nil {
				return
			}
			current, _ := ports.Load(n)
			select {
			case current.(*port).sockets <- socket:
			case <-current.(*port).closed:
				socket.Close()
			}
		}
	}()
	n.wipe()
	c.nodes = append(c.nodes, n)
	c.start(n)
	c.meta.edit(func(m *wire.ClusterMap) { m.Servers = append(m.Servers, n.Server) })
	c.t.Cleanup(func() { n.stop() })
}

func (n *node) wipe() { n.disk, n.index = faultdisk.New(faultdisk.Memory(), 1), vfs.NewMem() }

func (c *cluster) start(n *node) {
	cfg := Config{
		Name: n.Name, FS: n.disk.Boot(), IndexFS: n.index, Dialer: c.trust.Dialer(identity.Block, n.Name),
		Logger: slog.New(slog.NewTextHandler(c.t.Output(), nil)).With("on", n.Name),
	}
	if c.tune != nil {
		c.tune(&cfg)
	}
	server, err := open(cfg, c.meta)
	require.NoError(c.t, err)
	mux := &rpc.Mux{}
	server.Register(mux)
	listener := &port{node: n, sockets: make(chan net.Conn), closed: make(chan struct{})}
	ports.Store(n, listener)
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { _ = rpc.Serve(ctx, listener, cfg.Dialer.Credentials, mux) })
	running.Go(func() {
		if err := server.Run(ctx); err != nil {
			c.t.Errorf("%s: %v", n.Name, err)
		}
	})
	n.running, n.stop = server, func() { cancel(); running.Wait() }
}

func (c *cluster) eventually(what string, check func() error) {
	c.t.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(20 * time.Millisecond) {
		if err := check(); err == nil || time.Now().After(deadline) {
			require.NoError(c.t, err, what)
			return
		}
	}
}

func (c *cluster) awaitReady(nodes ...*node) {
	for _, n := range nodes {
		c.eventually(n.Name+" is ready", n.running.Ready)
	}
}

func (c *cluster) newBlock(size int) blockclient.Block {
	data := make([]byte, size)
	_, _ = c.random.Read(data)
	return blockclient.Block{Hash: wire.Sum(data), Data: data}
}

func keyOf(block blockclient.Block) wire.BlockKey {
	return wire.BlockKey{Folder: testFolder, Hash: block.Hash}
}

func (c *cluster) newBlocks(count, size int) []blockclient.Block {
	blocks := make([]blockclient.Block, count)
	for i := range blocks {
		blocks[i] = c.newBlock(size)
	}
	return blocks
}

func (c *cluster) put(blocks []blockclient.Block) []blockclient.Block {
	epoch, _ := c.meta.Epoch(c.t.Context(), testShard)
	require.NoError(c.t, c.client.Put(c.t.Context(), testFolder, epoch, blocks...))
	return blocks
}

// upload stores blocks that no revision names.
func (c *cluster) upload(count, size int) []blockclient.Block { return c.put(c.newBlocks(count, size)) }

// save retains blocks before it stores them, since oneShard has no floor to refuse a slow upload with.
func (c *cluster) save(count, size int) []blockclient.Block {
	blocks := c.newBlocks(count, size)
	c.meta.locked(func() {
		for _, block := range blocks {
			c.meta.retained[keyOf(block)] = true
		}
	})
	c.blocks = append(c.blocks, c.put(blocks)...)
	return blocks
}

// holders asks only the indexes, so it does not itself set off a repair.
func (c *cluster) holders(blocks []blockclient.Block) [][]string {
	var keys []wire.BlockKey
	for _, block := range blocks {
		keys = append(keys, keyOf(block))
	}
	holders := make([][]string, len(blocks))
	for _, n := range c.nodes {
		reply, _ := c.peers.Probe(c.t.Context(), n.Server, &wire.ProbeRequest{Keys: wire.JoinKeys(keys)})
		for i, state := range reply.GetStates() {
			if state == wire.CopyState_GOOD {
				holders[i] = append(holders[i], n.Name)
			}
		}
	}
	return holders
}

func (c *cluster) homes(block blockclient.Block) (names []string) {
	for _, home := range c.client.Layout().Homes(placement.PartitionOf(block.Hash)) {
		names = append(names, home.Name)
	}
	return slices.Sorted(slices.Values(names))
}

// atHome fails unless every saved block is on its homes and nowhere else.
func (c *cluster) atHome() error {
	for i, holders := range c.holders(c.blocks) {
		if homes := c.homes(c.blocks[i]); !slices.Equal(holders, homes) {
			return fmt.Errorf("block %d is on %v, and belongs on %v", i, holders, homes)
		}
	}
	return nil
}

func (c *cluster) copiesOf(blocks []blockclient.Block, want int) func() error {
	return func() error {
		for i, holders := range c.holders(blocks) {
			if len(holders) != want {
				return fmt.Errorf("block %d is on %v", i, holders)
			}
		}
		return nil
	}
}

func (c *cluster) settled() error {
	for _, server := range c.client.Layout().Servers {
		if status, err := c.peers.Status(c.t.Context(), server, &wire.BlockStatusRequest{}); !status.GetSettled() {
			return cmp.Or(err, fmt.Errorf("%s has work left", server.Name))
		}
	}
	return c.atHome()
}

func (c *cluster) requireReadable() {
	c.t.Helper()
	for _, block := range c.blocks {
		data, err := c.client.Get(c.t.Context(), testFolder, block.Hash)
		require.NoError(c.t, err)
		require.True(c.t, bytes.Equal(block.Data, data))
	}
}

func (c *cluster) fsck(repair bool) collect.Health {
	health, err := c.admin.Fsck(c.t.Context(), repair)
	require.NoError(c.t, err)
	return health
}
