package meta_test

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"vouch/internal/identity"
	"vouch/internal/meta"
	"vouch/internal/meta/control"
	"vouch/internal/meta/lapse"
	"vouch/internal/meta/metaclient"
	"vouch/internal/rpc"
	"vouch/internal/rpc/rpctest"
	"vouch/internal/testbed/apart"
	"vouch/internal/wire"
)

const day = 24 * time.Hour

// cluster runs real servers over TLS, each with its own clock.
type cluster struct {
	t        *testing.T
	ctx      context.Context
	trust    rpctest.Trust
	founding *wire.ClusterMap
	seeds    []string
	nodes    map[string]*node
	elapsed  atomic.Int64 // Added to every clock.
	admin    *metaclient.Client
	gateway  *metaclient.Client
}

type node struct {
	*wire.Server
	fs       vfs.FS
	listener net.Listener
	skew     atomic.Int64
	// While mute, whatever the server sends is lost, and no error says so.
	mute   atomic.Bool
	server *meta.Server
	stop   func()
}

func TestMain(m *testing.M) { os.Exit(apart.Run(m)) }

// inCluster simulates the clock, so that a starved machine causes no election and no missed deadline.
func inCluster(t *testing.T, shards int, test func(*testing.T, *cluster)) {
	rpctest.Simulate(t, func(t *testing.T) { test(t, startCluster(t, shards)) })
}

func startCluster(t *testing.T, shards int) *cluster {
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Minute)
	t.Cleanup(cancel)
	c := &cluster{t: t, ctx: ctx, trust: rpctest.NewTrust(t), nodes: map[string]*node{}}
	var servers []*wire.Server
	for i := range 3 {
		n := c.newNode(fmt.Sprint("meta", i+1))
		servers, c.seeds = append(servers, n.Server), append(c.seeds, n.Address)
	}
	var err error
	c.founding, err = control.Found(servers, shards)
	require.NoError(t, err)
	for _, n := range c.nodes {
		c.start(n, c.founding)
	}
	c.admin, c.gateway = c.client(identity.Admin, "root"), c.client(identity.Gateway, "gateway1")
	return c
}

func (c *cluster) newNode(name string) *node {
	n := &node{fs: vfs.NewMem(), listener: rpctest.Listen(c.t)}
	n.Server = &wire.Server{Name: name, Role: "meta", Address: n.listener.Addr().String()}
	c.nodes[name] = n
	return n
}

func (c *cluster) start(n *node, founding *wire.ClusterMap) {
	dialer := c.trust.Dialer(identity.Meta, n.Name)
	dialer.Network = func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := rpctest.Dial(ctx, address)
		return mutableConn{conn, n}, err
	}
	var err error
	n.server, err = meta.Open(meta.Config{
		Name: n.Name, Dir: "data", FS: n.fs, Founding: founding, Seeds: c.seeds, Authority: c.trust.Authority, Dialer: dialer,
		Clock:     func() time.Time { return time.Now().Add(time.Duration(c.elapsed.Load() + n.skew.Load())) },
		Logger:    slog.New(slog.NewTextHandler(io.Discard, nil)),
		LockLapse: lapse.Limits{Automatic: lapse.Default.Automatic, Manual: lapse.Default.Manual, Quiet: time.Millisecond},
	})
	require.NoError(c.t, err)
	var mux rpc.Mux
	n.server.Register(&mux)
	stopServing := rpctest.Serve(c.t, mutableListener{n.listener, n}, dialer.Credentials, &mux)
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan error, 1)
	go func() { done <- n.server.Run(ctx) }()
	n.stop = sync.OnceFunc(func() {
		stopServing()
		cancel()
		require.NoError(c.t, <-done)
	})
	c.t.Cleanup(n.stop)
}

func (c *cluster) restart(n *node) {
	n.listener = rpctest.Reopen(n.listener)
	c.start(n, c.founding)
}

type mutableListener struct {
	net.Listener
	node *node
}

func (l mutableListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return mutableConn{conn, l.node}, err
}

type mutableConn struct {
	net.Conn
	node *node
}

func (c mutableConn) Write(p []byte) (int, error) {
	if c.node.mute.Load() {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

func (c *cluster) client(role identity.Role, name string) *metaclient.Client {
	return c.clientVia(c.newcomer(role, name))
}

// newcomer is too new for any map to call it removed, so these tests list only metadata servers.
func (c *cluster) newcomer(role identity.Role, name string) rpc.Dialer {
	key := identity.NewKey()
	certificate, err := c.trust.Sign(identity.Peer{Role: role, Name: name, Key: identity.PublicKey(key), Joined: 1 << 32}, time.Now())
	require.NoError(c.t, err)
	credentials, err := c.trust.Dialer(role, name).Credentials.Join(key, certificate)
	require.NoError(c.t, err)
	return rpc.Dialer{Credentials: credentials, Network: rpctest.Dial}
}

func (c *cluster) clientVia(dialer rpc.Dialer) *metaclient.Client {
	client := metaclient.New(metaclient.Config{Seeds: c.seeds, Dialer: dialer})
	c.t.Cleanup(client.Close)
	return client
}

func (c *cluster) eventually(condition func() bool, what string) {
	c.t.Helper()
	require.Eventually(c.t, condition, time.Minute, 10*time.Millisecond, what)
}

func (c *cluster) shardLeader() (leader *node) {
	c.eventually(func() bool {
		statuses, err := c.admin.Status(c.ctx)
		require.NoError(c.t, err)
		for _, status := range statuses {
			for _, g := range status.Groups {
				if g.Group == 1 && g.Leader == status.Server {
					leader = c.nodes[g.Leader]
				}
			}
		}
		return leader != nil
	}, "a leader")
	return leader
}

func (c *cluster) change(change *wire.Change) *wire.ChangeReply {
	c.t.Helper()
	reply, err := c.admin.Change(c.ctx, change)
	require.NoError(c.t, err)
	return reply
}

func (c *cluster) newFolder(name string) uint64 {
	return c.change(&wire.Change{CreateFolders: []string{name}}).Folders[0].Id
}

func (c *cluster) commit(folder uint64, ops ...*wire.Op) *wire.Outcome {
	c.t.Helper()
	reply, err := c.gateway.Commit(c.ctx, &wire.ShardCommit{Folder: folder, Device: "dev1", Ops: ops, Epoch: 1})
	require.NoError(c.t, err)
	require.False(c.t, reply.Reconfirm)
	return reply.Outcomes[0]
}

func create(name, text string) *wire.Op {
	id, hash := make([]byte, wire.IDSize), wire.Sum([]byte(text))
	_, _ = rand.Read(id)
	return &wire.Op{
		Id: id, File: binary.BigEndian.Uint64(id) | 2, Place: &wire.Place{Directory: wire.RootDirectory, Name: []byte(name)},
		Content: &wire.Content{Size: 1, Hashes: hash[:]},
	}
}

func write(parent *wire.Op, text string) *wire.Op {
	op := create(string(parent.Place.Name), text)
	op.Verb, op.File, op.Parent = wire.Op_WRITE, parent.File, parent.Id
	return op
}
