package gateway_test

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/gateway"
	"vouch/internal/identity"
	"vouch/internal/link"
	"vouch/internal/rpc"
	"vouch/internal/rpc/rpctest"
	"vouch/internal/wire"
)

func try[Request, Reply any](c *cluster, to rpc.Caller, call rpc.Call[Request, Reply], request *Request) error {
	_, err := call.Do(c.ctx, to, request)
	return err
}

func (c *cluster) reads(to rpc.Caller, hash []byte) map[string]error {
	return map[string]error{
		"get":      try(c, to, wire.GatewayGet, &wire.GetBlockRequest{Folder: c.folder, Hash: hash}),
		"heads":    try(c, to, wire.GatewayHeads, &wire.HeadsRequest{Folders: []uint64{c.folder}}),
		"snapshot": try(c, to, wire.GatewaySnapshot, &wire.SnapshotRequest{Folder: c.folder}),
		"history":  try(c, to, wire.GatewayHistory, &wire.HistoryRequest{Folder: c.folder}),
		"rewind":   try(c, to, wire.GatewayRewind, &wire.RewindRequest{Folder: c.folder, ToTimeNs: time.Now().UnixNano()}),
	}
}

func (c *cluster) writes(to rpc.Caller, op *wire.Op, data []byte) map[string]error {
	blocks := []*wire.Block{{Hash: op.Content.Hashes, Data: data}}
	return map[string]error{
		"commit":  try(c, to, wire.GatewayCommit, &wire.CommitRequest{Folder: c.folder, Ops: []*wire.Op{op}, Blocks: blocks}),
		"put":     try(c, to, wire.GatewayPut, &wire.PutBlockRequest{Folder: c.folder, Blocks: blocks}),
		"missing": try(c, to, wire.GatewayMissing, &wire.MissingRequest{Folder: c.folder, Hashes: op.Content.Hashes, Lengths: []uint32{uint32(op.Content.Size)}}),
	}
}

func requireAll(t *testing.T, want rpc.Code, results ...map[string]error) {
	t.Helper()
	for _, errs := range results {
		for name, err := range errs {
			require.Equal(t, want, rpc.CodeOf(err), "%s: %v", name, err)
		}
	}
}

func TestOnlyMembersReadAndOnlyWritersWrite(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, gateway.Limits{})
		writer, reader := c.join("writer", wire.Permission_WRITE, 0), c.join("reader", wire.Permission_READ, 0)
		outsider := c.join("outsider", wire.Permission_NONE, 0)
		secret, data := writer.save(random(100)).Content.Hashes, random(100)
		reader.hears(1)

		requireAll(t, rpc.OK, c.reads(c.raw(reader.dialer), secret))
		requireAll(t, rpc.Denied, c.writes(c.raw(reader.dialer), reader.create(data), data))
		requireAll(t, rpc.Denied, c.reads(c.raw(outsider.dialer), secret), c.writes(c.raw(outsider.dialer), outsider.create(data), data))

		// A folder of its own does not help: blocks belong to theirs, in the cache too.
		own := c.change(&wire.Change{
			CreateFolders: []string{"own"},
			Memberships:   []*wire.Membership{{Folder: "own", Device: "outsider", Permission: wire.Permission_WRITE}},
		}).Folders[0].Id
		outsider.until(func() bool { return len(outsider.grants) == 1 })
		_, err := outsider.Fetch(c.ctx, own, wire.Hash(secret), 0)
		require.True(t, link.IsNotFound(err), err)
		claim := outsider.create(data)
		claim.Content.Hashes = secret
		reply, err := outsider.SendCommit(c.ctx, &wire.CommitRequest{Folder: own, Ops: []*wire.Op{claim}, Inherited: secret})
		require.NoError(t, err)
		require.Equal(t, secret, reply.Missing)

		// The link subscribes only to its grants, so ask without it.
		var mux rpc.Mux
		wire.DeviceWelcome.Handle(&mux, func(*rpc.Conn, *wire.Welcome) {})
		wire.DeviceUpdate.Handle(&mux, func(_ *rpc.Conn, u *wire.Update) { t.Errorf("a non-member was sent %v", u) })
		conn, err := outsider.dialer.Dial(c.ctx, c.gateways[0].address, identity.Gateway, &mux)
		require.NoError(t, err)
		defer conn.Close()
		require.NoError(t, try(c, conn, wire.GatewayHello, &wire.HelloRequest{TellsHeld: true}))
		require.NoError(t, wire.GatewaySubscribe.Send(conn, &wire.SubscribeRequest{Subscriptions: []*wire.Subscription{{Folder: c.folder}}}))
		writer.save(random(100))
		reader.hears(2)
		require.NoError(t, try(c, conn, wire.GatewayHello, &wire.HelloRequest{TellsHeld: true}))
		require.EqualValues(t, 2, c.head())
	})
}

