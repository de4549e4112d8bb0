package heap

import (
	"context"
	"os"
	"runtime/debug"
)

// serverRoom is the garbage that a server may leave between collections.
const serverRoom = 1 << 30

// FitServer has a server collect less often than Go would, until ctx ends, unless GOGC is set.
// Its garbage is mostly content, which costs a collection nothing, but each has to scan every connection.
func FitServer(ctx context.Context) {
	if os.Getenv("GOGC") != "" {
		return
	}
	for {
		collected := nextCollection()
		debug.SetGCPercent(percentFor(measure().live, serverRoom))
		select {
		case <-ctx.Done():
			return
		case <-collected:
		}
	}
}
