package files_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/files"
	"vouch/internal/sim/faultdisk"
)

// relapse is a device whose index and drafts are put back from one backup, over whatever it has saved since.
type relapse struct {
	t      *testing.T
	random *rand.Rand
	a, b   *member
	saves  []string // Every save that a synced and closed.
	open   *openFile
	texts  int
}

var relapseFiles = []string{"a0", "a1", "b0", "b1"}

func (r *relapse) text(size int) string {
	r.texts++
	return fmt.Sprintf("text %06d ", r.texts) + filler()[:size]
}

func (r *relapse) finish(f *openFile) {
	saved, err := f.sync().readAll()
	require.NoError(r.t, err)
	f.close()
	r.saves = append(r.saves, saved)
}

func (r *relapse) step() {
	synctest.Wait()
	a, name, size := r.a, relapseFiles[r.random.IntN(len(relapseFiles))], []int{0, 300_000}[r.random.IntN(2)]
	step := r.random.IntN(16)
	if *trace {
		r.t.Logf("step %d on %s, size %d, after text %d", step, name, size, r.texts)
	}
	attr, absent := a.stat(name)
	switch {
	case step < 2:
		r.finish(a.open(name, os.O_RDWR|os.O_CREATE|os.O_TRUNC).write(r.text(size)))
	case step < 3:
		r.finish(a.open(name+".tmp", os.O_RDWR|os.O_CREATE|os.O_TRUNC).write(r.text(size)))
		a.rename(name+".tmp", name)
	case step < 7 && absent == nil:
		f, at := a.open(name, os.O_RDWR), []int64{r.random.Int64N(attr.Size + 1), attr.Size}[r.random.IntN(2)]
		if _, err := f.readAll(); err != nil { // It is on demand, and offline.
			f.close()
			return
		}
		if step == 6 {
			_, err := a.SetAttr(r.t.Context(), f.process, f.node, files.Change{Size: &at, Handle: f.handle})
			require.NoError(r.t, err)
		}
		r.finish(f.seek(at).write(r.text(0)))
	case step == 7 && absent == nil:
		a.remove(name)
	case step == 8 && r.open == nil:
		r.open = a.open(fmt.Sprint("slow", r.texts), os.O_RDWR|os.O_CREATE).write(r.text(size)).sync()
	case step == 8:
		r.finish(r.open.write(r.text(0)))
		r.open = nil
	case step == 9:
		r.b.write(name, r.text(size))
	case step == 10:
		a.disconnect()
	case step == 11 && r.random.IntN(2) == 0:
		a.connect()
	case step == 12 && absent == nil && a.Status().Pending == 0:
		_, _ = a.Evict(a.full(name), nil)
	default:
		time.Sleep([]time.Duration{time.Millisecond, 100 * time.Millisecond, time.Second, 15 * time.Second}[r.random.IntN(4)])
	}
}

// stored returns what the files under store/ and files/ hold.
func (m *member) stored() (texts []string) {
	m.fs = m.disk.Boot()
	for _, directory := range []string{"store", "files"} {
		names, err := m.disk.Files(directory)
		require.NoError(m.t, err)
		for _, name := range names {
			texts = append(texts, m.readPlain(name))
		}
	}
	return texts
}

func TestRandomRestoresOfIndexAndDraftsLoseNothingThatIsLeft(t *testing.T) {
	eachOfSeeds(t, 60, func(t *testing.T, s *servers, random *rand.Rand) {
		r := &relapse{t: t, random: random, a: s.join("A"), b: s.join("B")}
		a := r.a
		r.b.write("b0", r.text(300_000))
		r.b.write("b1", r.text(300_000))
		settle(r.b, a)
		for range random.IntN(12) {
			r.step()
		}
		synctest.Wait()
		var backups []*faultdisk.Snapshot
		for _, name := range []string{"index", "drafts", "index.witness"}[:2+random.IntN(2)] {
			backup, err := a.disk.Snapshot(name)
			require.NoError(t, err)
			backups = append(backups, backup)
		}
		if *trace {
			t.Logf("backup of %d parts", len(backups))
		}
		if random.IntN(3) > 0 {
			a.disconnect()
		}
		for range 1 + random.IntN(12) {
			r.step()
		}
		synctest.Wait()
		if r.open == nil && random.IntN(2) == 0 {
			a.stop()
		}
		a.kill()
		var err error
		for _, backup := range backups {
			err = errors.Join(err, a.disk.Restore(backup))
		}
		require.NoError(t, err)
		left := a.stored()
		if a.start(); random.IntN(2) == 0 { // The next start must know what this one found.
			time.Sleep(time.Duration(random.IntN(20)) * time.Second)
			a.kill()
			a.start()
		}
		a.connect()
		settle(a, r.b)

		kept := a.quarantined()
		for _, revision := range s.revisions() {
			kept = append(kept, s.text(revision.Content))
		}
		for i, saved := range r.saves {
			require.True(t, slices.Contains(kept, saved) || !slices.Contains(left, saved), "save %d is lost: %.12q, %s", i, saved, briefly(saved))
		}
		require.NoError(t, a.Audit())
		shown := a.tree()
		for name, text := range r.b.tree() {
			require.Equal(t, briefly(text), briefly(shown[name]), name)
		}
	})
}

func TestARestoreThatStartsOnAFullDiskIsRememberedAcrossACrash(t *testing.T) {
	for _, full := range []string{"", "orphans", "orphans.edited"} {
		inBubble(t, func(t *testing.T, s *servers) {
			a := s.join("a")
			a.write("doc", "sent")
			time.Sleep(time.Minute)
			index, indexErr := a.disk.Snapshot("index")
			drafts, err := a.disk.Snapshot("drafts")
			require.NoError(t, errors.Join(indexErr, err))
			a.disconnect()
			a.open("doc", overwrite).write("first").sync().close()
			a.open("doc", overwrite).write("second").sync().close()
			require.NoError(t, errors.Join(a.disk.Restore(index), a.disk.Restore(drafts)))
			a.stop()
			a.disk.Fail(faultdisk.Failure{Calls: faultdisk.Writes | faultdisk.Creates, Under: full, Err: syscall.ENOSPC})
			a.start()
			if time.Sleep(5 * time.Second); full == "" {
				a.disk.Heal()
				time.Sleep(time.Minute)
			}
			a.kill()
			a.disk.Heal()
			a.comeBack()
			require.ElementsMatch(t, []string{"first", "second"}, a.quarantined(), full)
		})
	}
}
