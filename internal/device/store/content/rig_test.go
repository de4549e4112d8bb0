package content

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/store/quarantine"
	"vouch/internal/disk"
	"vouch/internal/sim/faultdisk"
	"vouch/internal/sim/faultmemory"
	"vouch/internal/wire"
)

var (
	errOffline = errors.New("offline")
	someName   = Name{Folder: 1, File: 2, Path: "shared/a.bin"}
)

// rig is a store on a faulty disk, with servers that are a map.
type rig struct {
	*Store
	t         testing.TB
	ctx       context.Context
	medium    *faultdisk.Disk
	fs        disk.FS
	memory    Memory
	ram       *faultmemory.Memory
	bytes     *rand.ChaCha8
	random    *rand.Rand
	recovered []Recovered

	mu      sync.Mutex
	servers map[wire.Hash][]byte
	offline bool
	fetched int
	damage  []Damage
}

func newRig(t testing.TB, seed uint64) *rig {
	r := &rig{
		t: t, ctx: t.Context(), medium: faultdisk.New(faultdisk.Memory(), seed), ram: faultmemory.New(Pooled, seed), servers: map[wire.Hash][]byte{},
		bytes: rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8)}), random: rand.New(rand.NewPCG(seed, 0)),
	}
	r.boot()
	t.Cleanup(func() { _ = r.Close() })
	return r
}

func (r *rig) boot() {
	if r.Store != nil {
		_ = r.Close()
	}
	var seed [32]byte
	_, _ = r.bytes.Read(seed[:])
	r.fs = r.medium.Boot()
	var err error
	r.Store, r.recovered, err = Open(Config{
		Disk: r.ram.Around(r.fs), Buffers: r.ram.Borrow, Memory: r.memory, Random: rand.NewChaCha8(seed), Fetch: r.fetch,
		Quarantine: quarantine.New(r.fs, time.Now, rand.NewChaCha8(seed)),
		Damaged: func(damage Damage) {
			r.mu.Lock()
			defer r.mu.Unlock()
			r.damage = append(r.damage, damage)
		},
	})
	require.NoError(r.t, err)
}

func (r *rig) cutPower() {
	require.NoError(r.t, r.medium.CutPower())
	r.boot()
}

func (r *rig) fetch(_ context.Context, _ Name, hash wire.Hash, _ int) ([]byte, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.offline || r.servers[hash] == nil {
		return nil, errOffline
	}
	r.fetched++
	return r.servers[hash], nil
}

func (r *rig) fetches() int {
	r.background.Wait()
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.fetched
}

func (r *rig) data(size int) []byte {
	data := make([]byte, size)
	_, _ = r.bytes.Read(data)
	return data
}

func contentOf(data []byte) *wire.Content {
	content := &wire.Content{Size: uint64(len(data))}
	for block := range blockCount(content) {
		hash := wire.Sum(data[blockStart(block):][:content.BlockLength(block)])
		content.Hashes = append(content.Hashes, hash[:]...)
	}
	return content
}

func (r *rig) publish(data []byte) *wire.Content {
	r.mu.Lock()
	defer r.mu.Unlock()
	content := contentOf(data)
	for block := range blockCount(content) {
		r.servers[content.BlockHash(block)] = append([]byte{}, data[blockStart(block):][:content.BlockLength(block)]...)
	}
	return content
}

func (r *rig) create(data []byte) *Draft {
	d, err := r.Create(someName)
	require.NoError(r.t, err)
	require.NoError(r.t, d.WriteAt(r.ctx, data, 0))
	return d
}

func (r *rig) edit(base *Version, data []byte, offset int64) *Draft {
	d, err := r.Edit(someName, base)
	require.NoError(r.t, err)
	require.NoError(r.t, d.WriteAt(r.ctx, data, offset))
	return d
}

func (r *rig) seal(d *Draft) *Version {
	v, err := d.Seal()
	require.NoError(r.t, err)
	return v
}

func (r *rig) apply(v *Version) Manifest {
	manifest, err := v.Apply()
	require.NoError(r.t, err)
	return manifest
}

// stored returns a file that was saved, uploaded and left alone until after a restart.
func (r *rig) stored(data []byte) *Version {
	v := r.seal(r.create(data))
	r.publish(data)
	manifest := r.apply(v)
	v.Retire()
	v.Close()
	require.NoError(r.t, r.Tidy())
	r.cutPower()
	require.Empty(r.t, r.recovered)
	v, err := r.Open(someName, manifest)
	require.NoError(r.t, err)
	return v
}

type reader interface {
	ReadAt(ctx context.Context, p []byte, offset int64) (int, error)
}

func (r *rig) requireReads(want []byte, from reader) {
	r.t.Helper()
	got := make([]byte, len(want)+1)
	n, err := from.ReadAt(r.ctx, got, 0)
	require.NoError(r.t, err)
	requireSame(r.t, want, got[:n])
}

func requireSame(t testing.TB, want, got []byte) {
	t.Helper()
	require.Equal(t, len(want), len(got))
	if string(want) == string(got) {
		return
	}
	for i := range want {
		if want[i] != got[i] {
			t.Fatalf("byte %d of %d differs", i, len(want))
		}
	}
}

func (r *rig) file(name string) []byte {
	file, err := r.fs.OpenFile(name, os.O_RDONLY, 0)
	require.NoError(r.t, err)
	defer file.Close()
	info, err := file.Stat()
	require.NoError(r.t, err)
	data := make([]byte, info.Size())
	_, _ = file.ReadAt(data, 0)
	return data
}

func (r *rig) flip(name string, offset int64) {
	_, err := r.medium.Damage(faultdisk.Damage{Rot: faultdisk.FlipByte, Name: name, Offset: offset})
	require.NoError(r.t, err)
}

func (r *rig) quarantined() (kept [][]byte) {
	items, err := r.cfg.Quarantine.List()
	require.NoError(r.t, err)
	for _, item := range items {
		file, err := r.cfg.Quarantine.Open(item.ID)
		require.NoError(r.t, err)
		data := make([]byte, item.Size)
		_, _ = file.ReadAt(data, 0)
		kept = append(kept, data)
	}
	return kept
}

func overwritten(old, data []byte, offset int) []byte {
	changed := resized(old, max(len(old), offset+len(data)))
	copy(changed[offset:], data)
	return changed
}

func resized(old []byte, size int) []byte {
	changed := make([]byte, size)
	copy(changed, old)
	return changed
}
