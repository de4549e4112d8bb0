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