func TestMembershipChangesReachConnectedDevices(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, gateway.Limits{})
		writer, witness := c.join("writer", wire.Permission_WRITE, 0), c.join("witness", wire.Permission_READ, 1)
		guest := c.join("guest", wire.Permission_NONE, 1)
		writer.save(random(10))
		c.permit("guest", wire.Permission_READ)
		guest.hears(1)

		c.permit("guest", wire.Permission_NONE)
		guest.until(func() bool { return len(guest.grants) == 0 })
		writer.save(random(10))
		witness.hears(2)
		_, err := guest.Heads(c.ctx, []uint64{c.folder})
		require.True(t, link.IsDenied(err), err)
		guest.hears(1)

		c.permit("guest", wire.Permission_WRITE)
		guest.hears(2)
		guest.save(random(10))
	})
}

func TestARevokedDeviceIsCutOff(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, gateway.Limits{})
		writer, lost := c.join("writer", wire.Permission_WRITE, 0), c.join("lost", wire.Permission_WRITE, 0)
		secret, data := writer.save(random(100)).Content.Hashes, random(100)
		lost.hears(1)
		bulk, err := c.raw(lost.dialer).Connect(c.ctx)
		require.NoError(t, err)
		requireAll(t, rpc.OK, c.reads(bulk, secret))

		c.change(&wire.Change{RevokeDevices: []string{"lost"}})
		c.eventually(func() bool { return link.IsDenied(lost.Status().Err) && bulk.Context().Err() != nil })
		require.ErrorContains(t, lost.Status().Err, "revoked")
		writer.save(random(100))
		again := c.raw(lost.dialer)
		requireAll(t, rpc.Denied, c.reads(again, secret), c.writes(again, lost.create(data), data), map[string]error{
			"renew": try(c, again, wire.GatewayRenew, &wire.CertificateRequest{PublicKey: lost.dialer.Credentials.Peer().Key}),
		})

		// Its replacement takes the name, which does not bring the old key back.
		c.join("lost", wire.Permission_WRITE, 0).hears(2)
		requireAll(t, rpc.Denied, c.reads(c.raw(lost.dialer), secret))
		lost.hears(1)
	})
}

func TestAGatewayThatCannotHearOfARevocationStopsServing(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, gateway.Limits{})
		lost := c.join("lost", wire.Permission_WRITE, 0)
		get := &wire.GetBlockRequest{Folder: c.folder, Hash: lost.save(random(100)).Content.Hashes}
		conn := c.raw(lost.dialer)
		require.NoError(t, try(c, conn, wire.GatewayGet, get))
		c.gateways[0].upstream.stall(func(string) bool { return true })
		c.change(&wire.Change{RevokeDevices: []string{"lost"}})
		time.Sleep(5 * time.Second)
		require.Error(t, try(c, conn, wire.GatewayGet, get), "the block is still cached")
	})
}

