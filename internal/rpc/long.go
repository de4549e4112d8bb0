package rpc

import (
	"runtime"
	"slices"
	"sync/atomic"
	"time"
)

// Long frames give way to small ones, on this connection's processors and on its network.
const (
	// longBytes is more than any save that rides with its commit.
	longBytes  = 3 << 19
	chunkBytes = burstBytes - recordBytes
	// queueTarget is how much long frames may add to the network's round trip.
	queueTarget = 15 * time.Millisecond
	// pauseShare, for each long frame in progress, bounds the pauses. Whoever else
	// fills the network, a process's long frames may together take 1 Gbit/s.
	pauseShare   = 2 * time.Millisecond
	longestPause = 500 * time.Millisecond
	// crowd is how many long frames may start at full speed.
	crowd = 32
)

var (
	// longTurns keeps most processors, and the run queue, free for small frames
	// when hundreds of connections have long ones to send.
	longTurns  = make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/3))
	longFrames atomic.Int64
)

// writeLong holds a turn while it encrypts into the corked socket, never while it waits for the peer.
func (c *Conn) writeLong(data []byte) error {
	longFrames.Add(1)
	defer longFrames.Add(-1)
	for chunk := range slices.Chunk(data, chunkBytes) {
		if err := c.socket.flush(); err != nil {
			return err
		}
		time.Sleep(c.out.pace.next(pathOf(c.socket.Conn).Queue, int(longFrames.Load())))
		longTurns <- struct{}{}
		_, err := c.tls.Write(chunk)
		<-longTurns
		if err != nil {
			return err
		}
	}
	return nil
}

// pace spaces a connection's chunks out until the queue on its path is short.
// TCP alone would not: each of a hundred connections keeps its own share of
// packets waiting, and every small save waits behind them all.
type pace struct {
	pause  time.Duration
	chunks int
}

// next returns the pause before a chunk, with so many long frames in progress in this process.
func (p *pace) next(queue time.Duration, frames int) time.Duration {
	const learningChunks = 12
	excess := queue - queueTarget
	p.pause = max(p.pause+time.Duration(float64(p.pause)*min(float64(excess)/float64(queueTarget), 1)/8), excess/2)
	if p.chunks++; p.chunks <= learningChunks { // A crowd would fill the network before any of them had noticed.
		p.pause = max(p.pause, time.Duration(frames-crowd)*pauseShare)
	}
	if p.pause = min(p.pause, time.Duration(frames)*pauseShare, longestPause); p.pause < pauseShare/4 {
		p.pause = 0
	}
	return p.pause
}
