package blockclient

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vouch/internal/blockcodec"
	"vouch/internal/blocks/placement"
	"vouch/internal/identity"
	"vouch/internal/rpc"
	"vouch/internal/rpc/rpctest"
	"vouch/internal/wire"
)

// stub is a block server that keeps nothing, and can be made to hang.
type stub struct {
	hangsAbove atomic.Int64 // On blocks larger than this.
	calls      atomic.Int64
	in         sync.RWMutex // While it is held, the server reads nothing.
	out        sync.RWMutex // And sends nothing.
	trickles   atomic.Bool  // It sends a trickle twice a second.
	serves     atomic.Pointer[[]byte]
	release    chan struct{}
}

const trickle = 40 << 10

type gatedListener struct {
	net.Listener
	stub *stub
}

func (l gatedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return gatedConn{conn, l.stub}, err
}

type gatedConn struct {
	net.Conn
	stub *stub
}

func pass(gate *sync.RWMutex) {
	gate.RLock()
	defer gate.RUnlock()
}

func (c gatedConn) Read(b []byte) (int, error) {
	defer pass(&c.stub.in)
	return c.Conn.Read(b)
}

func (c gatedConn) Write(b []byte) (int, error) {
	pass(&c.stub.out)
	sent := 0
	for ; c.stub.trickles.Load() && len(b)-sent > trickle; sent += trickle {
		if _, err := c.Conn.Write(b[sent : sent+trickle]); err != nil {
			return sent, err
		}
		time.Sleep(500 * time.Millisecond)
	}
	n, err := c.Conn.Write(b[sent:])
	return sent + n, err
}

func connectAll(t *testing.T, client *Client) {
	for _, server := range client.Layout().Servers {
		p := client.peer(server)
		for _, l := range append(p.large[:], p.small, p.reading) {
			_, err := wire.ProbeBlocks.Do(t.Context(), l, &wire.ProbeRequest{})
			require.NoError(t, err)
		}
	}
}

func startStubs(t *testing.T, count int) (*Client, map[string]*stub) {
	trust, cluster, stubs := rpctest.NewTrust(t), &wire.ClusterMap{Version: 1}, map[string]*stub{}
	for i := range count {
		s, mux, name := &stub{release: make(chan struct{})}, &rpc.Mux{}, fmt.Sprint("block", i)
		s.hangsAbove.Store(wire.BlockSize)
		hang := func(ctx context.Context, size int) {
			if s.calls.Add(1); int64(size) > s.hangsAbove.Load() {
				select {
				case <-ctx.Done():
				case <-s.release:
				}
			}
		}
		wire.StoreBlocks.Handle(mux, func(ctx context.Context, _ *rpc.Conn, request *wire.StoreBlocksRequest) (*wire.ProbeReply, error) {
			hang(ctx, len(request.Blocks[0].Data))
			reply := &wire.ProbeReply{}
			for _, block := range request.Blocks {
				state := wire.CopyState_GOOD
				if wire.Sum(block.Data) != wire.ReadKey(block.Key).Hash {
					state = wire.CopyState_BAD
				}
				reply.States = append(reply.States, state)
			}
			return reply, nil
		})
		wire.ReadBlock.Handle(mux, func(ctx context.Context, _ *rpc.Conn, _ *wire.ReadBlockRequest) (*wire.ReadBlockReply, error) {
			hang(ctx, 1)
			return &wire.ReadBlockReply{Data: *s.serves.Load()}, nil
		})
		wire.ProbeBlocks.Handle(mux, func(context.Context, *rpc.Conn, *wire.ProbeRequest) (*wire.ProbeReply, error) {
			return &wire.ProbeReply{}, nil
		})
		listener := rpctest.Listen(t)
		rpctest.Serve(t, gatedListener{listener, s}, trust.Dialer(identity.Block, name).Credentials, mux)
		cluster.Servers = append(cluster.Servers, &wire.Server{Name: name, Role: "block", Address: listener.Addr().String()})
		stubs[name] = s
	}
	dialer := trust.Dialer(identity.Gateway, "gateway1")
	dialer.KeepAlive = time.Minute
	client := New(Config{Dialer: dialer, Map: func() *wire.ClusterMap { return cluster }})
	t.Cleanup(client.Close)
	return client, stubs
}

