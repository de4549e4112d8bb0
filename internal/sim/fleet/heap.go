package fleet

import (
	"bytes"
	"runtime"
	"runtime/debug"

	"github.com/prometheus/procfs"
)

// Thousands of devices share one heap, so each collection scans all their stacks and slows them
// all at once, which no real device's does. More room makes that rarer.
const leastGCPercent, mostGCPercent = 200, 1500

// spareMemory is what a load process may grow by: its share of half a machine that runs no server.
func (l *load) spareMemory() uint64 {
	host := l.Loads[l.index]
	proc, err := procfs.NewDefaultFS()
	if err != nil || l.OnBed || len(l.gateways(host)) > 0 {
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
	return *memory.MemTotalBytes / 2 / max(sharers, 1)
}

// warmHeap gives the heap room to grow, and uses it before the clock starts. A virtual
// machine's first touch of a page is slow enough to show in the figures.
func warmHeap(room uint64) {
	var heap runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&heap)
	debug.SetGCPercent(int(min(max(100*room/(heap.HeapAlloc+heap.StackInuse), leastGCPercent), mostGCPercent)))
	runtime.ReadMemStats(&heap)
	runtime.KeepAlive(bytes.Repeat([]byte{1}, int(heap.NextGC-min(heap.HeapAlloc, heap.NextGC))))
	runtime.GC()
}
