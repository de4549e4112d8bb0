package files_test

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

func TestAnOpenThatTheWinnerOvertakesContinuesTheCopyThatItsNameShowed(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b, theirs := s.join("a"), s.join("b"), noise(1, wire.MaxSmallBytes+1)
		b.write("doc", "base")
		settle(b, a)
		a.disconnect()
		a.write("doc", "mine")
		s.terse = true
		b.write("doc", theirs)
		b.wait()
		release := s.withhold(theirs)
		a.connect()
		time.Sleep(time.Minute)
		a.disconnect()
		found, err := a.Resolve("shared/doc")
		require.NoError(t, err)
		release()
		a.connect()
		a.wait()

		f := &openFile{m: a, node: found.Node, process: newProcess()}
		f.handle, err = a.OpenFile(f.process, f.node, os.O_RDWR)
		require.NoError(t, err)
		f.seek(found.Size).write("!").close()
		require.ElementsMatch(t, []string{"mine!", briefly(theirs)}, contents(brief(requireSame(a, b))))
	})
}
