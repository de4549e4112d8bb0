package full

import (
	"os"
	"runtime"
)

// Saves a second in a device's folders.
const quiet, busy = 2, 20

// Share is how a device uses a machine that hundreds are on.
type Share struct {
	// Cores is few, since each one that a process may use looks for work whenever it wakes.
	Cores int
	// Drowsy slows Go's monitor thread, which otherwise makes half of a quiet device's wake-ups.
	Drowsy bool
}

// ShareFor takes Layout.QuietCores.
func ShareFor(savesPerSecond float64, quietCores int) Share {
	switch {
	case savesPerSecond > busy:
		return Share{Cores: min(4, runtime.GOMAXPROCS(0))}
	case savesPerSecond <= quiet && quietCores > 0:
		return Share{Cores: quietCores, Drowsy: true}
	}
	return Share{Cores: 2}
}

// slowMonitor lets the kernel stretch that thread's naps of 20 µs to 10 ms. It is the second that a Go program starts.
func slowMonitor() error {
	tasks, err := os.Open("/proc/self/task")
	if err != nil {
		return err
	}
	defer tasks.Close()
	threads, err := tasks.Readdirnames(2)
	if err != nil {
		return err
	}
	return os.WriteFile("/proc/"+threads[1]+"/timerslack_ns", []byte("10000000"), 0)
}
