package files_test

import (
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/doubt"
	"vouch/internal/sim/faultdisk"
	"vouch/internal/wire"
)

// Each device has one editor at a time, so whatever a save replaces, its editor must have read or saved.
func TestRandomSavesOnOldDisksReplaceOnlyWhatTheirEditorsKnew(t *testing.T) {
	eachOfSeeds(t, 100, func(t *testing.T, s *servers, random *rand.Rand) {
		a, b := s.join("a"), s.join("b")
		r := &writingRoom{t: t, random: random, members: []*member{a, b}, baseOf: map[string]string{}, isDawdling: true}
		r.members[random.IntN(2)].write(roomDoc, "first")
		settle(a, b)
		r.writers = []*roomWriter{r.open(a), r.open(b)}
		var backup *faultdisk.Snapshot
		for range 6 + random.IntN(24) {
			w := r.writers[random.IntN(3)/2]
			switch roll := random.IntN(10); {
			case roll < 5:
				r.save(w)
			case roll < 7:
				ended.Store(w.process, true)
				*w = *r.open(w.m)
			case roll == 7 && a.online.Load():
				t.Log("a disconnects")
				a.disconnect()
			case roll == 7:
				t.Log("a connects")
				a.connect()
			default:
				if a.kill(); backup == nil || random.IntN(4) == 0 {
					t.Log("a is backed up")
					backup = a.backUp()
				} else {
					t.Log("a is put back")
					require.NoError(t, a.disk.Restore(backup))
				}
				if a.start(); random.IntN(2) == 0 {
					r.save(r.writers[0])
				}
				t.Log("a connects")
				a.connect()
			}
			r.pause()
		}
		a.connect()
		time.Sleep(time.Minute)
		requireSame(a, b)

		heads := map[uint64]*wire.Revision{}
		for _, revision := range s.revisions() {
			before := heads[revision.File]
			heads[revision.File] = revision
			require.Empty(t, doubt.Of(revision), "%s is marked: %q", s.text(revision.Content), s.story())
			if before == nil || before.Deleted || revision.Deleted || isSpare(string(revision.Place.Name)) {
				continue
			}
			known, replaced := s.text(revision.Content), s.text(before.Content)
			for known != "" && known != replaced {
				known = r.baseOf[known]
			}
			require.Equal(t, replaced, known, "%s replaced it unread: %q", s.text(revision.Content), s.story())
		}
	})
}

func TestAnEditorDoesNotContinueAnothersConflictCopyOnAnOldDisk(t *testing.T) {
	for _, restarts := range []int{0, 1} {
		inBubble(t, func(t *testing.T, s *servers) {
			a, b, editor := s.join("a"), s.join("b"), newEditor()
			a.write("doc", "first")
			settle(a, b)
			other := newEditor()
			a.as(other).read("doc")
			b.write("doc", "theirs")
			settle(b, a)
			a.as(other).write("doc", unread)
			time.Sleep(100 * time.Millisecond) // It is a conflict copy on the servers, and has yet to leave its name here.
			a.kill()
			backup := a.backUp()
			a.comeBack()
			require.Equal(t, "theirs", a.as(editor).read("doc"))
			a.kill()
			require.NoError(t, a.disk.Restore(backup))
			for range restarts {
				a.start()
				a.kill()
			}
			a.start()
			a.as(editor).write("doc", "mine")
			a.connect()
			require.ElementsMatch(t, []string{unread, "mine"}, contents(requireSame(a, b)))
		})
	}
}

func TestAnEditorFollowsItsOwnSaveThatAnOldDiskLacksWithNoMark(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b, editor := s.join("a"), s.join("b"), newEditor()
		b.write("doc", "first")
		settle(b, a)
		a.as(editor).read("doc")
		a.disconnect()
		a.as(editor).replace("doc", "second")
		time.Sleep(time.Minute)
		backup := a.backUp()
		a.connect()
		a.as(editor).replace("doc", "third")
		a.wait()
		a.kill()
		require.NoError(t, a.disk.Restore(backup))
		a.start()
		a.as(editor).replace("doc", "fourth")
		a.connect()
		require.Equal(t, tree{"doc": "fourth"}, requireSame(a, b))
		for _, revision := range s.revisions() {
			require.Empty(t, doubt.Of(revision))
		}
	})
}

func TestAProgramsOwnAppendLeavesItCurrentOnAnOldDisk(t *testing.T) {
	for _, isBefore := range []bool{true, false} {
		inBubble(t, func(t *testing.T, s *servers) {
			a, b, job := s.join("a"), s.join("b"), newEditor()
			addRow := func(now bool) {
				if now {
					a.as(job).open("results", os.O_WRONLY|os.O_APPEND).write("row").sync().close()
				}
				time.Sleep(time.Minute)
			}
			a.as(job).write("results", "header")
			addRow(isBefore)
			backup := a.backUp()
			a.write("unrelated", "text")
			a.wait()
			a.kill()
			require.NoError(t, a.disk.Restore(backup))
			a.start()
			connectInTurn(a)
			addRow(!isBefore)
			a.as(job).write("results", "final")
			require.Equal(t, tree{"results": "final", "unrelated": "text"}, requireSame(a, b))
		})
	}
}
