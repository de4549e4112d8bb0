package files_test

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"

	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/files"
	"vouch/internal/sim/faultdisk"
	"vouch/internal/wire"
)

// amnesia is a device that keeps losing its index, beside a healthy one. Each file has one
// writer and numbered saves, so any step back, conflict or needless quarantine shows.
type amnesia struct {
	t       *testing.T
	random  *rand.Rand
	a, b    *member
	editor  files.Process
	saves   int
	owed    []string       // Every save that a finished.
	floor   map[string]int // The least that a may show of each file.
	backups []indexBackup
	unwell  bool // Its disk has failed since the index was last known to be written.
}

type indexBackup struct {
	*faultdisk.Snapshot
	witness string // As it was then.
}

var amnesiaFiles = []string{"a0", "a1", "d/a2", "b0", "b1", "d/b2"}

func (m *amnesia) log(format string, args ...any) {
	if *trace {
		m.t.Logf(time.Now().Format("04:05.000 ")+format, args...)
	}
}

var filler = sync.OnceValue(func() string { return noise(1, 1_100_000) })

func (s *servers) numberIn(r *wire.Revision) int {
	if r.Content.GetSize() == 0 {
		return 0
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	block := s.blocks[r.Content.BlockHash(0)]
	return numberIn(string(block[:min(len(block), 20)]))
}

func numberIn(text string) (number int) {
	_, _ = fmt.Sscanf(text, "save %d", &number)
	return number
}

func (m *amnesia) save(name string) {
	m.saves++
	text := fmt.Sprintf("save %06d ", m.saves) + filler()[:[]int{0, 0, 5000, 300_000, 1_100_000}[m.random.IntN(5)]]
	if strings.Contains(name, "b") {
		m.log("b saves %s %d", name, m.saves)
		m.b.write(name, text)
		return
	}
	if m.unwell || m.read(name, m.editor) != nil {
		return
	}
	m.log("a saves %s %d", name, m.saves)
	editor := m.a.as(m.editor)
	if m.random.IntN(2) == 0 {
		editor.open(name, overwrite).write(text).sync().close()
	} else if _, err := m.a.stat(name + ".tmp"); errors.Is(err, syscall.ENOENT) {
		editor.open(name+".tmp", overwrite).write(text).sync().close()
		editor.rename(name+".tmp", name)
		require.NoError(m.t, m.a.SyncDir(files.Root))
	} else {
		return
	}
	m.owed, m.floor[name] = append(m.owed, text), m.saves
}

func (m *amnesia) read(name string, p files.Process) error {
	text, err := m.a.as(p).tryRead(name)
	m.log("a reads %s %d %v", name, numberIn(text), err)
	if err != nil {
		require.ErrorIs(m.t, err, syscall.EIO, name)
		return err
	}
	require.GreaterOrEqual(m.t, numberIn(text), m.floor[name], name)
	m.floor[name] = numberIn(text)
	return nil
}

func (m *amnesia) witness() string { return m.a.readPlain("index.witness") }

// crash restarts a, perhaps with an old index or none.
func (m *amnesia) crash() {
	how, lastSecond := m.random.IntN(6), m.random.IntN(2) == 0
	m.log("crash %d, in the last second %v", how, lastSecond)
	if !lastSecond {
		time.Sleep(3 * time.Second)
	}
	unsyncedLost := how == 0
	if how == 0 {
		m.a.cutPower(faultdisk.LoseAny)
	} else {
		m.a.kill()
	}
	switch {
	case how == 2:
		require.NoError(m.t, m.a.disk.Destroy("index"))
	case how > 2 && len(m.backups) > 0:
		backup := m.backups[m.random.IntN(len(m.backups))]
		require.NoError(m.t, m.a.disk.Restore(backup.Snapshot))
		m.a.fs = m.a.disk.Boot()
		unsyncedLost = backup.witness == m.witness() // With no sync since, the client cannot tell that from a power cut.
	}
	if how >= 2 { // An earlier one might send what is now quarantined, which is right but not checked here.
		m.backups = nil
	}
	m.a.start()
	sent := map[int]bool{}
	for _, r := range m.a.servers.revisions() {
		sent[m.a.servers.numberIn(r)] = true
	}
	for name, floor := range m.floor {
		if lastSecond && unsyncedLost || how >= 2 && !sent[floor] {
			m.floor[name] = 0
		}
	}
	if m.random.IntN(2) == 0 {
		m.a.connect()
	}
}

func (m *amnesia) step() {
	name := amnesiaFiles[m.random.IntN(len(amnesiaFiles))]
	switch step := m.random.IntN(26); step {
	case 0, 1, 2, 3, 4, 5, 6:
		m.save(name)
	case 7, 8, 9, 10:
		_ = m.read(name, newProcess())
	case 11, 12:
		time.Sleep(time.Duration(m.random.IntN(3000)) * time.Millisecond)
	case 13:
		time.Sleep(time.Duration(m.random.IntN(10)) * time.Millisecond)
	case 14:
		m.log("touch %s", name)
		now := time.Now()
		require.NoError(m.t, m.b.setAttr(name, files.Change{Mtime: &now}))
	case 15, 16:
		m.log("disconnect")
		m.a.disconnect()
	case 17, 18:
		m.a.disconnect()
		m.a.holdUploads = m.random.IntN(3) == 0
		m.log("connect, holding uploads %v", m.a.holdUploads)
		m.a.connect()
	case 19, 22:
		if backup, err := m.a.disk.Snapshot("index"); err == nil {
			m.log("backup")
			m.backups = append(m.backups, indexBackup{backup, m.witness()})
		}
	case 20:
		m.log("toggle full: was %v", m.unwell)
		if m.a.disk.Heal(); m.unwell {
			time.Sleep(3 * time.Second)
		} else {
			m.a.disk.Fill(0)
		}
		m.unwell = !m.unwell
	case 21:
		_, err := m.a.Evict("shared/"+name, nil)
		m.log("evict %s: %v", name, err)
	default:
		m.crash()
	}
}

func TestRandomLossesOfTheIndexShowNothingOld(t *testing.T) {
	eachOfSeeds(t, 40, func(t *testing.T, s *servers, random *rand.Rand) {
		m := &amnesia{t: t, random: random, a: s.join("A"), b: s.join("B"), editor: newEditor(), floor: map[string]int{}}
		m.b.mkdir("d")
		for _, name := range amnesiaFiles {
			m.b.write(name, "save 0")
		}
		settle(m.b, m.a)
		time.Sleep(time.Minute)
		for range 80 {
			m.step()
		}
		m.a.disk.Heal()
		m.a.resumeUploads()
		settle(m.a, m.b)
		require.NoError(t, m.a.Audit())
		require.ElementsMatch(t, append([]string{"d"}, amnesiaFiles...), slices.Collect(maps.Keys(m.a.tree())))
		require.Equal(t, brief(m.b.tree()), brief(m.a.tree()))
		sent, quarantined := map[int]int{}, map[int]bool{}
		for _, r := range s.revisions() {
			if r.WroteContent() && !r.Deleted {
				sent[s.numberIn(r)]++
			}
		}
		items, err := m.a.Quarantine().List()
		require.NoError(t, err)
		for i, text := range m.a.quarantined() {
			// A power cut can leave a finished save as a draft, and a full disk scraps of a download.
			if quarantined[numberIn(text)] = true; slices.Contains(m.owed, text) && !strings.Contains(items[i].Reason, "being written") {
				require.Zero(t, sent[numberIn(text)], "the servers have save %d: %v", numberIn(text), items[i])
			}
		}
		for _, text := range m.owed {
			require.True(t, sent[numberIn(text)] == 1 || quarantined[numberIn(text)], "save %d was sent %d times", numberIn(text), sent[numberIn(text)])
		}
	})
}
