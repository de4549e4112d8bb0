package files_test

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/rules/finished"
	"vouch/internal/testbed/known"
	"vouch/internal/wire"
)

// eachWay requires that a scenario shows no fault without its trigger, and the known one with it.
func eachWay(t *testing.T, reason string, scenario func(t *testing.T, s *servers, isTriggered bool) (showed bool)) {
	t.Helper()
	inBubble(t, func(t *testing.T, s *servers) {
		require.False(t, scenario(t, s, false), "%s, with no trigger", reason)
	})
	inBubble(t, func(t *testing.T, s *servers) {
		var fault error
		if scenario(t, s, true) {
			fault = errors.New(reason)
		}
		known.Fails(t, reason, fault)
	})
}

// bothWays is eachWay for a fault that has been fixed.
func bothWays(t *testing.T, scenario func(t *testing.T, s *servers, isTriggered bool) (showed bool)) {
	t.Helper()
	for _, isTriggered := range []bool{false, true} {
		inBubble(t, func(t *testing.T, s *servers) {
			require.False(t, scenario(t, s, isTriggered), "triggered: %v", isTriggered)
		})
	}
}

func TestAnEditorReplacesNoUnreadSaveThoughAnOldDiskAndAllThatProgramsKnewAreLost(t *testing.T) {
	eachWay(t, "it was replaced", func(t *testing.T, s *servers, losesMemory bool) bool {
		a, b, editor, other := s.join("a"), s.join("b"), newEditor(), newEditor()
		a.write("doc", "first")
		settle(a, b)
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
		if losesMemory {
			require.NoError(t, a.outside.Destroy("."))
		}
		a.start()
		a.as(editor).write("doc", "mine")
		a.connect()
		kept := contents(requireSame(a, b))
		require.Contains(t, kept, "mine")
		return !slices.Contains(kept, unread)
	})
}

func TestALinkedFileKeepsItsNameWhenACrashTakesItsOnlyDownload(t *testing.T) {
	eachWay(t, "it is absent", func(t *testing.T, s *servers, isLinked bool) bool {
		a, b := emptiedDevice(s), s.join("B")
		b.write("doc", noise(1, megabyte))
		b.wait()
		s.terse, a.beforeFetch = true, func(wire.Hash) { time.Sleep(time.Second) }
		a.connect()
		time.Sleep(time.Second + 15*time.Millisecond) // The download has ended, and no round has followed.
		if isLinked {
			require.NoError(t, a.tryLink("doc", "link"))
		}
		a.loseStore()
		a.start()
		time.Sleep(10 * time.Second)
		_, err := a.stat("doc")
		a.connect()
		a.wait()
		require.Equal(t, briefly(noise(1, megabyte)), briefly(a.read("doc")))
		return errors.Is(err, os.ErrNotExist)
	})
}

func TestAFirstListThatTheSixthReleaseLeftUnfinishedIsNotTakenForWhole(t *testing.T) {
	eachWay(t, "it is absent", func(_ *testing.T, s *servers, isUpgraded bool) bool {
		a := emptiedDevice(s)
		a.hearOfFolder()
		if a.beginSnapshotAndLoseTheServers(); isUpgraded {
			a.PretendSixthReleaseFolders()
		}
		a.stop()
		a.start()
		_, err := a.stat("notes")
		return errors.Is(err, os.ErrNotExist)
	})
}

func TestANewFileCanBeSavedInAFolderThatWasNeverListed(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := emptiedDevice(s)
		a.hearOfFolder()
		_, err := a.stat("new") // As the kernel does before it creates one.
		if errors.Is(err, os.ErrNotExist) {
			a.write("new", "work")
			err = nil
		}
		known.Fails(t, "input/output error", err)
	})
}

func TestAMarkerFromBeforeARestartIsMarkedIfItsDataFailsLate(t *testing.T) {
	eachWay(t, "it has no mark", func(t *testing.T, s *servers, restarts bool) bool {
		a := s.join("a")
		a.disconnect()
		job := a.as(newEditor())
		fates.Store(job.process, finished.Status{Command: finished.Command{Name: "bash", Executable: "bash"}})
		writer := job.tool("render")
		writer.write("out", "half")
		time.Sleep(5 * time.Second)
		job.write("DONE", "ok")
		if time.Sleep(5 * time.Second); restarts {
			a.stop()
			a.start()
		}
		writer.exitWith(1)
		time.Sleep(time.Minute)
		a.connect()
		a.wait()
		require.Contains(t, a.problemPaths(), "out")
		return s.markOn("DONE") == ""
	})
}

func TestTakingTurnsOutlastsARestart(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		members, editors := []*member{s.join("a"), s.join("b")}, []*member{}
		for _, m := range members {
			editors = append(editors, m.as(newEditor()))
		}
		members[0].write("scene.blend", "first")
		settle(members...)
		for turn := range 4 {
			m, editor := members[turn%2], editors[turn%2]
			m.startAgain()
			editor.Core = m.Core
			editor.read("scene.blend")
			editor.write("scene.blend@", fmt.Sprint("turn ", turn))
			editor.play("mv scene.blend scene.blend1;mv scene.blend@ scene.blend;s")
			settle(members[0], members[1], members[0])
		}
		require.Len(t, requireSame(members...), 2)
		require.False(t, slices.ContainsFunc(s.revisions(), func(r *wire.Revision) bool { return r.Doubt.GetUnread() }))
	})
}

func TestAPinThatWaitsOutlastsALostIndex(t *testing.T) {
	eachWay(t, "it is not kept", func(t *testing.T, s *servers, losesIndex bool) bool {
		ana, ben := s.join("ana"), s.join("ben")
		ana.write("f", "first")
		settle(ana, ben)
		ben.keepOnDemand("")
		require.NoError(t, ben.Pin(t.Context(), "shared/f", nil))
		ana.play("rm f;s")
		if settle(ana, ben); losesIndex {
			ben.loseIndex()
			ben.comeBack()
		}
		ben.keepOnDemand("")
		ana.write("f", noise(1, 2*megabyte))
		settle(ana, ben)
		ben.disconnect()
		_, err := ben.tryRead("f")
		return err != nil
	})
}

func TestAnEditThatIsSetAsideAfterARestartCanBeCompleted(t *testing.T) {
	bothWays(t, func(t *testing.T, s *servers, restarts bool) bool {
		a, b := s.join("a"), s.join("b")
		restore := s.disaster(a, b)
		base := noise(1, 2*wire.BlockSize+1)
		a.write("doc", base)
		settle(a, b)
		b.keepOnDemand("")
		b.disconnect()
		b.open("doc", os.O_WRONLY).write(noise(2, 4096)).sync().close()
		restore()
		b.connectWithoutUploads()
		if time.Sleep(time.Minute); restarts { // It has found that the rest of its block is gone.
			b.stop()
			b.start()
		}
		b.resumeUploads()
		time.Sleep(time.Minute)
		a.connect()
		settle(a, b)
		items := b.items()
		require.Len(t, items, 1)
		item, err := b.Store().Complete(t.Context(), items[0].ID)
		return err != nil || item.IsFragment()
	})
}
