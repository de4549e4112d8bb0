package files_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/doubt"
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
	for _, online := range []bool{true, false} {
		inBubble(t, func(t *testing.T, s *servers) {
			a, b := s.join("a"), s.join("b")
			b.write("doc", "the first")
			settle(b, a)
			editor := a.as(newEditor())
			editor.read("doc")
			b.write("doc", "a longer one of theirs")
			if settle(b, a); !online {
				a.disconnect()
			}
			editor.patchDoc(4, "F")
			if !online {
				a.connect()
				kept := contents(requireSame(a, b))
				var fault error
				if !slices.Contains(kept, "the First") {
					fault = errors.New("it mixes two revisions")
				}
				known.Fails(t, "it mixes", fault)
				require.ElementsMatch(t, []string{"a longer one of theirs", "a loFger one of theirs"}, kept)
				require.Equal(t, doubt.Mixed, s.revisions()[2].Doubt.GetReason())
				return
			}
			time.Sleep(time.Minute)
			require.ElementsMatch(t, []string{"a longer one of theirs", "the First"}, contents(requireSame(a, b)))
			editor.patchDoc(0, "T")
			require.ElementsMatch(t, []string{"a longer one of theirs", "the First", "The First"}, contents(requireSame(a, b)))
		})
	}
}
