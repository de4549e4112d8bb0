package folder

import (
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/meta/formats"
	"vouch/internal/wire"
)

func (w *world) lockName(device, name string) *Result {
	return w.askLock(&wire.LockRequest{Device: device, File: wire.NameID(w.place(name)), Place: w.place(name)})
}

func TestALockOnAnAbsentNameKeepsItForItsHoldersDirectory(t *testing.T) {
	w := newWorld(t)
	w.lockName("dev1", "v003")
	require.Equal(t, "dev1", w.lockName("dev2", "v003").Lock.Lock.Device)
	w.do("dev2", w.create(w.place("v003")), wire.Outcome_CONFLICT_COPY)
	made := w.put("v003")
	w.do("dev2", w.create(w.place("v003")), wire.Outcome_CONFLICT_COPY)
	w.do("dev2", w.move(made, w.place("mine")), wire.Outcome_DROPPED)
	w.do("dev2", w.create(w.place("v003/frame"), "1"), wire.Outcome_APPLIED)
	w.apply(w.move(made, w.place("final")))
	require.Equal(t, map[string]string{"final": "dev1"}, w.locks())
}

func TestALateCopyOfALockOnANameDoesNotUndoItsRelease(t *testing.T) {
	for _, isMade := range []bool{false, true} {
		w := newWorld(t)
		take := &wire.LockRequest{Device: "dev1", Place: w.place("v003"), After: new(uint64)}
		lock := w.askLock(take).Lock.Lock
		if isMade {
			w.put("v003")
		}
		w.unlock("dev1", lock)
		require.True(t, w.askLock(take).Lock.Outdated)
		require.Empty(t, w.locks())
	}
}

func TestANameThatCannotBeLocked(t *testing.T) {
	w := newWorld(t)
	file, gone := w.put("file", "1").File, w.put("gone").File
	w.remove("gone")
	for _, place := range []*wire.Place{{Directory: file, Name: []byte("a")}, {Directory: gone, Name: []byte("a")}, {Directory: 99, Name: []byte("a")}, {Directory: wire.RootDirectory, Name: []byte("..")}} {
		require.Error(t, w.askLock(&wire.LockRequest{Device: "dev1", Place: place}).Refusal, place)
	}
	w.Format = formats.NameLocks - 1
	require.Error(t, w.lockName("dev1", "v003").Refusal)
}
