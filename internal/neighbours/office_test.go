package neighbours

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"vouch/internal/blocktree"
	"vouch/internal/clock"
	"vouch/internal/identity"
	"vouch/internal/pacer"
	"vouch/internal/rpc"
	"vouch/internal/rpc/rpctest"
	"vouch/internal/sim/fleet/liar"
	"vouch/internal/swarm"
	"vouch/internal/testbed/apart"
	"vouch/internal/wire"
)

func TestMain(m *testing.M) { os.Exit(apart.Run(m)) }

const (
	folder       = 7
	blockBytes   = wire.MaxSmallBytes + 1
	gatewayLease = 4500 * time.Millisecond
	roundTrip    = 20 * time.Millisecond
)

// office is real members on a simulated clock, and stands in for their servers.
type office struct {
	t       *testing.T
	trust   rpctest.Trust
	devices []*device
	fetched atomic.Int32 // Whole blocks, from the servers.

	mu     sync.Mutex
	ledger swarm.Ledger
	told   wire.SiteTraffic
}

type device struct {
	*Member
	*office
	name                     string
	dialer                   rpc.Dialer
	address                  atomic.Value
	blocks                   sync.Map
	liar                     liar.Liar
	removed, cutOff, limited atomic.Bool
	giveTime                 atomic.Int64
	fromSite                 atomic.Int64
	stop                     func()
}

func inOffice(t *testing.T, devices int, scenario func(*testing.T, *office)) {
	rpctest.Simulate(t, func(t *testing.T) {
		o := &office{t: t, trust: rpctest.NewTrust(t)}
		for i := range devices {
			d := &device{office: o, name: fmt.Sprint("dev", i)}
			d.dialer = o.trust.Dialer(identity.Device, d.name)
			host := Host{Store: d, Giving: d.liar.Giving, Dial: rpctest.Dial, Listen: func(string) (net.Listener, error) { return rpctest.Listen(t), nil }}
			d.Member = New(Config{Host: host, Credentials: d.dialer.Credentials, Gateway: d, Meters: d, Logger: slog.New(slog.DiscardHandler)})
			ctx, cancel := context.WithCancel(t.Context())
			go d.Run(ctx)
			d.stop = func() { cancel(); d.Offline() }
			t.Cleanup(d.stop)
			d.Welcomed(&wire.Welcome{Site: &wire.Site{Name: "here"}})
			o.devices = append(o.devices, d)
		}
		time.Sleep(time.Second)
		scenario(t, o)
	})
}

func (d *device) source() *wire.Source {
	return &wire.Source{Name: d.name, Key: d.dialer.Credentials.Peer().Key, Address: d.address.Load().(string)}
}

// Listening keeps an address that is closed, as a gateway does for a while.
func (d *device) Listening(address string) {
	if address != "" {
		d.address.Store(address)
	}
}

func (d *device) sources() (all []*wire.Source) {
	for _, other := range d.devices {
		all = append(all, other.source())
	}
	return all
}

func (d *device) Sources(context.Context, *wire.SourcesRequest) (*wire.Sources, error) {
	return &wire.Sources{All: swarm.Neighbours(d.name, d.sources()), Members: uint32(len(d.devices))}, nil
}

func (d *device) Seek(_ context.Context, request *wire.SeekRequest) (*wire.Sources, error) {
	time.Sleep(roundTrip)
	d.office.mu.Lock()
	defer d.office.mu.Unlock()
	request.Asker = d.source()
	return d.ledger.Seek(time.Now(), request, d.sources()), nil
}

func (d *device) CheckMember(ctx context.Context, request *wire.MemberRequest) (*wire.MemberReply, error) {
	if d.cutOff.Load() {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	defer time.Sleep(roundTrip)
	for _, other := range d.devices {
		if other.name == request.Device && bytes.Equal(other.source().Key, request.Key) && !other.removed.Load() && request.Folder == folder {
			return &wire.MemberReply{ValidNs: int64(gatewayLease)}, nil
		}
	}
	return nil, rpc.Errorf(rpc.Denied, "no member")
}

func (d *device) TellTraffic(_ context.Context, traffic *wire.SiteTraffic) error {
	d.office.mu.Lock()
	defer d.office.mu.Unlock()
	d.told.Add(traffic)
	return nil
}

func (d *device) Give(ctx context.Context, _ int) error {
	clock.Sleep(ctx, time.Duration(d.giveTime.Load()))
	return ctx.Err()
}

func (d *device) Take(_ context.Context, bytes int) error {
	d.fromSite.Add(int64(bytes))
	return nil
}

func (d *device) Limited() (up, down bool)        { return d.limited.Load(), false }
func (d *device) Received() (servers, site int64) { return 0, d.fromSite.Load() }
func (d *device) Keep(key wire.BlockKey, data []byte) {
	d.blocks.Store(key, blocktree.Whole(key.Hash, data))
}
func (d *device) Has(key wire.BlockKey) bool { return d.Open(key) != nil }

func (d *device) Open(key wire.BlockKey) *blocktree.Partial {
	held, _ := d.blocks.Load(key)
	block, _ := held.(*blocktree.Partial)
	return block
}

func newBlock() *wire.Block { return blockOf(blockBytes) }

func blockOf(bytes int) *wire.Block {
	data := make([]byte, bytes)
	copy(data, fmt.Sprint(rand.Uint64()))
	hash := wire.Sum(data)
	return &wire.Block{Hash: hash[:], Data: data}
}

// ask returns what a device gets for a block, which the servers would send as a patch of so many bytes, if any.
func (d *device) ask(block *wire.Block, patchBytes int) *wire.Block {
	request := &wire.GetBlockRequest{Folder: folder, Hash: block.Hash, Size: blockBytes}
	if patchBytes > 0 {
		request.Base = block.Hash
	}
	got, err := d.Get(d.t.Context(), pacer.Job{
		Request: request,
		Get: func(_ context.Context, request *wire.GetBlockRequest) (*wire.Block, error) {
			if time.Sleep(3 * roundTrip); request.Base != nil {
				return &wire.Block{Hash: block.Hash, Data: make([]byte, patchBytes), Patch: &wire.Patch{}}, nil
			}
			d.fetched.Add(1)
			return block, nil
		},
	}, func() func() { return func() {} })
	assert.NoError(d.t, err)
	return got
}

// get has some devices fetch a block at once, and returns how long they took.
func (o *office) get(block *wire.Block, devices ...*device) time.Duration {
	began := time.Now()
	var getting sync.WaitGroup
	for _, d := range devices {
		getting.Go(func() { assert.Equal(o.t, wire.Hash(block.Hash), wire.Sum(d.ask(block, 0).GetData())) })
	}
	getting.Wait()
	return time.Since(began)
}

// faultsOf returns what the gateways come to hear of a source.
func (o *office) faultsOf(d *device) *wire.SourceFaults {
	time.Sleep(quietReport)
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.told.Faults[d.name]
}
