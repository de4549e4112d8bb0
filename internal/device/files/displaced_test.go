package files_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed/known"
)

func TestAFileThatAwaitsMendedRulesKeepsItsSavesAsItLosesItsName(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("A"), s.join("B")
		b.disconnect()
		a.write(rulesName, noise(1, 2*megabyte))
		b.write("doc", "theirs")
		for _, text := range []string{"one", "two"} {
			time.Sleep(time.Minute)
			a.write("doc", text)
		}
		b.connect()
		time.Sleep(time.Minute)
		require.Equal(t, "theirs", a.read("doc"))
		for name, text := range a.tree() {
			if text == "two" {
				require.NoError(t, a.tryLink(name, "doc.link"))
			}
		}
		a.write(rulesName, "/doc\n")
		time.Sleep(time.Minute)
		require.Equal(t, "two", a.read("doc.link"))
		require.Equal(t, []string{"one"}, a.quarantined())
		require.Equal(t, []string{"theirs"}, s.savesOfDoc())
	})
}

func TestADisplacedFileLeavesOnceItsRulesTurnOutNotToKeepIt(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("A"), s.join("B")
		b.disconnect()
		a.write(rulesName, noise(1, 2*megabyte))
		b.write("doc", "theirs")
		for _, text := range []string{"one", "two"} {
			time.Sleep(time.Minute)
			a.write("doc", text)
		}
		b.connect()
		time.Sleep(time.Minute)
		a.write(rulesName, "*.o\n")
		time.Sleep(time.Minute)
		var fault error
		if !slices.Equal([]string{"theirs", "one", "two"}, s.savesOfDoc()) {
			fault = errors.New("it stayed")
		}
		known.Fails(t, "it stayed", fault)
		require.Equal(t, []string{"one"}, a.quarantined())
		kept := slices.DeleteFunc(a.problemPaths(), func(path string) bool { return a.tree()[path] != "two" })
		require.Len(t, kept, 1, "%v", a.Status().Problems)
		require.NoError(t, a.Accept("shared/"+kept[0]))
		require.Contains(t, contents(requireSame(a, b)), "two")
	})
}

func TestALinkToAWaitingFileThatHasMovedStays(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("A"), s.join("B")
		release := a.awaitRules(b, "/d/settings\n")
		a.mkdir("d")
		a.write("d/settings", "secret")
		a.rename("d", "e")
		require.NoError(t, a.tryLink("e/settings", "doc"))
		release()
		settle(a, b)
		require.Empty(t, s.savesOfDoc())
	})
}

func TestAWaitingFileStaysIfItsDirectoryMovesOutOfARulesReach(t *testing.T) {
	for _, mover := range []string{"its author", "a colleague"} {
		t.Run(mover, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b := s.join("A"), s.join("B")
				a.mkdir("d")
				a.write("d/old", "work")
				settle(a, b)
				release := a.awaitRules(b, "/d/settings\n")
				a.write("d/settings", "secret")
				a.write("d/doc", "work")
				map[string]*member{"its author": a, "a colleague": b}[mover].rename("d", "e")
				time.Sleep(5 * time.Second)
				require.Equal(t, "secret", a.read("e/settings"))
				release()
				requireNoLeak(a, b)
				require.Equal(t, "work", b.read("e/doc"))
			})
		})
	}
}

func TestALinkToAFileThatAwaitsItsDirectorysRulesStays(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("A"), s.join("B")
		a.mkdir("d")
		a.write("d/"+rulesName, noise(1, 2*megabyte))
		time.Sleep(time.Minute)
		a.write("d/settings", "secret")
		require.NoError(t, a.tryLink("d/settings", "doc"))
		time.Sleep(time.Minute)
		a.write("d/"+rulesName, "settings\n")
		time.Sleep(time.Minute)
		require.NotContains(t, contents(b.tree()), "secret")
	})
}
