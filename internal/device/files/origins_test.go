package files_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestASlowSaveStillHoldsTheColleaguesContentThatItsProgramRead(t *testing.T) {
	for _, save := range []string{"rm d/A;s;w d/A", "mv d/A d/A~;s;s;w d/A;rm d/A~", "w d/A.tmp;rm d/A;s;mv d/A.tmp d/A"} {
		inBubble(t, func(t *testing.T, s *servers) {
			a, b, _ := stage(s, "|")
			old, current, other := a.as(newEditor()), a.as(newEditor()), a.as(newEditor())
			old.read("d/A")
			b.play("u d/A")
			settle(b, a)
			other.read("d/A")
			current.play("r d/A;" + save)
			other.write("d/A", "built on theirs")
			old.write("d/A", "stale")
			got := requireSame(a, b)
			require.Equal(t, "built on theirs", got["d/A"], save)
			require.Len(t, b.Conflicts(), 1, save)
		})
	}
}

func TestAColleaguesUndoingOfASaveLeavesItsProgramStale(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		editor, reader := a.as(newEditor()), a.as(newEditor())
		b.write("doc", "good")
		settle(b, a)
		editor.read("doc")
		reader.read("doc")
		editor.write("doc", "bad")
		settle(a, b)
		b.as(newEditor()).write("doc", "good")
		settle(b, a)
		editor.write("doc", "bad again")
		require.Equal(t, "good", requireSame(a, b)["doc"])
		reader.write("doc", "better")
		require.Equal(t, []string{"bad again", "better"}, contents(requireSame(a, b)))
	})
}

func TestAColleaguesMoveSetsNoProgramsOfOneDeviceAgainstEachOther(t *testing.T) {
	for _, name := range []string{"d/A", "own"} {
		inBubble(t, func(t *testing.T, s *servers) {
			a, b, _ := stage(s, "w own||")
			first, second := a.as(newEditor()), a.as(newEditor())
			first.read(name)
			second.write(name, "second")
			settle(a, b)
			b.rename(name, "moved")
			settle(b, a)
			first.write("moved", "first")
			require.Equal(t, "first", requireSame(a, b)["moved"])
		})
	}
}

func TestADirectoryThatAStaleProgramPutsAsideLeavesItsNameFree(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		s.join("c").write(".vouchignore", "*.bak\n")
		a, b, _ := stage(s, "|")
		program := a.as(newEditor())
		program.read("d/A")
		b.play("u d/A")
		settle(b, a)
		program.rename("d", "d.bak")
		time.Sleep(time.Second)
		require.NoError(t, program.tryMkdir("d"))
		program.play("w d/A;rm d.bak")
		time.Sleep(time.Minute)
		require.Subset(t, contents(requireSame(a, b)), []string{unread, "step 0 of a"})
	})
}

func TestAFileThatLeavesAndComesBackStillHoldsTheColleaguesContent(t *testing.T) {
	for _, play := range []string{
		"u d/A|rm d/A;s;u d/A", "u d/A|rm d;s;md d;u d/A", "u d/A|mv d/A d/A~;s;s;u d/A;rm d/A~", "u d/A|u d/C;rm d/A;s;mv d/C d/A",
		"u d/A|md g;u g/A;mv d f;mv g d;rm f", "rm d/A;s;u d/A|rm d/A;s;u d/A",
	} {
		for _, save := range []string{"w d/A", "w d/A.tmp;mv d/A.tmp d/A"} {
			inBubble(t, func(t *testing.T, s *servers) {
				theirs, commands, _ := strings.Cut(play, "|")
				a, b, _ := stage(s, "|")
				old, current, later := a.as(newEditor()), a.as(newEditor()), a.as(newEditor())
				old.read("d/A")
				b.play(theirs)
				settle(b, a)
				current.read("d/A")
				a.play(commands)
				settle(a, b)
				later.read("d/A")
				for range 2 {
					old.play(save)
					time.Sleep(time.Minute)
					require.Equal(t, unread, requireSame(a, b)["d/A"], "%s|%s", play, save)
				}
				current.write("d/A", "built on theirs")
				later.write("d/A", "built on that")
				require.Equal(t, "built on that", requireSame(a, b)["d/A"], "%s|%s", play, save)
				require.Len(t, b.Conflicts(), 1, "%s|%s", play, save)
			})
		}
	}
}

