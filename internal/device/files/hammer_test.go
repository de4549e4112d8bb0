package files_test

import (
	"context"
	"io/fs"
	"math/rand/v2"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/files"
	"vouch/internal/device/rules/finished"
)

// hammer makes calls of every kind with no regard for what they return, except
// that what it reads must be made of what was written.
func hammer(m *member, random *rand.Rand) {
	name := func() string {
		return []string{"", "", "d/", "e/", "d/e/"}[random.IntN(5)] + []string{"a", "b", "d", "e", "a-journal", "x.o"}[random.IntN(6)]
	}
	for range 60 {
		switch target := name(); random.IntN(20) {
		case 0, 1:
			_ = m.tryMkdir(path.Dir(target + "/"))
		case 2:
			_ = m.tryRemoveAll(target)
		case 3, 4, 5:
			_ = m.tryRename(target, name(), files.RenameMode(random.IntN(3)))
		case 6:
			_ = m.tryLink(target, name())
		case 7:
			mode, size := fs.FileMode(0o600), int64(random.IntN(2)*100)
			_ = m.setAttr(target, files.Change{Mode: &mode, Size: &size})
		case 8:
			_ = m.Accept("shared/" + target)
		case 9:
			_ = m.Discard("shared/" + target)
		case 10:
			m.Status()
			_, _ = m.Evict("shared/"+target, nil)
		case 11:
			time.Sleep(time.Duration(random.IntN(600)) * time.Millisecond)
		default:
			useFile(m, random, target)
		}
	}
}

func useFile(m *member, random *rand.Rand, name string) {
	ctx := context.Background()
	f, err := m.tryOpen(name, []int{os.O_RDONLY, os.O_RDWR, os.O_RDWR | os.O_CREATE, os.O_RDWR | os.O_CREATE | os.O_TRUNC}[random.IntN(4)])
	if err != nil {
		return
	}
	texts := []string{databaseHeader, journalHeader, "text", strings.Repeat("large", 60_000)}
	for range random.IntN(4) {
		switch random.IntN(5) {
		case 0:
			text, _ := f.readAll()
			if slices.ContainsFunc([]byte(text), func(b byte) bool { return strings.IndexByte(databaseHeader+journalHeader+"textlarge", b) < 0 }) {
				m.t.Errorf("%s holds bytes that nobody wrote", name)
			}
		case 1:
			_ = m.Sync(f.handle)
		case 2:
			time.Sleep(time.Duration(random.IntN(5)) * time.Millisecond)
		default:
			_ = m.Write(ctx, f.process, f.handle, []byte(texts[random.IntN(len(texts))]), int64(random.IntN(2)*5000))
		}
	}
	closer := files.Closer{Process: f.process}
	if random.IntN(8) == 0 {
		closer.Status = finished.KilledBy(finished.Kill)
	}
	_ = m.Flush(f.handle, closer)
	m.Release(f.handle)
	m.Forget(f.node, 1)
}

func TestConcurrentCallsKeepTheCoreConsistent(t *testing.T) {
	eachSeed(t, func(t *testing.T, s *servers, random *rand.Rand) {
		a, b := s.join("a"), s.join("b")
		a.write(".vouchignore", "*.o\n")
		settle(a, b)
		var programs sync.WaitGroup
		for _, m := range []*member{a, a, a, b, b} {
			own := rand.New(rand.NewPCG(random.Uint64(), 0))
			programs.Go(func() { hammer(m.as(newEditor()), own) })
		}
		programs.Wait()
		settle(a, b)
		for _, m := range []*member{a, b} {
			synctest.Wait()
			require.NoError(t, m.Audit())
			require.Zero(t, m.Status().Open)
			require.Zero(t, m.Status().Repaired, "healthy bytes were taken for damage")
			m.kill()
			m.start()
			m.connect()
			require.NoError(t, m.Audit())
			settle(a, b)
			synctest.Wait()
			m.tree()
			require.Zero(t, m.Status().Repaired, "healthy bytes were taken for damage")
		}
		for range 3 { // What one held back comes to the other later.
			for _, m := range []*member{a, b} {
				for _, entry := range m.list("") {
					_ = m.tryRemoveAll(entry.Name)
				}
				settle(a, b)
			}
		}
		require.Empty(t, requireSame(a, b))
	})
}
