package gateway_test

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"log/slog"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"vouch/internal/blocks"
	"vouch/internal/disk"
	"vouch/internal/gateway"
	"vouch/internal/identity"
	"vouch/internal/meta"
	"vouch/internal/meta/control"
	"vouch/internal/meta/metaclient"
	"vouch/internal/rpc"
	"vouch/internal/rpc/rpctest"
	"vouch/internal/sim/fleet/distance"
	"vouch/internal/wire"
)

// patience is far longer than anything should take: these tests check what happens, not how fast.
const patience = 40 * time.Second

var quiet = slog.New(slog.DiscardHandler)

// cluster is real servers in this process. Start one inside rpctest.Simulate.
type cluster struct {
	rpctest.Trust
	t        *testing.T
	ctx      context.Context
	servers  []*wire.Server
	gateways []*gatewayNode
	admin    *metaclient.Client
	ahead    *atomic.Int64 // How far the block servers' clocks are.
	folder   uint64
	name     string // The folder's.
}

type gatewayNode struct {
	address  string
	metrics  *prometheus.Registry
	upstream *cable // To the other servers.
	stop     func()
}

type server interface {
	Register(*rpc.Mux)
	Run(context.Context) error
	Ready() error
}

// roomyDisk keeps the machine's own free space from putting a server in its reserve.
type roomyDisk struct{ disk.FS }

func (roomyDisk) Space() (disk.Space, error) { return disk.Space{Total: 1 << 40, Free: 1 << 39}, nil }

func startCluster(t *testing.T, limits gateway.Limits) *cluster { return startGateways(t, 2, limits) }

func startGateways(t *testing.T, gateways int, limits gateway.Limits) *cluster {
	return startInZones(t, limits, make([]string, gateways)...)
}

// startInZones starts a gateway in each. Without a name, it has a zone to itself.
func startInZones(t *testing.T, limits gateway.Limits, gateways ...string) *cluster {
	zones := append(make([]string, 6), gateways...)
	ctx, cancel := context.WithTimeout(t.Context(), 3*patience)
	t.Cleanup(cancel)
	c := &cluster{Trust: rpctest.NewTrust(t), t: t, ctx: ctx, ahead: new(atomic.Int64)}
	var listeners []net.Listener
	var seeds []string
	for i, role := range strings.Fields("meta meta meta block block block" + strings.Repeat(" gateway", len(gateways))) {
		listeners = append(listeners, rpctest.Listen(t))
		c.servers = append(c.servers, &wire.Server{Name: fmt.Sprint(role, i), Role: role, Address: listeners[i].Addr().String(), Zone: cmp.Or(zones[i], fmt.Sprint(i))})
		if role == "meta" {
			seeds = append(seeds, c.servers[i].Address)
		}
	}
	founding, err := control.Found(c.servers, 2)
	require.NoError(t, err)
	var started []server
	for i, spec := range c.servers {
		dialer, node := c.Dialer(identity.Role(spec.Role), spec.Name), &gatewayNode{address: spec.Address}
		var s server
		switch spec.Role {
		case "meta":
			s, err = meta.Open(meta.Config{Name: spec.Name, Dir: t.TempDir(), Founding: founding, Seeds: seeds, Authority: c.Authority, Dialer: dialer, Logger: quiet})
		case "block":
			dir := t.TempDir()
			files, failure := disk.Open(dir)
			require.NoError(t, failure)
			t.Cleanup(func() { files.Close() })
			s, err = blocks.Open(blocks.Config{
				Name: spec.Name, Dir: dir, FS: roomyDisk{files}, Seeds: seeds, Dialer: dialer, Logger: quiet,
				Clock: func() time.Time { return time.Now().Add(time.Duration(c.ahead.Load())) },
			})
		default:
			node.metrics, node.upstream = prometheus.NewRegistry(), &cable{}
			dialer.Network = node.upstream.dial
			s, err = gateway.Open(gateway.Config{Name: spec.Name, Seeds: seeds, Dialer: dialer, Limits: limits, Logger: quiet, Registerer: node.metrics})
			c.gateways = append(c.gateways, node)
		}
		require.NoError(t, err)
		node.stop, started = run(t, s, listeners[i], dialer.Credentials), append(started, s)
	}
	for _, s := range started {
		require.EventuallyWithT(t, func(t *assert.CollectT) { require.NoError(t, s.Ready()) }, patience, 20*time.Millisecond)
	}
	c.admin = metaclient.New(metaclient.Config{Seeds: seeds, Dialer: c.Dialer(identity.Admin, "admin")})
	t.Cleanup(c.admin.Close)
	return c.beside("shared")
}

// beside returns the same cluster with a new folder, which devices then join.
func (c *cluster) beside(name string) *cluster {
	other := *c
	other.name, other.folder = name, c.change(&wire.Change{CreateFolders: []string{name}}).Folders[0].Id
	return &other
}

