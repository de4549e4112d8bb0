package files_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed/known"
)

func TestWhatIsMadeOfAHeldFileIsStillKnownAfterALostIndex(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		const packed = "\x00packed"
		a := withHeldText(s, halfWords)
		a.write(".vouchignore", "*.private\n")
		a.wait()
		packer := a.program()
		packer.read("doc")
		packer.open("x.private", overwrite).write(packed).closeAndExit(0)
		a.wait()
		a.stop()
		require.NoError(t, a.disk.Destroy("index"))
		a.comeBack()
		a.wait()
		a.rename("x.private", "other")
		a.wait()
		var fault error
		if slices.Contains(s.story(), "other="+packed) && s.markOn("other") == "" {
			fault = errors.New("it replaced a good file with no mark")
		}
		known.Fails(t, "with no mark", fault)
	})
}
