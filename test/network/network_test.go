// Package network tests and times the servers and the protocol client alone,
// with devices that have no mount and no disk.
package network

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	mathrand "math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"vouch/internal/cluster"
	"vouch/internal/device/sync/syncer"
	"vouch/internal/identity"
	"vouch/internal/link"
	"vouch/internal/rpc"
	"vouch/internal/testbed"
	"vouch/internal/wire"
)

func TestMain(m *testing.M) { testbed.Main(m) }

type bed struct {
	*testbed.Bed
	b     *testing.B
	admin *cluster.Admin
}

func start(b *testing.B) bed {
	demo := testbed.Start(b, 0).WithoutVault()
	admin, err := cluster.OpenAdmin(demo.Admin)
	require.NoError(b, err)
	b.Cleanup(admin.Close)
	return bed{demo, b, admin}
}

// folders makes count folders, and writers that are each a member of perDevice of them.
func (d bed) folders(count, devices, perDevice int) (ids []uint64, dialers []rpc.Dialer) {
	authority, err := identity.LoadAuthority(filepath.Join(d.Dir, "meta1"))
	require.NoError(d.b, err)
	change := &wire.Change{}
	for i := range count {
		change.CreateFolders = append(change.CreateFolders, fmt.Sprint("f", i))
	}
	for i := range devices {
		name := fmt.Sprint("d", i)
		credentials, err := authority.Issue(identity.Device, name, time.Now())
		require.NoError(d.b, err)
		dialers = append(dialers, rpc.Dialer{Credentials: credentials})
		change.AddDevices = append(change.AddDevices, &wire.Device{Name: name, PublicKey: credentials.Peer().Key})
		for j := range perDevice {
			change.Memberships = append(change.Memberships, &wire.Membership{Folder: fmt.Sprint("f", (i+j)%count), Device: name, Permission: wire.Permission_WRITE})
		}
	}
	reply, err := d.admin.Meta.Change(d.b.Context(), change)
	require.NoError(d.b, err)
	for _, folder := range reply.Folders {
		ids = append(ids, folder.Id)
	}
	return ids, dialers
}

// connect returns a device that has subscribed to its folders.
func (d bed) connect(gateway string, cfg link.Config) (client *link.Client) {
	var once sync.Once
	welcomed := make(chan struct{})
	cfg.Gateways, cfg.Logger = []string{d.Server(gateway).Address}, slog.New(slog.DiscardHandler)
	cfg.OnWelcome = func(welcome *wire.Welcome) {
		once.Do(func() {
			for _, grant := range welcome.Grants {
				client.Subscribe(grant.Folder.Id, nil)
			}
			close(welcomed)
		})
	}
	client = link.New(cfg)
	go client.Run(d.b.Context())
	<-welcomed
	return client
}

func stat(b *testing.B, pid int) procfs.ProcStat {
	process, err := procfs.NewProc(pid)
	require.NoError(b, err)
	stat, err := process.Stat()
	require.NoError(b, err)
	return stat
}

// reportCPU adds what each role has used since the call, for each iteration.
func (d bed) reportCPU() (report func()) {
	used := func() map[string]float64 {
		seconds := map[string]float64{}
		for _, server := range d.Servers {
			seconds[server.Role] += stat(d.b, server.PID).CPUTime()
		}
		return seconds
	}
	before := used()
	return func() {
		for role, seconds := range used() {
			d.b.ReportMetric((seconds-before[role])*1000/float64(d.b.N), role+"-cpu-ms/op")
		}
	}
}

func create(size int, hashes ...wire.Hash) []*wire.Op {
	file := mathrand.Uint64() | 2
	return []*wire.Op{{
		Id: []byte(rand.Text()[:wire.IDSize]), File: file, Place: &wire.Place{Directory: wire.RootDirectory, Name: fmt.Append(nil, file)},
		Content: &wire.Content{Size: uint64(size), Hashes: wire.JoinHashes(hashes)},
	}}
}

