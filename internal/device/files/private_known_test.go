package files_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed/known"
)

func TestAFileThatIsUnpackedBeforeItsRulesStays(t *testing.T) {
	var fault error
	inBubble(t, func(_ *testing.T, s *servers) {
		a := s.join("a")
		tar := a.as(newEditor())
		tar.mkdir("project")
		tar.write("project/key", "secret")
		a.wait() // As while the rest is unpacked.
		tar.write("project/"+rulesName, "key\n")
		if a.wait(); slices.Contains(s.story(), "key=secret") {
			fault = errors.New("it was published")
		}
	})
	known.Fails(t, "it was published", fault)
}

func TestAMoveJustBeforeTheIndexIsLostIsKeptOrReported(t *testing.T) {
	var fault error
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		a.write("old", "work")
		a.wait()
		a.disconnect()
		a.rename("old", "new")
		a.kill()
		require.NoError(t, a.disk.Destroy("index"))
		if a.comeBack(); a.tree()["new"] == "" && len(a.Status().Problems) == 0 {
			fault = errors.New("it was undone without a word")
		}
	})
	known.Fails(t, "without a word", fault)
}
