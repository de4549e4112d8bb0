package files_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/rules/finished"
)

func TestANewLinkIsNotSentWithBytesThatItNeverHeld(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		a.write("doc", "old")
		a.wait()
		saving := a.open("doc", overwrite).write("new")
		a.play("ln doc link")
		time.Sleep(10 * time.Second)
		saving.close()
		require.Equal(t, tree{"doc": "new", "link": "new"}, requireSame(a, b))
		require.NotContains(t, s.story(), "link=old")
	})
}

func TestALinkKeepsTheLastSaveOfAFileThatIsDeletedInMidSave(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		a.write("doc", "good")
		a.wait()
		saving := a.program().open("doc", overwrite).write("half")
		a.play("ln doc link;rm doc;s")
		saving.die()
		settle(a, b)
		require.Equal(t, tree{"link": "good"}, b.tree())
	})
}

func TestAStrangersLinkIsNoSignThatASaveWasWhole(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, program := shrink(t, s)
		a.program().play("ln doc link")
		fates.Store(program.process, finished.ExitedWith(1))
		a.wait()
		require.Equal(t, []string{"doc=a long save", "link=a long save"}, s.story())
	})
}

func TestALinkIsNoSignThatASaveWasWhole(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, program := shrink(t, s)
		program.play("ln doc link")
		fates.Store(program.process, finished.ExitedWith(1))
		a.wait()
		require.Equal(t, []string{"doc=a long save", "link=a long save"}, s.story())
	})
}
