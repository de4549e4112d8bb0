package meta_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/identity"
	"vouch/internal/meta/control"
	"vouch/internal/meta/metaclient"
	"vouch/internal/rpc/rpctest"
	"vouch/internal/wire"
)

func TestASoleVoterChangesNothingUntilABlockServerHasVouchedForIt(t *testing.T) {
	rpctest.Simulate(t, testASoleVoter)
}

func testASoleVoter(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	c := &cluster{t: t, ctx: ctx, trust: rpctest.NewTrust(t), nodes: map[string]*node{}}
	founder := c.newNode("meta1")
	blockServer := func(name string) *wire.Server {
		return &wire.Server{Name: name, Role: "block", Address: rpctest.Listen(t).Addr().String()}
	}
	founding, err := control.Found([]*wire.Server{founder.Server, blockServer("block1")}, 1)
	require.NoError(t, err)
	c.seeds = []string{founder.Address}
	c.start(founder, founding)
	c.admin = c.client(identity.Admin, "root")
	_, err = c.admin.FetchMap(ctx)
	require.NoError(t, err)
	server, err := c.admin.Server("meta1")
	require.NoError(t, err)

	c.eventually(func() bool {
		_, err = wire.MetaChange.Do(ctx, server, &wire.Change{Id: []byte{1}, CreateFolders: []string{"art"}})
		return err == nil || strings.Contains(err.Error(), "until a block server confirms")
	}, "an answer")
	require.Error(t, err)
	c.change(&wire.Change{PutServers: []*wire.Server{blockServer("block2")}})

	_, err = c.client(identity.Block, "block3").Mark(ctx, wire.ControlGroup)
	require.NoError(t, err)
	c.newFolder("art")

	c.change(&wire.Change{PutServers: []*wire.Server{blockServer("block3")}})
	marked := c.client(identity.Block, "block2")
	_, err = marked.Mark(ctx, wire.ControlGroup)
	require.NoError(t, err)
	founder.stop()
	c.restart(founder)
	blank := c.client(identity.Block, "block1")
	for _, witness := range []*metaclient.Client{blank, blank, marked} {
		_, err = witness.Mark(ctx, wire.ControlGroup)
		require.NoError(t, err)
	}
	c.eventually(func() bool {
		server, err := c.admin.Server("meta1")
		require.NoError(t, err)
		_, err = wire.MetaChange.Do(ctx, server, &wire.Change{Id: make([]byte, wire.IDSize), RemoveServers: []string{"block3"}})
		require.Error(t, err, "as many are silent as vouch")
		return strings.Contains(err.Error(), "until a block server confirms")
	}, "a refusal")
	require.NoError(t, c.admin.Record(ctx, &wire.AuditNote{Action: "recover", GoingBack: true}))
	c.newFolder("film")
}
