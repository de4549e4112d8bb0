package moving

import (
	"cmp"
	"encoding/binary"
	"io"
	"os"
	"slices"

	"github.com/zeebo/xxh3"

	"vouch/internal/device/rules/seen"
	"vouch/internal/disk"
)

// The file is a circle of frames. Each is nine big-endian words:
//
//	folder  sum  size  theirs  file  name  run  time  XXH3 of the rest
const (
	ringName   = "reads"
	frameBytes = 9 * 8
	ringFrames = 1 << 16
	// noFile is in the frame of a save that has taken earlier reads.
	noFile = 0
)

// Ring keeps the latest reads across a restart of the client, which may come in the middle of a move. The zero value keeps none.
// It lies in memory, since every open adds to it, and is on the disk from a clean stop to the next start, since the machine may restart.
type Ring struct {
	file     disk.File
	state    disk.FS
	next     int64
	latestNs int64
	earlier  map[uint64][]read // By folder, until each is asked for.
}

// OpenRing takes memory that outlasts the client, which may be nil, and the state directory.
func OpenRing(home, state disk.FS, nowNs int64) (ring Ring) {
	if home == nil {
		return ring
	}
	file, err := home.OpenFile(ringName, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return ring
	}
	ring = Ring{file: file, state: state, earlier: map[uint64][]read{}}
	data := framesOf(file)
	if kept, err := state.OpenFile(ringName, os.O_RDONLY, 0); err == nil {
		if len(data) == 0 {
			data = framesOf(kept)
			_, _ = file.WriteAt(data, 0)
		}
		_, _ = kept.Close(), state.Remove(ringName)
	}
	for i := range len(data) / frameBytes {
		frame := data[i*frameBytes:][:frameBytes]
		word := func(n int) uint64 { return binary.BigEndian.Uint64(frame[8*n:]) }
		r := read{version{word(1), word(2), seen.Sum(word(3))}, word(4), word(5), word(6), min(int64(word(7)), nowNs)}
		if word(8) != xxh3.Hash(frame[:frameBytes-8]) || nowNs-r.atNs >= memory {
			continue
		}
		if ring.earlier[word(0)] = append(ring.earlier[word(0)], r); r.atNs >= ring.latestNs {
			ring.latestNs, ring.next = r.atNs, int64(i+1)
		}
	}
	return ring
}

// framesOf returns what can be read. Each frame has its own check.
func framesOf(file disk.File) []byte {
	data, _ := io.ReadAll(io.NewSectionReader(file, 0, ringFrames*frameBytes))
	return data
}

func (ring *Ring) add(folder uint64, r read) {
	if ring.file == nil {
		return
	}
	frame := make([]byte, 0, frameBytes)
	for _, word := range [...]uint64{folder, r.Sum, r.Size, uint64(r.Theirs), r.file, r.name, r.run, uint64(r.atNs)} {
		frame = binary.BigEndian.AppendUint64(frame, word)
	}
	_, _ = ring.file.WriteAt(binary.BigEndian.AppendUint64(frame, xxh3.Hash(frame)), ring.next%ringFrames*frameBytes) // It is still in memory.
	ring.next, ring.latestNs = ring.next+1, r.atNs
}

// take returns a folder's reads from before the restart once, oldest first.
func (ring *Ring) take(folder uint64) []read {
	reads := ring.earlier[folder]
	delete(ring.earlier, folder)
	slices.SortStableFunc(reads, func(a, b read) int { return cmp.Compare(a.atNs, b.atNs) })
	return reads
}

// Close leaves the reads for the next run. Their copy needs no fsync: a machine that is shut down writes it.
func (ring *Ring) Close(nowNs int64) {
	if ring.file == nil {
		return
	}
	if ring.latestNs != 0 && nowNs-ring.latestNs < memory {
		if kept, err := ring.state.OpenFile(ringName, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600); err == nil {
			_, _ = kept.WriteAt(framesOf(ring.file), 0) // On a full disk the memory still has them.
			_ = kept.Close()
		}
	}
	_, ring.file = ring.file.Close(), nil
}
