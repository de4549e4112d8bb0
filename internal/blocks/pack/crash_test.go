package pack

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"vouch/internal/sim/faultdisk"
	"vouch/internal/wire"
)

var crashSeeds = flag.Uint64("seeds", 12, "how many seeds the crash test tries")

// promises is what a store has acknowledged, and not been told to delete.
type promises map[wire.BlockKey]Block

func (p promises) sorted() []Block {
	return slices.SortedFunc(maps.Values(p), func(a, b Block) int { return slices.Compare(a.Key.Hash[:], b.Key.Hash[:]) })
}

// act does one random thing, which may fail.
func (r *rig) act(p promises, epoch uint64) {
	var known Block
	if blocks := p.sorted(); len(blocks) > 0 {
		known = blocks[r.random.IntN(len(blocks))]
	}
	switch n := r.random.IntN(20); {
	case n < 9 || known.Data == nil:
		blocks := []Block{r.block(1+r.random.IntN(6000), epoch), r.block(20, epoch)}
		if n == 1 {
			blocks[1] = r.text(5000, epoch)
		}
		if n == 0 && r.random.IntN(4) == 0 {
			blocks[0] = r.block(wire.MaxSmallBytes+1, epoch)
		}
		if _, err := r.Put(blocks); err == nil {
			p[blocks[0].Key], p[blocks[1].Key] = blocks[0], blocks[1]
		}
	case n < 13:
		states, err := r.Probe([]wire.BlockKey{known.Key}, []uint64{epoch}, wire.ProbeRequest_INDEX)
		if known.Stamp = epoch; err == nil && states[0] == good {
			p[known.Key] = known
		}
	case n < 17:
		delete(p, known.Key)
		r.delete(known, epoch+1, 0)
	case n < 19:
		_, _, _ = r.Reclaim(r.t.Context(), 0.1, r.LastPack())
	default:
		require.NoError(r.t, r.Flush(r.t.Context()))
	}
}

// Each life ends in a power cut at a random disk call, some after failing
// writes or fsyncs, or after a kill that left unsynced bytes readable.
func TestPowerLossKeepsEveryPromise(t *testing.T) {
	for seed := range *crashSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r, p := newRig(t, seed), promises{}
			for epoch := uint64(1); epoch < 16; epoch++ {
				if r.random.IntN(2) == 0 {
					r.disk.Fail(faultdisk.Failure{
						Calls: []faultdisk.Call{faultdisk.Syncs, faultdisk.Writes, faultdisk.Changes}[r.random.IntN(3)],
						Err:   []syscall.Errno{syscall.EIO, syscall.ENOSPC}[r.random.IntN(2)],
						Skip:  r.random.IntN(10), Count: 1 + r.random.IntN(3),
					})
				}
				r.disk.CutPowerAfter(1 + r.random.IntN(50))
				for n := 0; n < 20 && r.disk.Running(); n++ {
					r.act(p, epoch)
				}
				r.disk.CutPowerAfter(0)
				r.disk.Heal()
				if r.random.IntN(3) == 0 {
					r.crash(func() error { return nil })
					r.adopt(p)
				}
				r.crash(r.disk.CutPower)
				if epoch%2 == 0 {
					require.NoError(t, r.RenewFilter(t.Context()))
				}
				r.requireHeld(p.sorted()...)
				r.requireBooksBalance()
			}
			r.rebuild()
			r.requireHeld(p.sorted()...)
			r.requireBooksBalance()
		})
	}
}

// adopt counts whatever the index calls good as promised, as a presence check does.
func (r *rig) adopt(p promises) {
	keys, err := r.List(wire.BlockKey{}, 1<<20)
	require.NoError(r.t, err)
	for _, key := range keys {
		if found := r.look(Block{Key: key}); found.State == good {
			data, err := r.Read(key)
			require.NoError(r.t, err)
			p[key] = Block{Key: key, Data: data, Stamp: max(found.Stamp, p[key].Stamp)}
		}
	}
}

const specimenName = packDir + "/00000001-0-00000000000000b0.v1"

// openSpecimen starts a store whose only file is one pack.
func openSpecimen(t testing.TB, content []byte) *rig {
	r := newRig(t, 1)
	r.crash(func() error {
		files := r.disk.Boot()
		file, err := files.OpenFile(specimenName, os.O_CREATE|os.O_RDWR, 0o600)
		require.NoError(t, err)
		_, err = file.WriteAt(content, 0)
		require.NoError(t, err)
		return file.Close()
	})
	return r
}

