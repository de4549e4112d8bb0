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
	for {
		collected := nextCollection()
		debug.SetGCPercent(percentFor(measure().live, gatewayRoom))
		select {
		case <-ctx.Done():
			return
		case <-collected:
		}
	}
}
