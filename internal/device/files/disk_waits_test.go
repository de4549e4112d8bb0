package files_test

import (
	"fmt"
	"os"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vouch/internal/device/files"
	"vouch/internal/sim/faultdisk"
)

// oneSync is short enough that no round falls within a save.
const oneSync = time.Millisecond

func (m *member) slowSyncs() {
	m.stop()
	m.disk.SyncDelay = oneSync
	m.start()
	m.connect()
	m.mkdir("first change of this run")
	m.wait()
	time.Sleep(time.Minute)
}

// waitsOf counts the syncs that some calls wait for, one after another.
func waitsOf(calls ...func()) (waits []int) {
	for _, call := range calls {
		began := time.Now()
		call()
		waits = append(waits, int((time.Since(began)+oneSync-1)/oneSync))
	}
	return waits
}

func (m *member) syncDirOf(name string) {
	require.NoError(m.t, m.in(name, func(directory files.Node, _ string) error { return m.SyncDir(directory) }))
}

// waitsOfSave counts them for its fsync, its close, and the fsync of its directory.
func (m *member) waitsOfSave(name string, flags int, renamedTo string) []int {
	f := m.open(name, flags).write("new")
	return waitsOf(func() { f.sync() }, f.close, func() {
		if renamedTo != "" {
			m.rename(name, renamedTo)
		}
		m.syncDirOf(name)
	})
}

func TestEachStepOfADurableSaveWaitsForTheDiskOnceAtMost(t *testing.T) {
	for _, c := range []struct {
		name, renamedTo string
		flags           int
		waits           []int
	}{
		{"new", "", overwrite, []int{1, 1, 0}},
		{"small", "", overwrite, []int{1, 1, 0}},
		{"small", "", os.O_RDWR, []int{1, 1, 0}},
		{"large", "", os.O_RDWR, []int{1, 1, 0}},
		{"small.tmp", "small", overwrite, []int{1, 1, 1}},
	} {
		inBubble(t, func(t *testing.T, s *servers) {
			a := s.join("a")
			a.write("small", "old")
			a.write("large", strings.Repeat("old", 100_000))
			a.slowSyncs()
			a.disconnect()
			require.Equal(t, c.waits, a.waitsOfSave(c.name, c.flags, c.renamedTo), "%v", c)
			saved := a.tree()
			a.cutPower(faultdisk.LoseEverything)
			a.comeBack()
			require.Equal(t, saved, requireSame(a, s.join("b")))
		})
	}
}

func TestProgramsThatSaveAtOnceShareTheirWaitsForTheDisk(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		a.slowSyncs()
		var programs sync.WaitGroup
		for i := range 16 {
			program := a.child()
			programs.Go(func() {
				for _, waits := range program.waitsOfSave(fmt.Sprint(i, ".tmp"), overwrite, fmt.Sprint(i)) {
					assert.LessOrEqual(t, waits, 2, "the sync under way, and the next")
				}
			})
		}
		programs.Wait()
	})
}

func TestTheFirstReadOfAnArrivalWaitsForTheDiskOnce(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		a.slowSyncs()
		b.write("doc", "new")
		b.wait()
		synctest.Wait()
		read := func() { require.Equal(t, "new", a.read("doc")) }
		require.Equal(t, []int{1, 0}, waitsOf(read, read))
		a.cutPower(faultdisk.LoseEverything)
		a.start()
		require.Equal(t, "new", a.read("doc"))
	})
}

func TestASyncOfADirectoryKeepsAllThatProgramsDidInIt(t *testing.T) {
	for name, change := range map[string]func(*member){
		"rename": func(m *member) { m.rename("doc", "moved") },
		"remove": func(m *member) { m.remove("doc") },
		"mkdir":  func(m *member) { m.mkdir("made") },
		"link":   func(m *member) { require.NoError(m.t, m.tryLink("doc", "linked")) },
		"chmod":  func(m *member) { require.NoError(m.t, m.setAttr("doc", files.Change{Mode: new(os.FileMode(0o600))})) },
	} {
		inBubble(t, func(t *testing.T, s *servers) {
			a := s.join("a")
			a.write("doc", "text")
			a.slowSyncs()
			a.disconnect()
			change(a)
			a.syncDirOf("doc")
			shown := a.tree()
			before, _ := a.stat("doc")
			a.cutPower(faultdisk.LoseEverything)
			a.start()
			after, _ := a.stat("doc")
			require.Equal(t, shown, a.tree(), name)
			require.Equal(t, before.Mode, after.Mode, name)
		})
	}
}
