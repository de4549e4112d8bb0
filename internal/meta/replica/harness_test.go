package replica_test

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"vouch/internal/identity"
	"vouch/internal/meta/kv"
	"vouch/internal/meta/replica"
	"vouch/internal/rpc"
	"vouch/internal/rpc/rpctest"
	"vouch/internal/wire"
)

// patience only ends a test that has hung.
const patience = 60 * time.Second

// ledger numbers distinct commands in the order applied. A command's key is its
// first 16 bytes, and a repeat gets the first answer.
type ledger struct{ count uint64 }

var countKey = []byte("count")

func openLedger(_ uint32, state kv.Reader) (replica.Machine, error) {
	count, err := readNumber(state, countKey)
	return &ledger{count}, err
}

func readNumber(state kv.Reader, key []byte) (uint64, error) {
	value, err := state.Get(key)
	if value == nil {
		return 0, err
	}
	return binary.BigEndian.Uint64(value), err
}

func (l *ledger) Apply(tx kv.Tx, _ uint64, command []byte) (any, error) {
	if number, err := readNumber(tx, command[:16]); number != 0 || err != nil {
		return number, err
	}
	l.count++
	number := binary.BigEndian.AppendUint64(nil, l.count)
	tx.Set(countKey, number)
	tx.Set(command[:16], append(number, command[16:]...))
	return l.count, nil
}

func (*ledger) Applied([]any) {}
func (*ledger) Leading(bool)  {}
func (*ledger) Close()        {}

type server struct {
	cfg  replica.Config
	host atomic.Pointer[replica.Host]
	stop func()
}

type cluster struct {
	t       testing.TB
	layout  *wire.ClusterMap
	servers []*server

	mu        sync.Mutex
	addresses map[string]string // From the name, which is what the map holds.
	acked     map[string]receipt
	serial    atomic.Uint64
}

type receipt struct {
	group  uint32
	number uint64
}

// newCluster founds groups on the first three of its servers, and starts none.
func newCluster(t testing.TB, servers, groups int) *cluster {
	c := &cluster{t: t, layout: &wire.ClusterMap{Version: 1}, addresses: map[string]string{}, acked: map[string]receipt{}}
	trust := rpctest.NewTrust(t)
	var names []string
	for i := range servers {
		name := fmt.Sprint("m", i)
		names = append(names, name)
		c.layout.Servers = append(c.layout.Servers, &wire.Server{Name: name, Role: "meta", Address: name})
		dir := t.TempDir()
		s := &server{stop: func() {}, cfg: replica.Config{
			Name: name, Dir: filepath.Join(dir, "data"), SettingsDir: dir, FS: vfs.Default, OpenMachine: openLedger,
			Dialer: trust.Dialer(identity.Meta, name), Logger: slog.New(slog.NewTextHandler(t.Output(), nil)).With("server", name),
		}}
		s.cfg.Dialer.Network = c.dial
		if i < 3 {
			s.cfg.Founding = c.layout
		}
		c.servers = append(c.servers, s)
	}
	for id := range uint32(groups) {
		c.layout.Groups = append(c.layout.Groups, &wire.Group{Id: id, Servers: names[:min(3, servers)]})
	}
	t.Cleanup(c.stopAll)
	return c
}

func (c *cluster) dial(ctx context.Context, name string) (net.Conn, error) {
	c.mu.Lock()
	address := c.addresses[name]
	c.mu.Unlock()
	if address == "" {
		return nil, errors.New("down")
	}
	return rpc.DialTCP(ctx, address)
}

func (c *cluster) setAddress(name, address string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.addresses[name] = address
}

func (c *cluster) start(indexes ...int) {
	for _, i := range indexes {
		s := c.servers[i]
		host, err := replica.Open(s.cfg)
		require.NoError(c.t, err)
		var mux rpc.Mux
		host.Register(&mux)
		listener := rpctest.Listen(c.t)
		hangUp := rpctest.Serve(c.t, listener, s.cfg.Dialer.Credentials, &mux)
		c.setAddress(s.cfg.Name, listener.Addr().String())
		ctx, cancel := context.WithCancel(context.Background())
		done := make(chan error)
		go func() { done <- host.Run(ctx) }()
		s.host.Store(host)
		s.stop = sync.OnceFunc(func() {
			s.host.Store(nil)
			c.setAddress(s.cfg.Name, "")
			hangUp()
			cancel()
			require.NoError(c.t, <-done)
		})
	}
}

func (c *cluster) stopAll() {
	for _, s := range c.servers {
		s.stop()
	}
}

