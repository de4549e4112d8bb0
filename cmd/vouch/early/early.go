// Package early puts off the first collection, which would double what a short command costs.
// Packages start in the order of their paths, so this one precedes all of internal.
package early

import (
	"runtime"
	"runtime/debug"
)

// firstPercent lets the heap reach 16 MiB.
const firstPercent = 400

func init() {
	usual := debug.SetGCPercent(firstPercent)
	runtime.AddCleanup(new([64]byte), func(usual int) { debug.SetGCPercent(usual) }, usual)
}
