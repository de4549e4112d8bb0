package syncer

import (
	"context"
	"log/slog"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/identity"
	"vouch/internal/link"
	"vouch/internal/rpc"
	"vouch/internal/rpc/rpctest"
	"vouch/internal/wire"
)

// refusedWith returns a Sender whose gateway refuses every commit.
func refusedWith(t *testing.T, code rpc.Code) *Sender {
	mux := &rpc.Mux{}
	wire.GatewayHello.Handle(mux, func(_ context.Context, conn *rpc.Conn, _ *wire.HelloRequest) (*wire.Empty, error) {
		return &wire.Empty{}, wire.DeviceWelcome.Send(conn, &wire.Welcome{})
	})
	wire.GatewayCommit.Handle(mux, func(context.Context, *rpc.Conn, *wire.CommitRequest) (*wire.CommitReply, error) {
		return nil, rpc.Errorf(code, "refused")
	})
	trust, listener := rpctest.NewTrust(t), rpctest.Listen(t)
	rpctest.Serve(t, listener, trust.Dialer(identity.Gateway, "g").Credentials, mux)
	log := slog.New(slog.DiscardHandler)
	client := link.New(link.Config{Gateways: []string{listener.Addr().String()}, Dialer: trust.Dialer(identity.Device, "d"), Logger: log})
	var running sync.WaitGroup
	running.Go(func() { client.Run(t.Context()) })
	t.Cleanup(running.Wait)
	return NewSender(client, log)
}

func TestBadInlineBlocksAreUploadedInstead(t *testing.T) {
	whole, patched, base := wire.Sum([]byte("whole")), wire.Sum([]byte("patched")), wire.Sum([]byte("base"))
	inline := &wire.CommitRequest{Folder: 1, Ops: []*wire.Op{{}}, Blocks: []*wire.Block{
		{Hash: whole[:], Data: []byte("whole")},
		{Hash: patched[:], Data: []byte("p"), Patch: &wire.Patch{Base: base[:]}},
	}}
	s := refusedWith(t, rpc.Corrupt)
	reply, err := s.commit(t.Context(), inline)
	require.NoError(t, err)
	require.Empty(t, reply.Outcomes)
	require.Equal(t, []wire.Hash{whole, patched}, wire.SplitHashes(reply.Missing))

	_, err = s.commit(t.Context(), &wire.CommitRequest{Folder: 1, Ops: inline.Ops})
	require.Equal(t, rpc.Corrupt, rpc.CodeOf(err), "with nothing to upload, an empty reply would be sent again without a pause")
	_, err = refusedWith(t, rpc.Invalid).commit(t.Context(), inline)
	require.Equal(t, rpc.Invalid, rpc.CodeOf(err))
}
