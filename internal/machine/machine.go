// Package machine tells one running machine from another, whatever names it has.
package machine

import (
	"os"
	"sync"

	"github.com/zeebo/xxh3"
)

// Boot is the same for all processes under one kernel, in containers too, and differs after each start. It is zero if that is hidden.
var Boot = sync.OnceValue(func() uint64 {
	id, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return 0
	}
	return xxh3.Hash(id)
})
