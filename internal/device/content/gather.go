package content

import (
	"sync"
	"time"
)

const (
	// Small writes are a stream after gatherAfter of them, each within gatherFor of the last, with no read or sync between.
	gatherAfter = 32
	gatherFor   = 2 * time.Millisecond
	gatherBytes = smallFile
)

// gathering is small appends that will be stored as one.
type gathering struct {
	mu     sync.Mutex
	data   []byte
	closed chan struct{}
}

func newGathering(first []byte) (g *gathering, giveBack func()) {
	room, giveBack := borrow(gatherBytes)
	return &gathering{data: append(room[:0], first...), closed: make(chan struct{})}, giveBack
}

// add reports whether there was still room and time. g may be nil.
func (g *gathering) add(p []byte) bool {
	if g == nil {
		return false
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.isClosed() || len(g.data)+len(p) > gatherBytes {
		return false
	}
	g.data = append(g.data, p...)
	return true
}

func (g *gathering) isClosed() bool {
	select {
	case <-g.closed:
		return true
	default:
		return false
	}
}

// close ends it early. g may be nil.
func (g *gathering) close() {
	if g == nil {
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if !g.isClosed() {
		close(g.closed)
	}
}

// await returns the bytes once no more can be added.
func (g *gathering) await() []byte {
	defer time.AfterFunc(gatherFor, g.close).Stop()
	<-g.closed
	return g.data
}