func run(t *testing.T, s server, listener net.Listener, credentials *identity.Credentials) (stop func()) {
	var mux rpc.Mux
	s.Register(&mux)
	stopServing := rpctest.Serve(t, listener, credentials, &mux)
	stopRunning := background(t, func(ctx context.Context) { _ = s.Run(ctx) })
	return func() { stopServing(); stopRunning() }
}

func background(t *testing.T, work func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { work(ctx) })
	stop = func() { cancel(); running.Wait() }
	t.Cleanup(stop)
	return stop
}

func (c *cluster) change(change *wire.Change) *wire.ChangeReply {
	reply, err := c.admin.Change(c.ctx, change)
	require.NoError(c.t, err)
	return reply
}

func (c *cluster) permit(device string, permission wire.Permission) {
	c.change(&wire.Change{Memberships: []*wire.Membership{{Folder: c.name, Device: device, Permission: permission}}})
}

func (c *cluster) head() uint64 {
	reply, err := c.admin.Heads(c.ctx, &wire.HeadsRequest{Folders: []uint64{c.folder}})
	require.NoError(c.t, err)
	return reply.Heads[0].GetSeq()
}

func (c *cluster) eventually(condition func() bool) {
	c.t.Helper()
	require.Eventually(c.t, condition, patience, 5*time.Millisecond)
}

// count sums a gateway's counter or gauge over its labels, or over those given.
func (g *gatewayNode) count(name string, labels ...string) (sum int) {
	families, _ := g.metrics.Gather()
	for _, family := range families {
		for _, metric := range family.Metric {
			if family.GetName() == "vouch_gateway_"+name && (labels == nil || slices.Contains(labels, metric.Label[0].GetValue())) {
				sum += int(metric.GetCounter().GetValue() + metric.GetGauge().GetValue())
			}
		}
	}
	return sum
}

// cable is a node's network. It counts bytes, and can be slow, or stall or refuse some addresses.
type cable struct {
	sent, received atomic.Int64
	stalled        atomic.Pointer[func(address string) bool]
	lateTo         atomic.Pointer[func(address string) bool]          // Each write to those waits for lateWrite.
	farTo          atomic.Pointer[func(address string) time.Duration] // What is written there travels so long, and holds up nothing.
	only           atomic.Pointer[string]
	speed          atomic.Pointer[rate.Limiter] // In bytes, for all its connections and both ways.
	slowTo         atomic.Pointer[string]       // If set, the speed holds only on the way to this address.
}

func (c *cable) stall(which func(address string) bool) { c.stalled.Store(&which) }

func (c *cable) dial(ctx context.Context, address string) (net.Conn, error) {
	if only := c.only.Load(); only != nil && *only != address {
		return nil, net.ErrClosed
	}
	conn, err := rpctest.Dial(ctx, address)
	return &cabled{Conn: conn, out: conn, cable: c, address: address}, err
}

type cabled struct {
	net.Conn
	cable   *cable
	address string
	out     io.Writer
	closed  atomic.Bool
}

func (c *cabled) wait() {
	for stalled := c.cable.stalled.Load(); stalled != nil && (*stalled)(c.address) && !c.closed.Load(); stalled = c.cable.stalled.Load() {
		time.Sleep(5 * time.Millisecond)
	}
}

const packetBytes, lateWrite = 4096, 2700 * time.Millisecond

func (c *cabled) speed() *rate.Limiter {
	if to := c.cable.slowTo.Load(); to != nil && *to != c.address {
		return nil
	}
	return c.cable.speed.Load()
}

// packet returns as much of b as may cross at once.
func (c *cabled) packet(b []byte) []byte {
	if c.speed() == nil {
		return b
	}
	return b[:min(len(b), packetBytes)]
}

func (c *cabled) carry(bytes int) {
	if speed := c.speed(); speed != nil {
		time.Sleep(speed.ReserveN(time.Now(), min(bytes, packetBytes)).Delay())
	}
}

func (c *cabled) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(c.packet(b))
	c.carry(n)
	c.wait()
	c.cable.received.Add(int64(n))
	return n, err
}

func (c *cabled) Write(b []byte) (written int, err error) {
	if late := c.cable.lateTo.Load(); late != nil && (*late)(c.address) {
		time.Sleep(lateWrite)
	}
	if far := c.cable.farTo.Load(); far != nil && c.out == c.Conn && (*far)(c.address) > 0 {
		c.out = distance.Delay(c.Conn, (*far)(c.address))
	}
	for written < len(b) && err == nil {
		packet := c.packet(b[written:])
		c.carry(len(packet))
		c.wait()
		c.cable.sent.Add(int64(len(packet)))
		var n int
		n, err = c.out.Write(packet)
		written += n
	}
	return written, err
}

func (c *cabled) Close() error {
	c.closed.Store(true)
	return c.Conn.Close()
}

func random(size int) []byte {
	data := make([]byte, size)
	rand.Read(data)
	return data
}
