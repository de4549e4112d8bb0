package past

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/blockcodec"
	"vouch/internal/device/vfs"
	"vouch/internal/meta/folder"
	"vouch/internal/wire"
)

const (
	folderID           = 1<<32 | 1
	top       vfs.Node = 2
	roundTrip          = 80 * time.Millisecond
)

// emptyCore has one folder, with nothing in it.
type emptyCore struct{ Core }

func (emptyCore) Lookup(vfs.Node, string) (vfs.Attr, error) { return vfs.Attr{}, syscall.ENOENT }
func (emptyCore) WayTo(vfs.Node) ([]string, uint64)         { return []string{"shared"}, 0 }

// rig is a real shard a round trip away, and the past of its folder.
type rig struct {
	*FileSystem
	t       *testing.T
	shard   *folder.Memory
	stored  sync.Map
	fetches atomic.Int64
	ids     uint64
}

func inRig(t *testing.T, test func(*testing.T, *rig)) {
	synctest.Test(t, func(t *testing.T) {
		r := &rig{t: t, shard: folder.NewMemory(), ids: 1}
		r.FileSystem = New(Config{
			Core: emptyCore{}, Servers: r, Folder: func(string) uint64 { return folderID },
			Local: func(uint64, uint64, wire.Hash) []byte { return nil }, Opened: func(uint64, *wire.Revision) {},
		})
		test(t, r)
		time.Sleep(2 * idleTime)
		synctest.Wait()
		require.Zero(t, r.answers.weight+r.blocks.weight, "an idle device keeps nothing")
	})
}

func (r *rig) Past(_ context.Context, request *wire.PastRequest) (*wire.PastReply, error) {
	time.Sleep(roundTrip)
	return folder.Past(r.shard.View(), request)
}

func (r *rig) Labels(_ context.Context, request *wire.LabelsRequest) (*wire.Labels, error) {
	return folder.Labels(r.shard.View(), request)
}

func (r *rig) Block(_ context.Context, request *wire.GetBlockRequest) (*wire.Block, error) {
	time.Sleep(roundTrip)
	r.fetches.Add(1)
	data, _ := r.stored.Load(wire.Hash(request.Hash))
	return blockcodec.Encode(wire.Hash(request.Hash), data.([]byte)), nil
}

func (r *rig) id() []byte {
	r.ids++
	return fmt.Appendf(nil, "%016d", r.ids)
}

func (r *rig) put(name string, data []byte) *wire.Revision {
	content := &wire.Content{Size: uint64(len(data))}
	for ; len(data) > 0; data = data[min(len(data), wire.BlockSize):] {
		block := data[:min(len(data), wire.BlockSize)]
		hash := wire.Sum(block)
		r.stored.Store(hash, block)
		content.Hashes = append(content.Hashes, hash[:]...)
	}
	_, added := r.shard.Commit(folderID, "dev1", &wire.Op{Id: r.id(), File: r.ids, Place: &wire.Place{Directory: wire.RootDirectory, Name: []byte(name)}, Content: content})
	return added[0]
}

func (r *rig) relabel(remove bool) {
	require.NoError(r.t, r.shard.Apply(&wire.ShardCommand{Label: &wire.LabelRequest{Folder: folderID, Name: "then", Remove: remove, Id: r.id()}}).Refusal)
}

func (r *rig) purge(file uint64) {
	r.shard.Apply(&wire.ShardCommand{Purge: &wire.PurgeCommand{Folder: folderID, Purge: &wire.Purge{File: file}}})
}

func (r *rig) walk(names ...string) (at vfs.Node, _ error) {
	at = top
	for _, name := range append([]string{wire.PastName, "then"}, names...) {
		attr, err := r.Lookup(at, name)
		if err != nil {
			return 0, err
		}
		at = attr.Node
	}
	return at, nil
}

func (r *rig) readNode(node vfs.Node) (all []byte, _ error) {
	h, err := r.OpenFile(1, node, os.O_RDONLY)
	if err != nil {
		return nil, err
	}
	defer r.Release(h)
	for buffer := make([]byte, 1<<20-1); ; {
		n, err := r.Read(r.t.Context(), h, buffer, int64(len(all)))
		if all = append(all, buffer[:n]...); n == 0 {
			return all, err
		}
	}
}

func (r *rig) read(name string) ([]byte, error) {
	node, err := r.walk(name)
	if err != nil {
		return nil, err
	}
	return r.readNode(node)
}

// list takes so many names at a time, as the kernel does.
func (r *rig) list(directory vfs.Node, some int, between func()) (names []string, err error) {
	for after, had := uint64(0), -1; len(names) > had && err == nil; between() {
		had = len(names)
		err = r.ReadDir(directory, after, false, func(e vfs.DirEntry) bool {
			if len(names) == had+some {
				return false
			}
			names, after = append(names, e.Name), e.Cookie
			return true
		})
	}
	return names, err
}