func TestCertificatesOpenOnlyTheirOwnDoors(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, gateway.Limits{})
		writer := c.join("writer", wire.Permission_WRITE, 0)
		secret := writer.save(random(100)).Content.Hashes
		writer.roam()
		at := func(server int) rpc.Caller {
			client := writer.dialer.Client(c.servers[server].Address, identity.Role(c.servers[server].Role), nil)
			t.Cleanup(client.Close)
			return client
		}
		key := wire.BlockKey{Folder: c.folder, Hash: wire.Hash(secret)}.Append(nil)
		requireAll(t, rpc.Denied, map[string]error{
			"stats":       try(c, at(6), wire.GatewayObserve, nil),
			"want":        try(c, at(6), wire.GatewayWant, nil),
			"supply":      try(c, at(6), wire.GatewaySupply, nil),
			"standing":    try(c, at(6), wire.GatewayStanding, nil),
			"enrol":       try(c, at(6), wire.GatewayEnrol, nil),
			"change":      try(c, at(0), wire.MetaChange, &wire.Change{CreateFolders: []string{"mine"}}),
			"commit":      try(c, at(0), wire.MetaCommit, nil),
			"log":         try(c, at(0), wire.MetaLog, &wire.LogRequest{Folder: c.folder}),
			"certificate": try(c, at(0), wire.MetaCertificate, nil),
			"read block":  try(c, at(3), wire.ReadBlock, &wire.ReadBlockRequest{Key: key}),
			"store":       try(c, at(3), wire.StoreBlocks, nil),
			"delete":      try(c, at(3), wire.DeleteBlocks, nil),
		})
		eavesdropper, err := at(6).Connect(c.ctx)
		require.NoError(t, err)
		require.NoError(t, wire.GatewayInterest.Send(eavesdropper, &wire.Interest{Added: []uint64{c.folder}}))
		<-eavesdropper.Context().Done()
		require.Equal(t, rpc.Denied, rpc.CodeOf(context.Cause(eavesdropper.Context())))

		requireAll(t, rpc.Denied, c.reads(c.raw(rpc.Dialer{Credentials: c.token("new").Credentials, Network: rpctest.Dial}), secret))
		requireAll(t, rpc.Denied, c.reads(c.raw(c.Dialer(identity.Device, "writer")), secret)) // The right name with another key.
		requireAll(t, rpc.Unavailable, c.reads(c.raw(rpctest.NewTrust(t).Dialer(identity.Device, "writer")), secret))
	})
}

func TestATokenWorksOnceAndACertificateRenews(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, gateway.Limits{})
		token := c.token("laptop")
		enrol := func(key []byte) error {
			_, err := link.Enrol(c.ctx, rpc.Dialer{Credentials: token.Credentials, Network: rpctest.Dial}, token.Gateways, key)
			return err
		}
		key := identity.PublicKey(identity.NewKey())
		require.NoError(t, enrol(key))
		require.NoError(t, enrol(key), "the first reply may have been lost")
		require.True(t, link.IsDenied(enrol(identity.PublicKey(identity.NewKey()))))

		d := c.join("desk", wire.Permission_READ, 1)
		certificate, err := d.Renew(c.ctx, d.dialer.Credentials.Peer().Key)
		require.NoError(t, err)
		require.NoError(t, d.dialer.Credentials.Renew(certificate))
	})
}

func TestBadInputChangesNothing(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, gateway.Limits{})
		d := c.join("writer", wire.Permission_WRITE, 0)
		conn, data := c.raw(d.dialer), random(100)
		good := d.create(data)
		hash := good.Content.Hashes
		commit := func(op *wire.Op, blocks ...*wire.Block) error {
			return try(c, conn, wire.GatewayCommit, &wire.CommitRequest{Folder: c.folder, Ops: []*wire.Op{op}, Blocks: blocks})
		}
		put := func(blocks ...*wire.Block) error {
			return try(c, conn, wire.GatewayPut, &wire.PutBlockRequest{Folder: c.folder, Blocks: blocks})
		}
		flipped := good.CloneVT()
		flipped.Sum = flipped.Checksum()
		flipped.Place.Name[0] ^= 1
		requireAll(t, rpc.Corrupt, map[string]error{
			"flipped name":   commit(flipped, &wire.Block{Hash: hash, Data: data}),
			"wrong bytes":    commit(good, &wire.Block{Hash: hash, Data: random(100)}),
			"not compressed": commit(good, &wire.Block{Hash: hash, Data: data, Compressed: true}),
			"wrong put":      put(&wire.Block{Hash: hash, Data: data[1:]}),
		})
		longer, full := good.CloneVT(), &wire.Block{Hash: hash, Data: make([]byte, wire.BlockSize)}
		longer.Content.Size++
		requireAll(t, rpc.Invalid, map[string]error{
			"wrong size":    commit(longer, &wire.Block{Hash: hash, Data: data}),
			"short hash":    commit(good, &wire.Block{Hash: hash[1:], Data: data}),
			"no ops":        try(c, conn, wire.GatewayCommit, &wire.CommitRequest{Folder: c.folder}),
			"too many ops":  try(c, conn, wire.GatewayCommit, &wire.CommitRequest{Folder: c.folder, Ops: make([]*wire.Op, wire.MaxCommitOps+1)}),
			"long block":    put(&wire.Block{Hash: hash, Data: make([]byte, wire.BlockSize+1)}),
			"long request":  put(full, full, full),
			"get, no hash":  try(c, conn, wire.GatewayGet, &wire.GetBlockRequest{Folder: c.folder}),
			"ragged hashes": try(c, conn, wire.GatewayMissing, &wire.MissingRequest{Folder: c.folder, Hashes: hash[1:], Lengths: []uint32{1}}),
			"no lengths":    try(c, conn, wire.GatewayMissing, &wire.MissingRequest{Folder: c.folder, Hashes: hash}),
		})
		for _, name := range []string{"..", "a/b", ""} {
			named := good.CloneVT()
			named.Place.Name = []byte(name)
			require.ErrorContains(t, d.commit(c.ctx, named), "name")
		}
		require.Zero(t, c.head())
		missing, err := d.Missing(c.ctx, &wire.MissingRequest{Folder: c.folder, Hashes: hash, Lengths: []uint32{uint32(len(data))}})
		require.NoError(t, err)
		require.Equal(t, hash, missing.Hashes)
		require.NoError(t, commit(good, &wire.Block{Hash: hash, Data: data}), "the connection is still good")
	})
}