func TestSpecimenOfFormat1(t *testing.T) {
	content, err := os.ReadFile("testdata/specimen.v1")
	require.NoError(t, err)
	r := openSpecimen(t, content)
	r.requireHeld(blockOf([]byte("first"), 6), blockOf([]byte("second"), 2))
}

// Whatever a pack holds, the store opens, serves only right bytes, and can empty
// it. Pass -fuzzminimizetime 1x: the index's background work makes coverage noisy.
func FuzzPack(f *testing.F) {
	content, err := os.ReadFile("testdata/specimen.v1")
	require.NoError(f, err)
	f.Add(content)
	f.Add(content[:100])
	f.Add(append(make([]byte, 69), content[69:]...))
	f.Fuzz(func(t *testing.T, content []byte) {
		r := openSpecimen(t, content)
		keys, err := r.List(wire.BlockKey{}, 100)
		require.NoError(t, err)
		for _, key := range keys {
			if data, err := r.Read(key); err == nil {
				require.Equal(t, key.Hash, wire.Sum(data))
			}
		}
		r.scrubAll()
		r.reclaim()
		r.requireBooksBalance()
	})
}

// The fuzzer cannot guess a checksum, so this signs its headers for it.
func FuzzScan(f *testing.F) {
	f.Add([]byte("VBKD\x00\x00\x00\x01"), []byte("x"))
	f.Add([]byte("VBKS"), []byte("VBKVBK"))
	f.Fuzz(func(t *testing.T, fields, tail []byte) {
		content := append(fields, make([]byte, headerSize)...)[: headerSize-4 : headerSize-4]
		sum := checksum(1, 0, content)
		content = append(append(content, byte(sum>>24), byte(sum>>16), byte(sum>>8), byte(sum)), tail...)
		found, err := scan(bytes.NewReader(content), 1, 0, int64(len(content)))
		require.NoError(t, err)
		end := int64(0)
		for _, h := range found.headers {
			require.GreaterOrEqual(t, int64(h.offset), end)
			end = h.end()
			require.Equal(t, content[h.offset:h.offset+headerSize], h.append(nil, 1))
		}
		require.LessOrEqual(t, end, int64(len(content)))
	})
}

// Rot anywhere in the index's files is survived, if need be by a rebuild.
func TestRottenIndexLosesNothing(t *testing.T) {
	for seed := range 4 * *crashSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r, p := newRig(t, seed), promises{}
			for epoch := range uint64(60) {
				r.act(p, epoch)
			}
			require.NoError(t, r.Close())
			dir := r.fs.Path("index")
			names, err := r.index.List(dir)
			require.NoError(t, err)
			slices.Sort(names)
			for rotted := 0; rotted < 1+int(seed%3); {
				file, err := r.index.OpenReadWrite(dir+"/"+names[r.random.IntN(len(names))], vfs.WriteCategoryUnspecified)
				require.NoError(t, err)
				if info, err := file.Stat(); err == nil && info.Size() > 0 {
					_, err = file.WriteAt([]byte{byte(r.random.Uint32())}, r.random.Int64N(info.Size()))
					require.NoError(t, err)
					rotted++
				}
				require.NoError(t, file.Close())
			}
			r.open()
			for _, block := range p.sorted() {
				if _, err := r.Read(block.Key); err != nil {
					<-r.Damaged()
					require.NoError(t, r.Close())
					r.open()
				}
			}
			r.requireHeld(p.sorted()...)
		})
	}
}

// Pebble takes rot in its manifest for a torn write, and opens as it was before.
func TestRottenManifestLosesNothing(t *testing.T) {
	t.Parallel()
	const parts = 8
	for part := range int64(parts) {
		r, p := newRig(t, 1), promises{}
		for epoch := range uint64(30) {
			r.act(p, epoch)
			require.NoError(t, r.Flush(t.Context()))
		}
		require.NoError(t, r.Close())
		dir := r.fs.Path("index")
		names, err := r.index.List(dir)
		require.NoError(t, err)
		newest := slices.Max(slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "MANIFEST") }))
		file, err := r.index.OpenReadWrite(dir+"/"+newest, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		info, err := file.Stat()
		require.NoError(t, err)
		_, err = file.WriteAt([]byte("rot"), info.Size()*part/parts)
		require.NoError(t, errors.Join(err, file.Close()))
		r.open()
		r.requireHeld(p.sorted()...)
	}
}
