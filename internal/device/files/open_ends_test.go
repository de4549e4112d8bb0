package files_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed/known"
)

// silence is the fault of half a file that has reached a colleague with no mark.
func silence(s *servers, a, b *member, path, name, half string) error {
	if settle(a, b); b.read(path) == half && s.markOn(name) == "" {
		return errors.New("half a file left in silence")
	}
	return nil
}

func TestAStumpInASwappedDirectoryIsNoticed(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		a.mkdir("out")
		a.write("out/pic", oldPicture)
		settle(a, b)
		a.mkdir("new")
		a.write("new/pic", cutPicture[:3])
		a.rename("out", "old")
		a.rename("new", "out")
		known.Fails(t, "in silence", silence(s, a, b, "out/pic", "pic", cutPicture[:3]))
	})
}

func TestHeldTextThatComesBackChangedUnderAnotherNameIsNoticed(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		a.write("upper", "THE FIRST HALF OF IT, AND THE REST")
		a.program().open("doc", overwrite).write("the first half of it").closeAndExit(1)
		a.wait()
		require.Equal(t, 1, a.Status().Held)
		a.program().read("doc")
		a.program().write("upper", "THE FIRST HALF OF IT")
		known.Fails(t, "in silence", silence(s, a, b, "upper", "upper", "THE FIRST HALF OF IT"))
	})
}
