package light

import (
	"bytes"
	"cmp"
	"slices"
	"sync"

	"vouch/internal/wire"
)

// Folder is what a process's light devices have learned of one folder. They
// share it to save memory; each looks only as far as its own cursor.
type Folder struct {
	Number int
	ID     uint64

	mu     sync.RWMutex
	chains map[uint64][]version
	names  map[string][]uint64 // Every file that has had each name.

	firstLook sync.Mutex
	start     *wire.Cursor
}

// version is what must be remembered of a revision. A process keeps hundreds of
// thousands, and the collector visits them all.
type version struct {
	seq, size uint64
	id        wire.ID
	hashes    []byte
	name      string // Empty once it is deleted.
}

func bySeq(v version, seq uint64) int { return cmp.Compare(v.seq, seq) }

func (v *version) content() *wire.Content {
	if v == nil || v.name == "" {
		return nil
	}
	return &wire.Content{Size: v.size, Hashes: v.hashes}
}

func (f *Folder) learn(r *wire.Revision) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.chains == nil {
		f.chains, f.names = map[uint64][]version{}, map[string][]uint64{}
	}
	at, known := slices.BinarySearchFunc(f.chains[r.File], r.Seq, bySeq)
	if known {
		return
	}
	v := version{seq: r.Seq, size: r.Content.GetSize(), id: wire.ID(r.Id), hashes: bytes.Clone(r.Content.GetHashes())}
	if !r.Deleted {
		if v.name = string(r.Place.Name); !slices.Contains(f.names[v.name], r.File) {
			f.names[v.name] = append(f.names[v.name], r.File)
		}
	}
	f.chains[r.File] = slices.Insert(f.chains[r.File], at, v)
}

// content returns what a file held at seq, or nil.
func (f *Folder) content(id, seq uint64) *wire.Content {
	f.mu.RLock()
	defer f.mu.RUnlock()
	return f.versionAt(id, seq).content()
}

func (f *Folder) versionAt(id, seq uint64) *version {
	if after, _ := slices.BinarySearchFunc(f.chains[id], seq+1, bySeq); after > 0 {
		return &f.chains[id][after-1]
	}
	return nil
}

// named returns the file that has a name at seq, or nil.
func (f *Folder) named(name string, seq uint64) *file {
	f.mu.RLock()
	defer f.mu.RUnlock()
	for _, id := range slices.Backward(f.names[name]) {
		if v := f.versionAt(id, seq); v != nil && v.name == name {
			return &file{id: id, parent: bytes.Clone(v.id[:]), content: v.content()}
		}
	}
	return nil
}
