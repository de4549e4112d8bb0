package files_test

import (
	"io/fs"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/disk"
	"vouch/internal/sim/faultdisk"
)

// atQuarantine runs a step, once, as a file is about to be made in quarantine.
type atQuarantine struct {
	disk.FS
	step *atomic.Pointer[func()]
}

func (d atQuarantine) OpenFile(name string, flag int, perm fs.FileMode) (disk.File, error) {
	if strings.HasPrefix(name, "quarantine/") && flag&os.O_CREATE != 0 {
		if step := d.step.Swap(nil); step != nil {
			(*step)()
		}
	}
	return d.FS.OpenFile(name, flag, perm)
}

// duringRepair rots a file, and runs a step while the repair is stuck in copying it to quarantine.
func (m *member) duringRepair(name string, step func()) {
	m.wait()
	m.stop()
	_, err := m.disk.Damage(faultdisk.Damage{Rot: faultdisk.FlipByte, Name: "files/shared/" + name, Offset: 5, Cached: true})
	require.NoError(m.t, err)
	var next atomic.Pointer[func()]
	m.wrap = func(fsys disk.FS) disk.FS { return atQuarantine{fsys, &next} }
	m.start()
	m.connect()
	m.wait()
	stuck, scrubbed := make(chan struct{}), make(chan error)
	next.Store(new(func() { stuck <- struct{}{}; <-stuck }))
	go func() {
		_, err := m.Scrub(m.t.Context(), nil)
		scrubbed <- err
	}()
	<-stuck
	step()
	close(stuck)
	require.NoError(m.t, <-scrubbed)
}

func TestARepairHoldsUpNoOpenAndNoOtherFile(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, good := s.join("a"), noise(1, 100_000)
		a.write("rotten", good)
		a.write("other", "text")
		a.duringRepair("rotten", func() {
			a.open("rotten", os.O_RDONLY).close()
			require.Equal(t, "text", a.read("other"))
		})
		require.True(t, a.read("rotten") == good)
		require.Equal(t, 1, a.Status().Quarantined)
	})
}

func TestARepairDoesNotUndoAnEditThatOvertakesIt(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b, good := s.join("a"), s.join("b"), noise(1, 1<<20)
		want := good[:8192] + noise(2, 4096) + good[8192+4096:]
		a.write("rotten", good)
		a.duringRepair("rotten", func() {
			a.open("rotten", os.O_WRONLY).write(want[:8192+4096]).close()
			require.NoError(t, a.Pin(t.Context(), a.full("rotten"), nil)) // That applies the edit to the body.
		})
		settle(a, b)
		a.disconnect()
		require.True(t, a.read("rotten") == want)
		require.True(t, b.read("rotten") == want)
	})
}