func TestADevicePastItsLimitsWaitsAndOthersDoNot(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, gateway.Limits{DeviceRate: 10, DeviceConnections: 3})
		greedy, polite := c.join("greedy", wire.Permission_WRITE, 0), c.join("polite", wire.Permission_WRITE, 0)
		conn := c.raw(greedy.dialer)
		var refusal error
		for refusal == nil {
			refusal = try(c, conn, wire.GatewayHeads, nil)
		}
		require.Equal(t, rpc.Overloaded, rpc.CodeOf(refusal))
		require.Positive(t, rpc.AsError(refusal).RetryAfter)
		require.NoError(t, try(c, c.raw(polite.dialer), wire.GatewayHeads, nil))
		for range 5 {
			greedy.save(random(10)) // The link waits its turn.
		}
		c.eventually(func() bool {
			err := try(c, c.raw(greedy.dialer), wire.GatewayHeads, nil)
			return err != nil && rpc.AsError(err).RetryAfter == time.Second
		})
		polite.hears(5)
	})
}

func TestAFullGatewayTurnsDevicesAwayButServesItsOwn(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, gateway.Limits{Connections: 8})
		late := c.enrol("late", wire.Permission_READ)
		var devices []*device
		for _, name := range []string{"a", "b", "c", "d", "e", "f"} {
			devices = append(devices, c.join(name, wire.Permission_WRITE, 1))
		}
		conn := late.Client(c.gateways[1].address, identity.Gateway, nil)
		require.ErrorContains(t, try(c, conn, wire.GatewayHello, &wire.HelloRequest{TellsHeld: true}), "limit of 6 devices")
		conn.Close()
		devices[0].save(random(wire.BlockSize))
		devices[1].hears(1)
	})
}

func TestCommitsPastCapacityAreRefusedAndThenSaved(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, gateway.Limits{Commits: 2})
		d := c.join("writer", wire.Permission_WRITE, 0)
		require.NoError(t, saveMany(3, 10, slices.Repeat([]*device{d}, 20)...).Wait())
		require.Positive(t, c.gateways[0].count("refusals_total"))
		d.hears(60)
	})
}

func TestCommitsWaitInLineAndMembersStillCatchUp(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		const commits = 300
		c := startCluster(t, gateway.Limits{Commits: commits})
		d, g := c.join("writer", wire.Permission_WRITE, 0), c.gateways[0]
		g.upstream.stall(func(address string) bool {
			return slices.ContainsFunc(c.servers, func(s *wire.Server) bool { return s.Role == "block" && s.Address == address })
		})
		saving := d.saveUnoffered(commits)
		c.eventually(func() bool { return g.count("commits_in_line") > commits/2 })
		reader := c.join("reader", wire.Permission_READ, 0)
		_, _, err := reader.snapshot()
		require.NoError(t, err)
		g.upstream.stalled.Store(nil)
		require.NoError(t, saving.Wait())
		reader.hears(commits)
	})
}

func TestADeviceCannotKeepTheMembersSearching(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, gateway.Limits{})
		conn := c.raw(c.join("curious", wire.Permission_READ, 0).dialer)
		var refusals atomic.Int32
		var gets sync.WaitGroup
		for range 300 {
			gets.Go(func() {
				err := try(c, conn, wire.GatewayGet, &wire.GetBlockRequest{Folder: c.folder, Hash: random(wire.HashSize)})
				if rpc.CodeOf(err) == rpc.Overloaded {
					refusals.Add(1)
				}
			})
		}
		gets.Wait()
		require.Greater(t, refusals.Load(), int32(150))
	})
}