func (c *cluster) host(i int) *replica.Host { return c.servers[i].host.Load() }

func (c *cluster) eventually(check func() error) {
	c.t.Helper()
	for deadline := time.Now().Add(patience); ; time.Sleep(10 * time.Millisecond) {
		if err := check(); err == nil || time.Now().After(deadline) {
			require.NoError(c.t, err)
			return
		}
	}
}

func (c *cluster) awaitReady(indexes ...int) {
	c.t.Helper()
	for _, i := range indexes {
		c.eventually(c.host(i).Ready)
	}
}

// onLeader tries each server in turn until one leads the group.
func (c *cluster) onLeader(ctx context.Context, group uint32, do func(*replica.Host) error) error {
	for {
		err := errors.New("no server is up")
		for i := range c.servers {
			if host := c.host((i + int(group)) % len(c.servers)); host != nil {
				if err = do(host); err == nil {
					return nil
				}
			}
		}
		select {
		case <-ctx.Done():
			return err
		case <-time.After(5 * time.Millisecond):
		}
	}
}

func (c *cluster) newCommand(size int) (group uint32, command []byte) {
	serial := c.serial.Add(1)
	command = make([]byte, size)
	for i, x := 0, serial; i+8 <= size; i += 8 {
		x = (x ^ x>>29) * 0x9e3779b97f4a7c15
		binary.BigEndian.PutUint64(command[i:], x)
	}
	return uint32(serial % uint64(len(c.layout.Groups))), command
}

func (c *cluster) commit(ctx context.Context, size int) error {
	group, command := c.newCommand(size)
	return c.onLeader(ctx, group, func(host *replica.Host) error {
		number, err := host.Propose(ctx, group, command)
		if err == nil {
			c.mu.Lock()
			defer c.mu.Unlock()
			c.acked[string(command[:16])] = receipt{group, number.(uint64)}
		}
		return err
	})
}

func (c *cluster) commitMany(count, size int) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	errs := make([]error, 32)
	var writers sync.WaitGroup
	for w := range errs {
		writers.Go(func() {
			for i := w; i < count && errs[w] == nil; i += len(errs) {
				errs[w] = c.commit(ctx, size)
			}
		})
	}
	writers.Wait()
	require.NoError(c.t, errors.Join(errs...))
}

// load commits steadily until the returned function is called.
func (c *cluster) load() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var writers sync.WaitGroup
	for range 4 {
		writers.Go(func() {
			for c.commit(ctx, 64) == nil && ctx.Err() == nil {
				time.Sleep(time.Millisecond)
			}
		})
	}
	stop = func() { cancel(); writers.Wait() }
	c.t.Cleanup(stop)
	return stop
}

// verify checks that each of the servers comes to hold every acknowledged answer.
func (c *cluster) verify(indexes ...int) {
	c.t.Helper()
	require.NotEmpty(c.t, c.acked)
	for _, i := range indexes {
		c.eventually(func() error {
			for key, want := range c.acked {
				err := c.host(i).View(want.group, func(state kv.Reader) error {
					got, err := readNumber(state, []byte(key))
					if err == nil && got != want.number {
						require.Zero(c.t, got, "server %d holds a different answer", i)
						return fmt.Errorf("server %d lacks command %d of group %d", i, want.number, want.group)
					}
					return err
				})
				if err != nil {
					return err
				}
			}
			return nil
		})
	}
}

// move publishes a map that puts every group on the given servers.
func (c *cluster) move(via int, names ...string) {
	next := c.layout.CloneVT()
	next.Version = 1 + c.serial.Add(1)
	for _, group := range next.Groups {
		group.Servers = names
	}
	c.host(via).SetMap(next)
}

func (c *cluster) awaitVoters(via int, names ...string) {
	c.t.Helper()
	c.eventually(func() error {
		statuses := c.host(via).Status()
		for _, status := range statuses {
			if !slices.Equal(slices.Sorted(slices.Values(status.Voters)), names) || len(status.Learners) > 0 {
				return fmt.Errorf("still %+v", status)
			}
		}
		if len(statuses) != len(c.layout.Groups) {
			return fmt.Errorf("only %d groups", len(statuses))
		}
		return nil
	})
}

func (c *cluster) awaitProblem(i int, text string) {
	c.t.Helper()
	c.eventually(func() error {
		if err := c.host(i).Ready(); err == nil || !strings.Contains(err.Error(), text) {
			return fmt.Errorf("server %d says %q", i, fmt.Sprint(err))
		}
		return nil
	})
}
