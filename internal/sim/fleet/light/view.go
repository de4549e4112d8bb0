package light

import (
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
	chains map[uint64][]*wire.Revision
	names  map[string][]uint64 // Every file that has had each name.

	firstLook sync.Mutex
	start     *wire.Cursor
}

func bySeq(r *wire.Revision, seq uint64) int { return cmp.Compare(r.Seq, seq) }

func (f *Folder) learn(r *wire.Revision) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.chains == nil {
		f.chains, f.names = map[uint64][]*wire.Revision{}, map[string][]uint64{}
	}
	at, known := slices.BinarySearchFunc(f.chains[r.File], r.Seq, bySeq)
	if known {
		return
	}
	// A clone does not keep alive the frame that it came in.
	f.chains[r.File] = slices.Insert(f.chains[r.File], at, r.CloneVT())
	if name := string(r.Place.Name); !slices.Contains(f.names[name], r.File) {
		f.names[name] = append(f.names[name], r.File)
	}
}

// file returns a file's last revision up to seq, or nil.
func (f *Folder) file(id, seq uint64) *wire.Revision {
	f.mu.RLock()
	defer f.mu.RUnlock()
	return f.fileLocked(id, seq)
}

func (f *Folder) fileLocked(id, seq uint64) *wire.Revision {
	if after, _ := slices.BinarySearchFunc(f.chains[id], seq+1, bySeq); after > 0 {
		return f.chains[id][after-1]
	}
	return nil
}

// named returns the file that has a name at seq, or nil.
func (f *Folder) named(name string, seq uint64) *wire.Revision {
	f.mu.RLock()
	defer f.mu.RUnlock()
	for _, id := range slices.Backward(f.names[name]) {
		if r := f.fileLocked(id, seq); r != nil && !r.Deleted && string(r.Place.Name) == name {
			return r
		}
	}
	return nil
}

// Blocks stands in for the light devices' disks, for one purpose: it holds
// recent blocks for patches to apply to. It never spares a device a download.
type Blocks struct {
	// Limit is the most bytes to hold.
	Limit int

	mu         sync.Mutex
	young, old map[wire.Hash][]byte
	youngBytes int
}

func (b *Blocks) get(hash wire.Hash) []byte {
	b.mu.Lock()
	defer b.mu.Unlock()
	if data := b.young[hash]; data != nil {
		return data
	}
	return b.old[hash]
}

func (b *Blocks) put(hash wire.Hash, data []byte) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.young == nil || b.youngBytes > b.Limit/2 {
		b.young, b.old, b.youngBytes = map[wire.Hash][]byte{}, b.young, 0
	}
	if b.young[hash] == nil {
		b.young[hash] = data
		b.youngBytes += len(data)
	}
}
