package apps

import (
	"errors"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed/known"
)

func TestAMappedSaveOutlastsTheDeathOfAnIdleChild(t *testing.T) {
	bed, a, b := pair(t)
	a.Write("doc", goodText)
	bed.Sync()
	program := startLocker(t, a)
	require.Empty(t, program.do(`import mmap, signal; f = os.open("doc", os.O_RDWR | os.O_TRUNC); os.ftruncate(f, 5); m = mmap.mmap(f, 5)`))
	require.Empty(t, program.do(`child = os.fork() or signal.pause()`))
	require.Empty(t, program.do(`m[:] = b"whole"; m.flush(); os.fsync(f); m.close(); os.close(f)`))
	require.Empty(t, program.do(`os.kill(child, signal.SIGKILL); os.waitpid(child, 0)`))
	bed.Sync()
	var fault error
	if b.Read("doc") != "whole" {
		require.Equal(t, 1, a.Status().Held)
		fault = errors.New("it was held")
	}
	known.Races(t, "it was held", fault)
}

func TestAForeignLogMarksNoDatabaseAfterARestart(t *testing.T) {
	need(t, "sqlite3")
	bed, a, b := pair(t)
	sql(t, a, "fill db wal")
	bed.Sync()
	bed.End(a.Name, syscall.SIGTERM)
	bed.Restart(a.Name)
	a.Wait()
	sql(t, a, "fill $OUTSIDE/other wal; crash $OUTSIDE/other; cp $OUTSIDE/other-wal db-wal")
	bed.Sync()
	a.Run("discard", a.Path("db")).OK()
	bed.Sync()
	require.Empty(t, markOn(b, "db"))
}

// The kernel moves a cached directory only if it can lock the old parent at once, and repeats an open just once.
func TestAnOpenOutlastsAColleaguesMoveOutOfABusyDirectory(t *testing.T) {
	bed, a, b := pair(t)
	sh(t, a, "mkdir a b; echo first >a/f")
	bed.Sync()
	var failure atomic.Pointer[error]
	stopWork := hammer(t, 1, func(int) { _, _ = os.Mkdir(a.Path(".swp"), 0o755), os.Remove(a.Path(".swp")) })
	stopOpens := hammer(t, 3, func(i int) {
		if f, err := os.Open(a.Path([]string{"a/f", "b/a/f"}[i%2])); err == nil {
			f.Close()
		} else if !errors.Is(err, os.ErrNotExist) {
			failure.Store(&err)
		}
	})
	for i := 0; i < 20 && failure.Load() == nil; i++ {
		sh(t, b, strings.Repeat("mv a b; sleep 0.03; mv b/a .; sleep 0.03; ", 5))
	}
	stopOpens()
	stopWork()
	var fault error
	if err := failure.Load(); err != nil {
		fault = *err
	}
	known.Races(t, "stale file handle", fault)
}
