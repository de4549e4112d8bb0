package heap

import (
	"context"
	"os"
	"runtime/debug"
)

// gatewayRoom is the garbage that a gateway may leave between collections.
const gatewayRoom = 1 << 30

// FitGateway has a gateway collect less often than Go would, until ctx ends, unless GOGC is set.
// Its garbage is mostly content, which costs a collection nothing, but each has to scan every connection.
func FitGateway(ctx context.Context) {
	if os.Getenv("GOGC") != "" {
		return
	}
	room := uint64(ShareOf(gatewayRoom))
	if available := Available(); available > 0 && os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(available / 10 * 9)
	}
	for {
		collected := nextCollection()
		debug.SetGCPercent(percentFor(measure().live, room))
		select {
		case <-ctx.Done():
			return
		case <-collected:
		}
	}
}
