package files_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed/known"
)

func TestAnEditorThatOutlivesTheStateAndTheMemoryOverwritesNothingUnread(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b, editor := s.join("a"), s.join("b"), newEditor()
		b.write("doc", "first")
		settle(b, a)
		a.as(editor).read("doc")
		a.kill()
		require.NoError(t, errors.Join(a.disk.Destroy("."), a.outside.Destroy(".")))
		b.write("doc", "theirs")
		b.wait()
		a.comeBack()
		a.NoteEarlierRun()
		a.as(editor).write("doc", "mine")
		require.ElementsMatch(t, []string{"theirs", "mine"}, contents(requireSame(a, b)))
	})
}

func TestAStalePatchIsMadeToWhatItsProgramRead(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b, _ := stage(s, "u d/A|p d/A")
		var fault error
		if slices.Contains(contents(requireSame(a, b)), "P"+unread[1:]) {
			fault = errors.New("the conflict copy is a file that nobody wrote")
		}
		known.Fails(t, "nobody wrote", fault)
	})
}