func TestAStaleProgramsNewFileAtTheOldPathDoesNotMakeItCurrent(t *testing.T) {
	eachPlay(t, map[string]string{
		"moved over theirs":    "w d/A|mv d/A d/C||w d/A;mv d/A d/C||w d/C",
		"and their later move": "w d/A|mv d/A d/C||w d/A|mv d/C d/A|w d/A",
	}, requireTurnsKeepUnread)
}

func TestAFileThatReplacesItsEqualStillHoldsTheColleaguesContent(t *testing.T) {
	for _, commands := range []string{"u d/C;s;mv d/C d/A", "u d/C;s;rm d/A;mv d/C d/A", "u d/C;s;ln d/C d/D;s;mv d/D d/A"} {
		inBubble(t, func(t *testing.T, s *servers) {
			a, b, _ := stage(s, "|")
			old, current := a.as(newEditor()), a.as(newEditor())
			old.read("d/A")
			b.play("u d/A")
			settle(b, a)
			current.read("d/A")
			a.play(commands + ";rm d/C")
			settle(a, b)
			a.kill()
			a.comeBack()
			a.as(old.pid()).write("d/A", "stale")
			require.Equal(t, unread, requireSame(a, b)["d/A"], commands)
			a.as(current.pid()).write("d/A", "built on theirs")
			require.Equal(t, "built on theirs", requireSame(a, b)["d/A"], commands)
			require.Len(t, b.Conflicts(), 1, commands)
		})
	}
}

func TestALinkThatIsChangedHereGuardsOnlyAColleaguesContent(t *testing.T) {
	for _, commands := range []string{
		"sl g l.tmp;mv l.tmp l", "rm l;s;sl g l", "mv l old;sl g l", "sl g k;x k l", "sl g k;rm l;ln k l", "rm l;mv g l", "rm d/A;sl ../g/A d/A",
	} {
		for theirs, want := range map[string]string{"": "step 0 of a", "u l/A": unread} {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b, _ := stage(s, "|")
				editor := a.as(newEditor())
				editor.play("r l/A")
				a.play("md g;w g/A;" + commands)
				settle(a, b)
				b.play(theirs)
				settle(b, a)
				a.kill()
				a.comeBack()
				a.as(editor.pid()).play("w l/A")
				requireSame(a, b)
				require.Equal(t, want, b.read(b.resolve("l/A", true)), commands)
				require.Equal(t, theirs != "", len(b.Conflicts()) > 0, commands)
			})
		}
	}
}

func TestTextThatIsTakenFromAnUnfinishedSaveOverwritesNothingUnread(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b, _ := stage(s, "|")
		filter, copier := a.as(newEditor()), a.as(newEditor())
		output := filter.open("x", overwrite).write(filter.read("d/A") + ", filtered")
		text := copier.read("x")
		output.close()
		b.play("u d/A")
		settle(b, a)
		copier.write("d/A", text)
		require.Equal(t, unread, requireSame(a, b)["d/A"])
	})
}

func TestAProgramKnowsTheNewPathsInADirectoryThatItMoves(t *testing.T) {
	for _, before := range []string{"", "rm d/A;s;w d/A;s;"} {
		for _, save := range []string{"mv g/A g/A~;w g/A;rm g/A~", "rm g/A;w g/A", "rm g/A"} {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b, _ := stage(s, "|")
				editor := a.as(newEditor())
				editor.play("r d/A;" + before + "mv d g")
				settle(a, b)
				b.play("rm g/A;s;u g/A")
				settle(b, a)
				a.as(editor.pid()).play(save)
				time.Sleep(time.Minute)
				require.Equal(t, unread, requireSame(a, b)["g/A"], before+save)
			})
		}
	}
}

func TestAnEditorStaysStaleWhenItsOwnTextPassesThroughThePath(t *testing.T) {
	for _, theirs := range []string{"u d/A", "rm d/A;s;u d/A"} {
		for _, back := range []string{"u d/A", "rm d/A;u d/A", "rm d/A;s;u d/A"} {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b, _ := stage(s, "|")
				editor := a.as(newEditor())
				old := editor.read("d/A")
				b.play(theirs)
				settle(b, a)
				a.as(newEditor()).play("rm d/A;s")
				a.as(newEditor()).write("d/A", old)
				time.Sleep(time.Second)
				a.as(newEditor()).play(back + ";s")
				editor.write("d/A", "stale")
				require.Equal(t, unread, requireSame(a, b)["d/A"], "%s|%s", theirs, back)
			})
		}
	}
}