func TestAListingIsWholeThoughItsPagesEndElsewhereEachTime(t *testing.T) {
	inRig(t, func(t *testing.T, r *rig) {
		var want []string
		for i := range 3 * pageNames {
			want = append(want, fmt.Sprintf("%05d", i))
			r.put(want[i], nil)
		}
		r.relabel(false)
		directory, _ := r.walk()
		names, err := r.list(directory, 700, func() {
			for i := range 100 {
				r.put(fmt.Sprintf("%05d-%d", 30*i, r.ids), nil)
			}
			r.answers.clear()
		})
		require.NoError(t, err)
		require.Equal(t, want, names)
		require.Len(t, r.nodes, 2, "only what was looked up stays")
	})
}

func TestAPurgeReachesWhatIsCachedWithinALease(t *testing.T) {
	inRig(t, func(t *testing.T, r *rig) {
		secret := r.put("a", []byte("secret"))
		r.put("b", []byte("kept"))
		r.put("c", nil)
		r.relabel(false)
		directory, _ := r.walk()
		node, _ := r.walk("a")
		_, err := r.readNode(node)
		require.NoError(t, err)
		_, err = r.list(directory, 1, sync.OnceFunc(func() { r.purge(secret.File); time.Sleep(lease) }))
		require.ErrorIs(t, err, syscall.ESTALE, "a listing must not miss a name in silence")
		_, err = r.readNode(node)
		require.ErrorIs(t, err, syscall.ENOENT)
		require.Zero(t, r.blocks.weight)
		names, _ := r.list(directory, 1, func() {})
		require.Equal(t, []string{"b", "c"}, names)
	})
}

func TestAProgramNeverMixesTwoLabelsOfOneName(t *testing.T) {
	inRig(t, func(t *testing.T, r *rig) {
		r.put("a", []byte("first"))
		r.relabel(false)
		inside, _ := r.walk()
		r.relabel(true)
		r.put("b", []byte("second"))
		r.relabel(false)
		time.Sleep(lease)
		_, err := r.Lookup(inside, "b")
		require.ErrorIs(t, err, syscall.ESTALE)
		data, err := r.read("b")
		require.True(t, err == nil && string(data) == "second", err)
	})
}

func TestAWrongBlockIsNeverReadNorRemembered(t *testing.T) {
	inRig(t, func(t *testing.T, r *rig) {
		hash := r.put("a", []byte("right")).Content.BlockHash(0)
		r.relabel(false)
		r.stored.Store(hash, []byte("wrong"))
		_, err := r.read("a")
		require.ErrorIs(t, err, syscall.EIO)
		r.stored.Store(hash, []byte("right"))
		data, err := r.read("a")
		require.True(t, err == nil && string(data) == "right", err)
	})
}

func TestWalksAndLongReadsTakeFewRoundTripsAndFetchNothingTwice(t *testing.T) {
	inRig(t, func(t *testing.T, r *rig) {
		const files, blocks = 400, 12
		large := make([]byte, blocks*wire.BlockSize)
		rand.Read(large)
		r.put("large", large)
		for i := range files {
			r.put(fmt.Sprint(i), fmt.Append(nil, i))
		}
		r.relabel(false)
		began := time.Now()
		for i := range files {
			data, err := r.read(fmt.Sprint(i))
			require.True(t, err == nil && string(data) == fmt.Sprint(i), err)
			_, err = r.walk(fmt.Sprint(i, ".h"))
			require.ErrorIs(t, err, syscall.ENOENT)
		}
		require.Less(t, time.Since(began), files/10*roundTrip)
		began = time.Now()
		data, err := r.read("large")
		require.True(t, err == nil && bytes.Equal(large, data), err)
		require.Less(t, time.Since(began), blocks*2/3*roundTrip)
		require.EqualValues(t, files+blocks, r.fetches.Load())
	})
}

func FuzzAWhenIsALabelOrATimeOrNothing(f *testing.F) {
	for _, when := range []string{"v1", "2027-01-05T09:00:00Z", "2027-01-05T090000+0100", "0001-01-01T00:00:00+23:00", "9999-12-31T23:59:59.999999999Z", ".git", ""} {
		f.Add(when)
	}
	f.Fuzz(func(t *testing.T, when string) {
		request := parseWhen(folderID, when)
		if at, isTime := wire.ParsePastTime(when); isTime {
			require.Equal(t, at.Year() > 2100, time.Unix(0, *request.TimeNs).In(at.Location()).Year() > 2100)
		} else {
			require.Equal(t, wire.CheckLabel(when) == nil, request != nil && request.Label == when)
		}
	})
}
