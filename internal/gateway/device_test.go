package gateway_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/blockcodec"
	"vouch/internal/device/sync/syncer"
	"vouch/internal/identity"
	"vouch/internal/link"
	"vouch/internal/rpc"
	"vouch/internal/rpc/rpctest"
	"vouch/internal/wire"
)

// device is the real protocol client over blocks in memory.
type device struct {
	*link.Client
	cluster *cluster
	dialer  rpc.Dialer
	cable   *cable
	stop    func()
	gate    gate // Held to make the device slow to apply updates.

	mu       sync.Mutex
	blocks   map[wire.Hash][]byte
	log      []*wire.Revision
	heard    map[uint64][]uint64 // Positions, by folder.
	inline   []*wire.Block
	incoming []*wire.Incoming
	grants   []*wire.Grant
	refused  int // Times that it was told to take a snapshot.
}

// gate is a mutex whose waiters do not stop a simulated clock.
type gate chan struct{}

func (g gate) Lock()   { g <- struct{}{} }
func (g gate) Unlock() { <-g }

func (c *cluster) token(name string) identity.Token {
	token, err := c.NewToken(name, []string{c.gateways[0].address}, time.Now().Add(time.Hour))
	require.NoError(c.t, err)
	c.change(&wire.Change{AddDevices: []*wire.Device{{Name: name, TokenKey: token.Credentials.Peer().Key}}})
	return token
}

func (c *cluster) enrol(name string, permission wire.Permission) rpc.Dialer {
	token, key := c.token(name), identity.NewKey()
	certificate, err := link.Enrol(c.ctx, rpc.Dialer{Credentials: token.Credentials, Network: rpctest.Dial}, token.Gateways, identity.PublicKey(key))
	require.NoError(c.t, err)
	credentials, err := token.Redeem(key, certificate)
	require.NoError(c.t, err)
	if permission != wire.Permission_NONE {
		c.permit(name, permission)
	}
	return rpc.Dialer{Credentials: credentials, Network: rpctest.Dial}
}

// join starts a device that follows the folder, and can reach only one gateway until it roams.
func (c *cluster) join(name string, permission wire.Permission, gateway int) *device {
	return c.joinOver(name, permission, gateway, func(conn net.Conn) net.Conn { return conn })
}

func (c *cluster) joinOver(name string, permission wire.Permission, gateway int, path func(net.Conn) net.Conn) *device {
	d := &device{cluster: c, dialer: c.enrol(name, permission), cable: &cable{}, gate: make(gate, 1), blocks: map[wire.Hash][]byte{}, heard: map[uint64][]uint64{}}
	d.cable.only.Store(&c.gateways[gateway].address)
	d.dialer.Network = func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := d.cable.dial(ctx, address)
		return path(conn), err
	}
	d.Client = link.New(link.Config{
		Gateways: []string{c.gateways[gateway].address}, Dialer: d.dialer, Logger: quiet,
		OnWelcome:  func(w *wire.Welcome) { d.locked(func() { d.grants = w.Grants }) },
		OnIncoming: func(i *wire.Incoming) { d.locked(func() { d.incoming = append(d.incoming, i) }) },
		OnUpdate:   d.apply,
		Supply:     func(_ uint64, hash wire.Hash) ([]byte, error) { return d.read(hash) },
	})
	d.Subscribe(c.folder, nil)
	d.start()
	d.until(func() bool { return d.Status().Connected && (permission == wire.Permission_NONE || len(d.grants) == 1) })
	return d
}

func (d *device) start() { d.stop = background(d.cluster.t, d.Run) }

func (d *device) roam() { d.cable.only.Store(nil) }

func (d *device) locked(do func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	do()
}

func (d *device) until(condition func() bool) {
	d.cluster.t.Helper()
	d.cluster.eventually(func() (ok bool) { d.locked(func() { ok = condition() }); return ok })
}

func (d *device) apply(update *wire.Update) {
	d.gate.Lock()
	defer d.gate.Unlock()
	d.locked(func() {
		d.log, d.inline = append(d.log, update.Revisions...), append(d.inline, update.CloneVT().Blocks...)
		for _, revision := range update.Revisions {
			d.heard[update.Folder] = append(d.heard[update.Folder], revision.Seq)
		}
		if update.NeedsSnapshot {
			d.refused++
		}
	})
}

