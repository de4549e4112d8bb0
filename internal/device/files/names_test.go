package files_test

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWaitDoesNotPublishTheGapInASave(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		a.write("doc", "1")
		a.rename("doc", "doc.bak")
		waited := make(chan error)
		go func() { waited <- a.Wait(t.Context()) }()
		time.Sleep(100 * time.Millisecond)
		a.write("doc", "2")
		require.NoError(t, <-waited)
		a.wait()
		require.ElementsMatch(t, []string{"doc=1", "doc.bak=1", "doc=2"}, s.story())
		require.Equal(t, s.revisions()[0].File, s.revisions()[2].File)
	})
}

func TestFileRenamedOverItsEqualSurvivesThatOnesDeletion(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		b.write("x", "same")
		b.write("y", "same")
		settle(b, a)
		b.disconnect()
		b.remove("y")
		a.rename("x", "y")
		a.wait()
		b.connect()
		require.Equal(t, tree{"y": "same"}, requireSame(a, b))
	})
}

func TestReaderOfARolledBackFileIsStaleOnceItsOwnSaveReturns(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		a.write("doc", "1")
		time.Sleep(time.Minute)
		old, err := a.disk.Snapshot(".")
		require.NoError(t, err)
		a.write("doc", "2")
		a.wait()
		a.stop()
		require.NoError(t, a.disk.Restore(old))
		a.start()
		editor := a.as(newEditor())
		require.Equal(t, "1", editor.read("doc"))
		a.connect()
		a.wait()
		editor.replace("doc", "1, edited")
		require.Equal(t, []string{"1, edited", "2"}, contents(requireSame(a)))
	})
}

func TestOpenByANameThatTheFileHasJustLostMakesTheReaderStale(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		a.disconnect()
		a.write("doc", "mine")
		b.write("doc", "theirs")
		b.wait()
		editor := a.as(newEditor())
		attr, err := editor.Resolve("shared/doc")
		require.NoError(t, err)
		a.connect()
		a.wait()
		handle, err := a.OpenFile(editor.process, attr.Node, os.O_RDONLY)
		require.NoError(t, err)
		a.Release(handle)
		editor.write("doc", "mine, edited")
		require.Equal(t, []string{"mine, edited", "theirs"}, contents(requireSame(a, b)))
	})
}

func TestMoveBeatsDelete(t *testing.T) {
	for name, change := range map[string]func(m *member){
		"delete":          func(m *member) { m.remove("x") },
		"copy and delete": func(m *member) { m.write("y", "work"); m.remove("x") },
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b := s.join("a"), s.join("b")
				a.write("x", "work")
				settle(a, b)
				b.disconnect()
				change(b)
				a.rename("x", "y")
				a.wait()
				b.connect()
				require.Equal(t, tree{"y": "work"}, requireSame(a, b))
			})
		})
	}
}

func TestNamesDoNotGoMissingDuringARebuild(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		a.mkdir("d")
		a.write("d/doc", "1")
		a.wait()
		for _, look := range []func(){
			func() { require.Equal(t, "1", a.read("d/doc")) },
			func() { require.Len(t, a.list("d"), 1) },
		} {
			a.stop()
			require.NoError(t, a.disk.Destroy("index"))
			a.start()
			connected := make(chan struct{})
			time.AfterFunc(100*time.Millisecond, func() { a.connect(); close(connected) })
			look()
			<-connected
			a.wait()
		}
	})
}

func TestStaleSaveKeepsTheNameWhileItsProgramReopensIt(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		editor := a.as(newEditor())
		editor.write("doc", "5")
		settle(a, b)
		b.write("doc", "6")
		settle(b, a)
		editor.replace("doc", "mine")
		time.Sleep(time.Second)
		require.Equal(t, tree{"doc": "mine"}, editor.tree())
		require.Equal(t, "6", requireSame(a, b)["doc"])
	})
}

func TestEditDoesNotEraseACopyThatMergedIntoTheMovedFile(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		a.write("x", "work")
		settle(a, b)
		b.disconnect()
		b.write("y", "work")
		b.write("x", "edited")
		a.rename("x", "y")
		a.wait()
		b.connect()
		require.Equal(t, []string{"edited", "work"}, contents(requireSame(a, b)))
	})
}

func TestLockPatternsBelowTheTopAreSaidToHaveNoEffect(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		a.mkdir("d")
		a.write("d/.vouchlocks", "*.o")
		require.Contains(t, a.Status().Problems[0].Message, "no effect")
		a.rename("d/.vouchlocks", ".vouchlocks")
		require.Empty(t, a.Status().Problems)
	})
}
