//go:build linux

package specimens

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/blocks/blockclient"
	"vouch/internal/cluster"
	"vouch/internal/collect"
	"vouch/internal/config"
	"vouch/internal/identity"
	"vouch/internal/meta/metaclient"
	"vouch/internal/node"
	"vouch/internal/rpc"
)

// specimen is an unpacked cluster and device, run inside the test.
type specimen struct {
	t     *testing.T
	dir   string
	from  string // Its archive.
	boot  uint64 // As in device.Config.
	admin *cluster.Admin
	moved sync.Map // From the addresses that it remembers to where its servers listen now.
}

func eachSpecimen(t *testing.T, kind string, test func(*testing.T, *specimen)) {
	archives, err := filepath.Glob(filepath.Join("testdata", kind, "*.tar.gz"))
	require.NoError(t, err)
	require.NotEmpty(t, archives)
	for _, archive := range archives {
		t.Run(filepath.Base(archive), func(t *testing.T) { test(t, unpack(t, archive)) })
	}
}

func unpack(t *testing.T, archive string) *specimen {
	s := &specimen{t: t, dir: t.TempDir(), from: archive}
	tar(t, "--extract", "--no-same-owner", "--file", archive, "--directory", s.dir)
	s.renew(filepath.Join(s.dir, cluster.AdminName))
	var err error
	s.admin, err = cluster.OpenAdmin(filepath.Join(s.dir, cluster.AdminName))
	require.NoError(t, err)
	t.Cleanup(s.admin.Close)
	return s
}

// renew signs a stored key again, since its certificate may have expired.
func (s *specimen) renew(dir string) {
	credentials, err := identity.LoadCredentials(dir)
	require.NoError(s.t, err)
	authority, err := identity.LoadAuthority(filepath.Join(s.dir, "meta1"))
	require.NoError(s.t, err)
	certificate, err := authority.Sign(credentials.Peer(), time.Now())
	require.NoError(s.t, err)
	require.NoError(s.t, credentials.Renew(certificate))
	require.NoError(s.t, credentials.Save(dir))
}

func (s *specimen) dial(ctx context.Context, address string) (net.Conn, error) {
	now, listening := s.moved.Load(address)
	if !listening {
		return nil, fmt.Errorf("%s has not started", address)
	}
	return new(net.Dialer).DialContext(ctx, "tcp", now.(string))
}

// startServers runs them on the day that the specimen was written, so that no revision has expired.
func (s *specimen) startServers() collect.Collector {
	t := s.t
	paths, err := filepath.Glob(filepath.Join(s.dir, "*", node.SettingsFile))
	require.NoError(t, err)
	written, err := os.Stat(paths[0])
	require.NoError(t, err)
	age := time.Since(written.ModTime()) - time.Hour

	var servers sync.WaitGroup
	t.Cleanup(servers.Wait)
	var seeds []string
	for _, path := range paths {
		s.renew(filepath.Dir(path))
		settings, err := node.LoadSettings(path)
		require.NoError(t, err)
		remembered := settings.Listen
		seeds, settings.Listen, settings.HTTP, settings.LogLevel = settings.Meta, "127.0.0.1:0", "127.0.0.1:0", "error"
		require.NoError(t, config.Save(path, settings))
		seams := node.Seams{
			Dial:   s.dial,
			Listen: func(l net.Listener) net.Listener { s.moved.Store(remembered, l.Addr().String()); return l },
			Clock:  func() time.Time { return time.Now().Add(-age) },
		}
		servers.Go(func() {
			if err := node.Run(t.Context(), path, seams); err != nil {
				t.Errorf("%s: %v", path, err)
			}
		})
	}

	dialer := rpc.Dialer{Credentials: s.admin.Dialer.Credentials, Network: s.dial}
	meta := metaclient.New(metaclient.Config{Seeds: seeds, Dialer: dialer})
	t.Cleanup(meta.Close)
	blocks := blockclient.New(blockclient.Config{Dialer: dialer, Map: meta.Map})
	t.Cleanup(blocks.Close)
	return collect.Collector{Meta: meta, Blocks: blocks}
}
