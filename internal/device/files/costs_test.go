package files_test

import (
	"bytes"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/rules/finished"
	core "vouch/internal/device/tree"
	"vouch/internal/disk"
)

// The limit is a little above what was counted. Whoever raises it should time an untar first.
func TestWhatEachUnpackedFileCosts(t *testing.T) {
	const count, mostDiskCalls = 1000, 12
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		a.wait()
		a.disconnect()
		tar, calls := a.tool("tar"), a.disk.Ops()
		for i := range count {
			tar.open(fmt.Sprint("source", i, ".go"), overwrite).write("package a").close()
			time.Sleep(997 * time.Microsecond)
		}
		require.LessOrEqual(t, a.disk.Ops()-calls, count*mostDiskCalls)
	})
}

// meter counts what a device asks of its disk.
type meter struct {
	disk.FS
	mu      sync.Mutex
	changes []byte // To the index.
	fsyncs  int
}

type meteredFile struct {
	disk.File
	meter   *meter
	isIndex bool
}

func metered(m *member) *meter {
	counts := new(meter)
	m.stop()
	m.wrap = func(fsys disk.FS) disk.FS { counts.FS = fsys; return counts }
	m.start()
	m.connect()
	m.wait()
	time.Sleep(time.Minute)
	counts.reset()
	return counts
}

func (m *meter) note(change []byte, fsyncs int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.changes, m.fsyncs = append(m.changes, change...), m.fsyncs+fsyncs
}

// reset returns the counts so far.
func (m *meter) reset() (changes []byte, fsyncs int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	changes, fsyncs, m.changes, m.fsyncs = m.changes, m.fsyncs, nil, 0
	return changes, fsyncs
}

func (m *meter) OpenFile(name string, flag int, perm fs.FileMode) (disk.File, error) {
	file, err := m.FS.OpenFile(name, flag, perm)
	if err != nil {
		return nil, err
	}
	return meteredFile{file, m, strings.HasPrefix(name, "index/main")}, nil
}

func (m *meter) SyncDir(name string) error { m.note(nil, 1); return m.FS.SyncDir(name) }
func (f meteredFile) Sync() error          { f.meter.note(nil, 1); return f.File.Sync() }

func (f meteredFile) WriteAt(p []byte, offset int64) (int, error) {
	const kindAt, change = 12, 3
	if f.isIndex && len(p) > kindAt && p[kindAt] == change {
		f.meter.note(p, 0)
	}
	return f.File.WriteAt(p, offset)
}

// timesRecorded counts the writes of a file's entry among some changes to an index with one folder.
func timesRecorded(changes []byte, file uint64) int {
	return bytes.Count(changes, core.Table('e').In(new(core.Folder), file))
}

func TestHowOftenASmallFileIsRecorded(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		writer, reader := metered(a), metered(b)
		a.write("note.txt", "new")
		a.wait()
		time.Sleep(10 * time.Millisecond)
		arrival, _ := reader.reset()
		require.Equal(t, "new", b.read("note.txt"))
		time.Sleep(time.Second)
		durable, fsyncs := reader.reset()
		time.Sleep(time.Minute)
		tidied, _ := reader.reset()
		saved, _ := writer.reset()

		file := s.revisions()[0].File
		for _, step := range [][]byte{arrival, durable, tidied} {
			require.Equal(t, 1, timesRecorded(step, file))
		}
		require.LessOrEqual(t, timesRecorded(saved, file), 7)
		require.LessOrEqual(t, fsyncs, 5, "for a lone arrival that is read at once")
	})
}

func TestHowOftenAFileOfARunIsRecorded(t *testing.T) {
	// It is recorded as it is made, finished, answered, applied and tidied. A copier's is queued later, by itself.
	for program, most := range map[string]int{"render": 5, "tar": 6} {
		inBubble(t, func(t *testing.T, s *servers) {
			m := s.join("a")
			writer, a := metered(m), mount(m, true)
			a.wait()
			j := a.job(a.member, program)
			j.saveMany(a.directory(""), "file", 40)
			j.end(finished.ExitedWith(0))
			time.Sleep(time.Minute)
			changes, _ := writer.reset()
			require.LessOrEqual(t, timesRecorded(changes, s.revisions()[20].File), most, program)
		})
	}
}

func TestABodyThatAnUpdateBroughtInVainIsFreed(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		a.write("note.txt", "first")
		a.wait()
		b.wait()
		b.disconnect()
		a.write("note.txt", "second")
		a.wait()
		b.remove("note.txt")
		b.connect()
		b.wait()
		time.Sleep(time.Minute)
		require.Equal(t, "second", b.read("note.txt"))
		bodies, err := b.disk.Files("store")
		require.NoError(t, err)
		require.Len(t, slices.DeleteFunc(bodies, func(name string) bool { return strings.HasSuffix(name, "anchor") }), 1)
	})
}
