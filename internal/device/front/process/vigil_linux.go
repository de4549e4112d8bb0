package process

import (
	"fmt"
	"time"

	"golang.org/x/sys/unix"

	"vouch/internal/device/rules/finished"
	"vouch/internal/device/rules/timings"
)

// Where the kernel keeps no status, it shows only from the start of a program's exit until its parent's wait, which
// may be 100 µs. So a program that has closed a file is looked at without a pause, for as long as it runs on.

const (
	maxVigils = 2
	// asleepFor ends a vigil, since a program that is ending sleeps only for a moment.
	asleepFor = 5 * time.Millisecond
)

// keepVigil runs with the table locked.
func (w *watch) keepVigil() {
	t := w.table
	if !t.forgets || t.hearsAll() || w.pidfd < 0 || w.hasVigil || t.vigils == maxVigils {
		return
	}
	stat, err := t.openFile(fmt.Sprintf("/proc/%d/stat", w.id))
	if err != nil {
		return
	}
	t.vigils, w.hasVigil, w.references = t.vigils+1, true, w.references+1
	seen, _ := t.stat(uint32(w.id))
	go func() {
		end := awaitEnd(stat, seen.stack != 0)
		t.mu.Lock()
		defer t.mu.Unlock()
		if end != nil {
			w.announced = end
		}
		t.vigils, w.hasVigil = t.vigils-1, false
		_ = unix.Close(stat)
		w.release()
	}()
}

// awaitEnd takes a zero for a status only if it could see the program's memory, which goes after the status is set.
func awaitEnd(stat int, isVisible bool) *finished.Status {
	var line [1024]byte
	began := time.Now()
	for busy, now := began, began; now.Sub(began) < timings.Grace && now.Sub(busy) < asleepFor; now = time.Now() {
		n, _ := unix.Pread(stat, line[:], 0)
		switch s, ok := parseStat(line[:max(n, 0)]); {
		case !ok:
			return nil
		case s.exiting && (s.status != 0 || isVisible && s.stack == 0 && (s.threads == 1 || s.signalled)):
			return new(ended(s.status))
		case s.state != 'S':
			busy = now
		}
	}
	return nil
}