func numbered(n, size int) Block {
	data := make([]byte, size)
	binary.BigEndian.PutUint64(data, uint64(n))
	return Block{Hash: wire.Sum(data), Data: data}
}

func TestAHungServerHoldsUpNothingAndCostsBoundedMemory(t *testing.T) {
	client, stubs := startStubs(t, 3)
	connectAll(t, client)
	stubs["block0"].in.Lock()
	release := sync.OnceFunc(stubs["block0"].in.Unlock)
	defer release()
	hung := client.peer(client.Layout().Servers[0])
	block, measured := numbered(1, wire.BlockSize), false
	for folder := range uint64(40) {
		require.NoError(t, client.Put(t.Context(), folder, 1, block))
		for _, l := range hung.large {
			if conn := l.Connected(); conn != nil { // One that was given up holds nothing.
				require.LessOrEqual(t, conn.Backlog(), rpc.MaxBacklog+wire.BlockSize+1024)
				measured = true
			}
		}
	}
	require.True(t, measured)
	eventually(t, hung.down)
	inFlight := func() (calls int32) {
		for _, l := range hung.large {
			calls += l.calls.Load()
		}
		return calls
	}
	before := inFlight()
	require.NoError(t, client.Put(t.Context(), 1, 1, block))
	require.LessOrEqual(t, inFlight(), before, "it is sent nothing that the quorum does not need")
	release()
	eventually(t, func() bool { return hung.stragglers.age() == 0 && inFlight() == 0 })
}

func TestALaggingServerIsSteppedAroundUntilItHasCaughtUp(t *testing.T) {
	client, stubs := startStubs(t, 4)
	block := numbered(1, 100)
	order := client.Layout().Order(placement.PartitionOf(block.Hash))
	slow, standIn := stubs[order[0].Name], stubs[order[3].Name]
	slow.hangsAbove.Store(0)
	require.NoError(t, client.Put(t.Context(), 1, 1, block))
	eventually(t, func() bool { return client.peer(order[0]).lagging() && slow.calls.Load() == 1 })
	before := standIn.calls.Load()
	require.NoError(t, client.Put(t.Context(), 2, 1, block))
	eventually(t, func() bool { return standIn.calls.Load() == before+1 })
	require.EqualValues(t, 1, slow.calls.Load())
	close(slow.release)
	eventually(t, func() bool { return !client.peer(order[0]).down() })
	require.NoError(t, client.Put(t.Context(), 3, 1, block))
	eventually(t, func() bool { return slow.calls.Load() == 2 })
}

func TestTwoHungServersBringInAFourth(t *testing.T) {
	client, stubs := startStubs(t, 4)
	block := numbered(1, 100)
	for _, home := range client.Layout().Homes(placement.PartitionOf(block.Hash))[:2] {
		stubs[home.Name].hangsAbove.Store(0)
	}
	require.NoError(t, client.Put(t.Context(), 1, 1, block))
}

func TestSmallBlocksPassLargeOnes(t *testing.T) {
	client, stubs := startStubs(t, 3)
	var puts sync.WaitGroup
	for _, s := range stubs {
		s.hangsAbove.Store(wire.MaxSmallBytes)
	}
	const large = 16
	for n := range large {
		puts.Go(func() { assert.NoError(t, client.Put(t.Context(), 1, 1, numbered(n, wire.MaxSmallBytes+1))) })
	}
	eventually(t, func() bool { return stubs["block0"].calls.Load() == large })
	require.NoError(t, client.Put(t.Context(), 1, 1, numbered(0, 100)))
	require.Equal(t, rpc.Corrupt, rpc.CodeOf(client.Put(t.Context(), 1, 1, Block{Data: []byte("forged")})))
	for _, s := range stubs {
		close(s.release)
	}
	puts.Wait()
}

