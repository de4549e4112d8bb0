package files_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAStashedHalfThatIsNoShorterIsMarkedThoughGitConvertsIt(t *testing.T) {
	acrossInterruptions(t, func(t *testing.T, s *servers, interrupt func(*member)) {
		half := goodWords + " and then some more that is cut"
		a := withHeldText(s, half)
		a.git("stash").read("doc")
		for _, text := range []string{goodWords, half} {
			a.git("rebase").open("doc", overwrite).write(strings.Replace(text, " ", " \r", 3)).closeAndExit(0)
			a.wait()
			require.Equal(t, text == half, s.markOn("doc") != "")
			interrupt(a)
		}
	})
}
