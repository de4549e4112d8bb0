// Package stack spares a new goroutine the cost of growing its stack bit by bit.
package stack

// Reserve grows the caller's stack to 16 KiB, which suits a request's handler. Go
// would double it several times on the way down, decoding every frame each time.
//
//go:noinline
func Reserve() {
	var room [10 << 10]byte
	keep(room[:])
}

//go:noinline
func keep([]byte) {}
