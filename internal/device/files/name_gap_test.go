package files_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAFileKeepsItsNameUntilTheWinnerCanTakeIt(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		b.write("draft", "old")
		settle(b, a)
		g := a.connectToBusyGateway()
		a.open("draft", overwrite).write("first loser").sync().close()
		time.Sleep(time.Second)
		a.open("doc", overwrite).write("mine").sync().close()
		inUse := a.open("doc", overwrite).write("mine too")
		b.rename("draft", "doc")
		b.write("doc", "theirs")
		b.wait()
		a.open("draft", overwrite).write("second loser").sync().close()
		g.passes.Store(true)
		time.Sleep(time.Second)
		require.Contains(t, s.story()[len(s.story())-1], "first loser")
		require.NoError(t, a.look("doc"))

		inUse.sync().close()
		time.Sleep(5 * time.Second)
		require.Equal(t, "theirs", a.read("doc"))
		g.holdsCommits.Store(false)
		require.Equal(t, "theirs", requireSame(a, b)["doc"])
	})
}
