package files_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/rules/finished"
	"vouch/internal/sim/faultdisk"
)

func (m *member) goBackTo(backup *faultdisk.Snapshot) {
	m.kill()
	require.NoError(m.t, m.disk.Restore(backup))
	m.start()
	connectInTurn(m)
}

func TestAnEditorThatIsCurrentOnAnOldDiskMayReplaceItsDevicesNextSave(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, editor := s.join("a"), newEditor()
		a.write("doc", "first")
		a.wait()
		backup := a.backUp()
		a.write("unrelated", "text")
		a.as(editor).read("doc")
		a.wait()
		a.goBackTo(backup)
		a.as(editor).read("doc")
		a.write("doc", "formatted")
		a.as(editor).replace("doc", "mine")
		require.Equal(t, tree{"doc": "mine", "unrelated": "text"}, requireSame(a))
	})
}

func TestAnEditorWhoseUnsentSaveWentWithTheDiskSavesAgainWithNoConflict(t *testing.T) {
	for _, sent := range [][]string{nil, {"second"}, {"second", "third"}} {
		for _, raced := range []bool{false, true} {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b, editor := s.join("a"), s.join("b"), newEditor()
				b.write("doc", "first")
				settle(b, a)
				a.as(editor).read("doc")
				backup := a.backUp()
				for _, text := range sent {
					a.as(editor).write("doc", text)
					a.wait()
				}
				a.disconnect()
				a.as(editor).write("doc", "lost")
				time.Sleep(time.Minute)
				want := []string{"mine"}
				if b.wait(); raced {
					b.write("doc", unread)
					b.wait()
					want = append(want, unread)
				}
				a.goBackTo(backup)
				a.as(editor).write("doc", "mine")
				require.ElementsMatch(t, want, contents(requireSame(a, b)), "after %q", sent)
			})
		}
	}
}

func TestASaveThatWasMadeOnAnOldDiskAndLostWithItStandsForNoLaterOne(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, editor := s.join("a"), newEditor()
		a.write("doc", "first")
		a.wait()
		backup := a.backUp()
		a.write("doc", unread)
		a.wait()
		a.kill()
		require.NoError(t, a.disk.Restore(backup))
		a.start()
		require.Equal(t, "first", a.as(editor).read("doc"))
		a.as(editor).write("doc", "lost")
		time.Sleep(time.Minute)
		a.goBackTo(backup)
		a.as(editor).write("doc", "mine")
		require.ElementsMatch(t, []string{unread, "mine"}, contents(requireSame(a)))
	})
}

func TestASaveThatIsSealedAtACrashKeepsItsTurn(t *testing.T) {
	sent := 0
	for operations := range 8 {
		inBubble(t, func(t *testing.T, s *servers) {
			a := s.join("a")
			for _, text := range []string{"the first", "the second", "the third", "the fourth"} {
				a.write("doc", text)
				a.wait()
			}
			writer := a.as(newEditor())
			fates.Store(writer.process, finished.Status{})
			writer.write("doc", "short")
			time.Sleep(10 * time.Millisecond)
			a.disconnect()
			a.disk.KillAfter(operations)
			fates.Store(writer.process, finished.ExitedWith(0))
			time.Sleep(10 * time.Millisecond)
			a.disk.KillAfter(0)
			a.kill()
			a.start()
			a.write("DONE", "marker")
			a.connect()
			if a.wait(); a.Status().Held == 0 {
				require.Equal(t, []string{"doc=short", "DONE=marker"}, s.story()[4:], "after %d operations", operations)
				sent++
			}
		})
	}
	require.Positive(t, sent)
}