// hears waits for the folder's first n revisions, and checks that each came once, in order.
func (d *device) hears(n int) (log []*wire.Revision) {
	d.cluster.t.Helper()
	d.until(func() bool { log = d.log; return len(log) >= n })
	require.Len(d.cluster.t, log, n)
	for i, revision := range log {
		require.EqualValues(d.cluster.t, i+1, revision.Seq)
	}
	return log
}

func (d *device) read(hash wire.Hash) (data []byte, err error) {
	if d.locked(func() { data = d.blocks[hash] }); data == nil {
		return nil, errors.New("no such block")
	}
	return data, nil
}

// create makes the op for a new file, and keeps its blocks.
func (d *device) create(data []byte) *wire.Op {
	content := &wire.Content{Size: uint64(len(data))}
	for block := range slices.Chunk(data, wire.BlockSize) {
		hash := wire.Sum(block)
		content.Hashes = append(content.Hashes, hash[:]...)
		d.locked(func() { d.blocks[hash] = block })
	}
	file := rand.Uint64() | 2
	place := &wire.Place{Directory: wire.RootDirectory, Name: fmt.Append(nil, file)}
	return &wire.Op{Id: random(wire.IDSize), File: file, Place: place, Content: content}
}

func (d *device) commit(ctx context.Context, ops ...*wire.Op) error {
	return applied(syncer.Commit(ctx, d.Client, syncer.Batch{Folder: d.cluster.folder, Ops: ops, Read: d.read}))
}

// insist sends a request of the test's own making, and again after putting what the gateway lacks.
func (d *device) insist(request *wire.CommitRequest) error {
	for request.Folder = d.cluster.folder; ; {
		reply, err := d.SendCommit(d.cluster.ctx, request)
		if len(reply.GetMissing()) == 0 {
			return applied(reply.GetOutcomes(), err)
		}
		for _, hash := range wire.SplitHashes(reply.Missing) {
			data, err := d.read(hash)
			require.NoError(d.cluster.t, err)
			require.NoError(d.cluster.t, d.Put(d.cluster.ctx, &wire.PutBlockRequest{Folder: request.Folder, Blocks: []*wire.Block{blockcodec.Encode(hash, data)}}))
		}
		request.Blocks = nil
	}
}

func (d *device) held(hash wire.Hash) []byte {
	data, _ := d.read(hash)
	return data
}

// snapshot counts the folder's files.
func (d *device) snapshot() (alive int, _ *wire.Cursor, _ error) {
	for request := (&wire.SnapshotRequest{Folder: d.cluster.folder}); ; {
		page, err := d.SnapshotPage(d.cluster.ctx, request)
		if alive, request.Page = alive+len(page.GetRevisions()), page.GetNextPage(); err != nil || len(request.Page) == 0 {
			return alive, page.GetCursor(), err
		}
	}
}

func applied(outcomes []*wire.Outcome, err error) error {
	for _, outcome := range outcomes {
		if outcome.Result != wire.Outcome_APPLIED {
			return fmt.Errorf("%v: %s", outcome.Result, outcome.Reason)
		}
	}
	return err
}

func (d *device) save(data []byte) *wire.Op {
	d.cluster.t.Helper()
	op := d.create(data)
	require.NoError(d.cluster.t, d.commit(d.cluster.ctx, op))
	return op
}

// download reads a revision's content, using what it already holds and what came inline.
func (d *device) download(revision *wire.Revision) (whole []byte) {
	d.cluster.t.Helper()
	for i, hash := range wire.SplitHashes(revision.Content.GetHashes()) {
		data, err := d.read(hash)
		if err != nil {
			var inline []*wire.Block
			d.locked(func() { inline = d.inline })
			data, err = blockcodec.UnwrapInline(inline, hash, 0, nil, d.held), nil
		}
		if wire.Sum(data) != hash {
			data, err = d.Fetch(d.cluster.ctx, d.cluster.folder, hash, revision.Content.BlockLength(i))
		}
		require.NoError(d.cluster.t, err)
		d.locked(func() { d.blocks[hash] = data })
		whole = append(whole, data...)
	}
	return whole
}

// raw connects without the link's retries and checks.
func (c *cluster) raw(dialer rpc.Dialer) *rpc.Client {
	client := dialer.Client(c.gateways[0].address, identity.Gateway, nil)
	c.t.Cleanup(client.Close)
	return client
}
