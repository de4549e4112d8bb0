package mount

import (
	"fmt"
	"time"

	"golang.org/x/sys/unix"
)

// cacheFor can be long because the core reports every change.
const cacheFor = time.Hour

// lifetimes is how long the kernel may remember that a name is there.
type lifetimes struct {
	present time.Duration
	deaf    time.Duration // How long a name may outlive its notice.
}

// lifetimesOn allows for Linux 6.19 to 7.1, which ignore a notice about a name
// that they are still looking up.
func lifetimesOn(release string) lifetimes {
	var major, minor int
	_, _ = fmt.Sscanf(release, "%d.%d", &major, &minor)
	if major == 6 && minor >= 19 || major == 7 && minor <= 1 {
		return lifetimes{present: time.Second, deaf: time.Second}
	}
	return lifetimes{present: cacheFor}
}

func kernelRelease() string {
	var name unix.Utsname
	_ = unix.Uname(&name) // Cannot fail.
	return unix.ByteSliceToString(name.Release[:])
}
