package fleet

import (
	"bytes"
	"runtime"
	"runtime/debug"

	"github.com/prometheus/procfs"
)

// Thousands of devices share one heap, so each collection scans all their stacks and slows them
// all at once, which no real device's does. More room makes that rarer.
const (
	loadGCPercent = 200
	// heapPerDevice lasts a light device half a minute at peak.
	heapPerDevice = 2 << 20
)

// heapSize is what a process of light devices may keep: up to its share of half a machine that runs no gateway. Otherwise it is zero.
func (l *load) heapSize() uint64 {
	host := l.Loads[l.index]
	proc, err := procfs.NewDefaultFS()
	if err != nil || l.OnBed || l.index >= l.lightLoads() || len(l.gateways(host)) > 0 {
		return 0
	}
	memory, err := proc.Meminfo()
	if err != nil || memory.MemTotalBytes == nil {
		return 0
	}
	var sharers uint64
	for _, at := range l.Loads[:l.lightLoads()] {
		if at == host {
			sharers++
		}
	}
	return min(*memory.MemTotalBytes/2/sharers, heapPerDevice*uint64(len(l.devices)))
}

// warmHeap uses the heap's room to grow before the clock starts. A virtual machine's first touch of a
// page is slow enough to show in the figures, so a heap that is given a size keeps exactly that.
func warmHeap(size uint64) {
	const leastSize = 2 << 30 // A smaller heap could be outgrown by what the process records.
	var heap runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&heap)
	goal := heap.NextGC
	if size >= max(leastSize, 2*goal) {
		debug.SetGCPercent(-1)
		debug.SetMemoryLimit(int64(size))
		goal = size / 10 * 9
	}
	var pieces [][]byte
	for used := heap.HeapAlloc; used < goal; used += 1 << 20 {
		pieces = append(pieces, bytes.Repeat([]byte{1}, 1<<20))
	}
	runtime.KeepAlive(pieces)
	runtime.GC()
}
