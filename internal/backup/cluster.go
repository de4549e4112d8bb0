package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"vouch/internal/blocks/blockclient"
	"vouch/internal/clock"
	"vouch/internal/identity"
	"vouch/internal/meta/metaclient"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// Cluster is an administrator's way to the servers.
type Cluster struct {
	Dialer rpc.Dialer
	Meta   *metaclient.Client
	Blocks Blocks
}

// Blocks is the part of blockclient.Client that backup and restore use.
type Blocks interface {
	Get(ctx context.Context, folder uint64, hash wire.Hash) ([]byte, error)
	Put(ctx context.Context, folder, epoch uint64, blocks ...blockclient.Block) error
	Confirm(ctx context.Context, folder, epoch uint64, hashes []wire.Hash) (missing []wire.Hash, err error)
}

const (
	// patience outlasts a failover or a restart. After it a run ends, and the next goes on from what is stored.
	patience   = 30 * time.Second
	retryPause = 100 * time.Millisecond
)

// permanent is a failure on this side, which asking again does not cure.
type permanent struct{ error }

func (p permanent) Unwrap() error { return p.error }

func mayPass(err error) bool {
	_, is := errors.AsType[permanent](err)
	return !is && rpc.Retryable(err)
}

// persist repeats try for as long as it fails in a way that may pass, and patience lasts.
func persist(ctx context.Context, try func() error) error {
	err := try()
	for since := time.Now(); mayPass(err) && time.Since(since) < patience && clock.Sleep(ctx, retryPause); {
		err = try()
	}
	return err
}

// ask is persist for a call that retries by itself.
func ask[Reply any](ctx context.Context, call func(context.Context) (Reply, error)) (Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return call(ctx)
}

// callBack makes a call on a connection of its own, during which the server calls mux.
func callBack[Request, Reply any](ctx context.Context, c Cluster, m *wire.ClusterMap, server string, mux *rpc.Mux, call rpc.Call[Request, Reply], request *Request) (*Reply, error) {
	at := slices.IndexFunc(m.Servers, func(s *wire.Server) bool { return s.Name == server })
	if at < 0 {
		return nil, errors.New("the cluster map has no server named " + server)
	}
	conn, err := ask(ctx, func(ctx context.Context) (*rpc.Conn, error) {
		return c.Dialer.To(server).Dial(ctx, m.Servers[at].Address, identity.Meta, mux)
	})
	if err != nil {
		return nil, fmt.Errorf("%s: %w", server, err)
	}
	defer conn.Close()
	reply, err := call.Do(ctx, conn, request)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", server, err)
	}
	return reply, nil
}
