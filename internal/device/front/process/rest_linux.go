package process

import (
	"bytes"
	"fmt"
	"os"

	"vouch/internal/device/vfs"
)

// maxResting bounds the work for a program with many threads, which then never counts as resting.
const maxResting = 64

// rests reports whether a process has no child, and all its threads wait for input.
func (t *Table) rests(p vfs.Process) bool {
	threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", p))
	if err != nil || len(threads) == 0 || len(threads) > maxResting {
		return false
	}
	for _, thread := range threads {
		if !t.threadRests(fmt.Sprintf("/proc/%d/task/%s/", p, thread.Name())) {
			return false
		}
	}
	return true
}

// threadRests is false for one that sleeps for a set time or until the mount answers, since that goes on by itself.
func (t *Table) threadRests(directory string) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if children := t.read(directory + "children"); children == nil || len(children) > 0 {
		return false
	}
	stat, _ := parseStat(t.read(directory + "stat"))
	channel := t.read(directory + "wchan") // It is 0 if the thread runs, or is hidden.
	return stat.state == 'S' && len(channel) > 1 && string(channel) != awaitsMount && string(channel) != awaitsChild && !bytes.Contains(channel, []byte("nanosleep"))
}
