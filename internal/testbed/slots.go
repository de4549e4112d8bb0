package testbed

import (
	"errors"
	"fmt"
	"net"
	"os"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// slotsVariable is a count and a name. Test processes that share it run that many clusters at once between them.
const slotsVariable = "VOUCH_TEST_SLOTS"

// shareSlots gives a package slots of its own, unless whoever runs it has a pool.
func shareSlots() {
	if os.Getenv(slotsVariable) == "" {
		os.Setenv(slotsVariable, fmt.Sprint(max(1, runtime.NumCPU()/6), os.Getpid()))
	}
}

// TakeSlot waits until the machine has room for one more cluster, and holds that until the test ends.
// A slot is the name of an abstract socket, which the kernel frees however its process ends.
func TakeSlot(t testing.TB) {
	var count int
	var pool string
	_, err := fmt.Sscan(os.Getenv(slotsVariable), &count, &pool)
	require.NoError(t, err, slotsVariable)
	for ; ; time.Sleep(100 * time.Millisecond) {
		for i := range count {
			if slot, err := net.Listen("unix", fmt.Sprintf("@vouch-test-%s-%d", pool, i)); !errors.Is(err, syscall.EADDRINUSE) {
				require.NoError(t, err)
				t.Cleanup(func() { slot.Close() })
				return
			}
		}
	}
}
