package process

import (
	"fmt"
	"time"

	"vouch/internal/device/rules/timings"
	"vouch/internal/device/vfs"
)

// streamsOf returns where a process's standard input and output lead.
func streamsOf(p vfs.Process) map[int]string {
	if input, output := targetOf(p, 0), targetOf(p, 1); input != "" || output != "" {
		return map[int]string{0: input, 1: output}
	}
	return descriptorsOf(p) // That tells a hidden process from one that has closed both.
}

// comesToRead waits only for a shell that wants a processor: one that has had its turn has laid its pipes.
func (t *Table) comesToRead(shell vfs.Process) bool {
	look := func() (threadStat, string) {
		t.mu.Lock()
		defer t.mu.Unlock()
		stat, _ := t.stat(uint32(shell))
		return stat, string(t.read(fmt.Sprintf("/proc/%d/wchan", shell)))
	}
	stat, channel := look()
	began, used := time.Now(), stat.cpu
	for pause := 50 * time.Microsecond; stat.running().Busy && stat.cpu-used <= tick && time.Since(began) < timings.Fate; pause = min(2*pause, tick) {
		time.Sleep(pause)
		stat, channel = look()
	}
	return stat.state == 'S' && channel != awaitsMount && channel != "do_wait"
}