// BenchmarkSave times one save at a time, until a device on the other gateway holds it.
func BenchmarkSave(b *testing.B) {
	for _, size := range []int{16 << 10, 1 << 20} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			d, ctx := start(b), b.Context()
			folders, dialers := d.folders(1, 2, 1)
			updates := make(chan *wire.Update, 1)
			writer := d.connect("gateway1", link.Config{Dialer: dialers[0]})
			reader := d.connect("gateway2", link.Config{Dialer: dialers[1], OnUpdate: func(u *wire.Update) { updates <- u.CloneVT() }})
			defer d.reportCPU()()
			var times []time.Duration
			for data := make([]byte, size); b.Loop(); {
				time.Sleep(5 * time.Millisecond) // Every process goes back to sleep, as between real saves.
				rand.Read(data)
				began, hash := time.Now(), wire.Sum(data)
				var commit errgroup.Group
				commit.Go(func() error {
					_, err := syncer.Commit(ctx, writer, syncer.Batch{Folder: folders[0], Ops: create(size, hash), Read: func(wire.Hash) ([]byte, error) { return data, nil }})
					return err
				})
				got, err := receive(ctx, reader, <-updates, hash, size)
				times = append(times, time.Since(began))
				require.NoError(b, err)
				require.NoError(b, commit.Wait())
				require.True(b, bytes.Equal(data, got))
			}
			slices.Sort(times)
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(times[len(times)/2].Seconds()*1000, "p50-ms")
			b.ReportMetric(times[len(times)*99/100].Seconds()*1000, "p99-ms")
		})
	}
}

// BenchmarkLargeFile times 1 GiB, with the receiver fetching each block as it hears of it.
func BenchmarkLargeFile(b *testing.B) {
	const blocks, parallel = 256, 8
	d, ctx := start(b), b.Context()
	folders, dialers := d.folders(1, 2, 1)
	incoming, updates := make(chan *wire.Incoming, blocks), make(chan *wire.Update, 1)
	writer := d.connect("gateway1", link.Config{Dialer: dialers[0]})
	reader := d.connect("gateway2", link.Config{
		Dialer: dialers[1], OnIncoming: func(i *wire.Incoming) { incoming <- i }, OnUpdate: func(u *wire.Update) { updates <- u.CloneVT() },
	})
	pool := make([]byte, 2*wire.BlockSize) // Each block is a different window on it.
	b.SetBytes(blocks * wire.BlockSize)
	defer d.reportCPU()()
	for b.Loop() {
		rand.Read(pool)
		hashes := make([]wire.Hash, blocks)
		var fetches errgroup.Group
		fetches.Go(func() error {
			return inParallel(ctx, blocks, parallel, func(int) error {
				_, err := reader.Fetch(ctx, folders[0], wire.Hash((<-incoming).Hash), wire.BlockSize)
				return err
			})
		})
		require.NoError(b, inParallel(ctx, blocks, parallel, func(i int) error {
			data := pool[i*64:][:wire.BlockSize]
			hashes[i] = wire.Sum(data)
			block := &wire.Block{Hash: hashes[i][:], Data: data}
			return writer.Put(ctx, &wire.PutBlockRequest{Folder: folders[0], Blocks: []*wire.Block{block}, Upload: 1, Index: uint32(i)})
		}))
		_, err := syncer.Commit(ctx, writer, syncer.Batch{Folder: folders[0], Ops: create(blocks*wire.BlockSize, hashes...), Retained: true})
		require.NoError(b, err)
		require.NoError(b, fetches.Wait())
		require.Equal(b, wire.JoinHashes(hashes), (<-updates).Revisions[0].Content.Hashes)
	}
}

func inParallel(ctx context.Context, count, limit int, do func(int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(limit)
	for i := 0; i < count && ctx.Err() == nil; i++ {
		group.Go(func() error { return do(i) })
	}
	return group.Wait()
}

// BenchmarkIdleDevices reports what one gateway spends on devices that follow
// three folders each and do nothing. Run it with -benchtime 1x.
func BenchmarkIdleDevices(b *testing.B) {
	const devices, settle = 10_000, 10 * time.Second
	d := start(b)
	_, dialers := d.folders(devices/5, devices, 3)
	gateway := d.Server("gateway1").PID
	empty := stat(b, gateway)
	require.NoError(b, inParallel(b.Context(), devices, 64, func(i int) error {
		d.connect("gateway1", link.Config{Dialer: dialers[i]})
		return nil
	}))
	connected := stat(b, gateway)
	time.Sleep(settle)
	settled := stat(b, gateway)
	for b.Loop() {
		time.Sleep(settle)
	}
	idle := stat(b, gateway)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric((connected.CPUTime()-empty.CPUTime())*1e6/devices, "connect-µs/device")
	b.ReportMetric(float64(connected.ResidentMemory()-empty.ResidentMemory())/1024/devices, "fresh-KiB/device")
	b.ReportMetric(float64(idle.ResidentMemory()-empty.ResidentMemory())/1024/devices, "idle-KiB/device")
	b.ReportMetric((idle.CPUTime()-settled.CPUTime())*1e6/b.Elapsed().Seconds()/devices, "idle-µs/s/device")
}
