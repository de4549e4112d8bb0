package rpc_test

import (
	"context"
	"fmt"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/identity"
	"vouch/internal/rpc"
	"vouch/internal/rpc/rpctest"
	"vouch/internal/wire"
)

// BenchmarkTransfer moves blocks one at a time in each direction.
func BenchmarkTransfer(b *testing.B) {
	get := rpc.NewCall[wire.Range, wire.Block](1, "get", identity.Device).Bulk()
	put := rpc.NewCall[wire.Block, wire.Empty](2, "put", identity.Device).Bulk()
	data := make([]byte, wire.BlockSize)
	var mux rpc.Mux
	get.Handle(&mux, func(_ context.Context, _ *rpc.Conn, r *wire.Range) (*wire.Block, error) {
		return &wire.Block{Data: data[:r.Length]}, nil
	})
	put.Handle(&mux, func(context.Context, *rpc.Conn, *wire.Block) (*wire.Empty, error) { return nil, nil })
	trust, listener := rpctest.NewTrust(b), rpctest.Listen(b)
	rpctest.Serve(b, listener, trust.Dialer(identity.Gateway, "g").Credentials, &mux)
	conn, err := trust.Dialer(identity.Device, "d").Dial(b.Context(), listener.Addr().String(), identity.Gateway, nil)
	require.NoError(b, err)
	defer conn.Close()
	for _, size := range []int{300, 16 << 10, 200 << 10, wire.BlockSize} {
		run := func(name string, call func() error) {
			b.Run(fmt.Sprintf("%s/%d", name, size), func(b *testing.B) {
				b.SetBytes(int64(size))
				b.ReportAllocs()
				for b.Loop() {
					if err := call(); err != nil {
						b.Fatal(err)
					}
				}
			})
		}
		run("get", func() error { _, err := get.Do(b.Context(), conn, &wire.Range{Length: uint32(size)}); return err })
		run("put", func() error { _, err := put.Do(b.Context(), conn, &wire.Block{Data: data[:size]}); return err })
	}
}

// BenchmarkIdleMemory gives the heap and stacks of a connection's two ends, once a device has sent so much.
func BenchmarkIdleMemory(b *testing.B) {
	const connections = 500
	put := rpc.NewCall[wire.Block, wire.Empty](2, "put", identity.Device).Bulk()
	var mux rpc.Mux
	put.Handle(&mux, func(context.Context, *rpc.Conn, *wire.Block) (*wire.Empty, error) { return nil, nil })
	trust, listener := rpctest.NewTrust(b), rpctest.Listen(b)
	rpctest.Serve(b, listener, trust.Dialer(identity.Gateway, "g").Credentials, &mux)
	dialer := trust.Dialer(identity.Device, "d")
	inUse := func() float64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC() // The second empties the pools.
		runtime.ReadMemStats(&stats)
		return float64(stats.HeapAlloc + stats.StackInuse)
	}
	for _, size := range []int{100, 8 << 10, 300 << 10} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			before := inUse()
			for range connections {
				conn, err := dialer.Dial(b.Context(), listener.Addr().String(), identity.Gateway, nil)
				require.NoError(b, err)
				for part := range 4 {
					_, err = put.Do(b.Context(), conn, &wire.Block{Data: make([]byte, size/(4-part))})
					require.NoError(b, err)
				}
			}
			b.ReportMetric((inUse()-before)/connections/1024, "KiB/connection")
		})
	}
}