func TestAServerThatHasNotAskedGetsPlainBytes(t *testing.T) {
	client, _ := startStubs(t, 2)
	for n := range 3 {
		block := numbered(n, 10_000)
		block.Compressed = blockcodec.Encode(block.Hash, block.Data).Data
		require.NoError(t, client.Put(t.Context(), 1, 1, block))
	}
}

func TestGetPassesOverHungAndLyingServers(t *testing.T) {
	client, stubs := startStubs(t, 3)
	block := numbered(1, 10_000)
	homes := client.Layout().Homes(placement.PartitionOf(block.Hash))
	for _, s := range stubs {
		s.serves.Store(&block.Data)
	}
	stubs[homes[0].Name].hangsAbove.Store(0)
	stubs[homes[1].Name].serves.Store(new([]byte("wrong")))
	data, err := client.Get(t.Context(), 1, block.Hash)
	require.NoError(t, err)
	require.True(t, bytes.Equal(block.Data, data))
}

func TestWithoutAMapNothingIsPromised(t *testing.T) {
	client := New(Config{Map: func() *wire.ClusterMap { return nil }})
	defer client.Close()
	block := numbered(1, 100)
	require.ErrorIs(t, client.Put(t.Context(), 1, 1, block), ErrUnavailable)
	_, err := client.Present(t.Context(), 1, 0, []wire.Hash{block.Hash})
	require.ErrorIs(t, err, ErrUnavailable)
	_, err = client.Get(t.Context(), 1, block.Hash)
	require.ErrorIs(t, err, ErrUnavailable)
}

func TestAReadIsNotRepeatedWhileNothingGetsThrough(t *testing.T) {
	client, stubs := startStubs(t, 3)
	connectAll(t, client)
	block := numbered(1, 10_000)
	reads := func() (total int64) {
		for _, s := range stubs {
			total += s.calls.Load()
		}
		return total
	}
	for _, s := range stubs {
		s.serves.Store(&block.Data)
		s.out.Lock()
	}
	got := make(chan error)
	go func() {
		_, err := client.Get(t.Context(), 1, block.Hash)
		got <- err
	}()
	eventually(t, func() bool { return reads() > 0 })
	time.Sleep(10 * firstSilence)
	assert.EqualValues(t, 1, reads())
	for _, s := range stubs {
		s.out.Unlock()
	}
	require.NoError(t, <-got)
}

func TestReadsAvoidAServerThatOwesOne(t *testing.T) {
	client, stubs := startStubs(t, 3)
	block := numbered(1, 10_000)
	for _, s := range stubs {
		s.serves.Store(&block.Data)
	}
	hung := stubs[client.Layout().Homes(placement.PartitionOf(block.Hash))[0].Name]
	hung.hangsAbove.Store(0)
	for range 5 {
		_, err := client.Get(t.Context(), 1, block.Hash)
		require.NoError(t, err)
	}
	require.LessOrEqual(t, hung.calls.Load(), int64(1))
}

func TestABlockThatIsArrivingIsNotSuspect(t *testing.T) {
	var w watch
	began := time.Now()
	w.restart(progress{}, began)
	for _, step := range []struct {
		at      time.Duration
		bytes   int64
		suspect bool
	}{
		{firstSilence, 0, true},
		{2 * firstSilence, 1, false},
		{longSilence, 1, false},
		{time.Minute, 2, false},
		{time.Minute + longSilence, 2, true},
	} {
		require.Equal(t, step.suspect, w.suspects(progress{bytes: step.bytes}, began.Add(step.at)), "%+v", step)
	}
}
