package apps

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGitStatusLeavesAColleaguesIndexAlone(t *testing.T) {
	need(t, "git")
	bed, a, b := pair(t)
	sh(t, a, "git init -q . && echo one >a && git add a")
	bed.Sync()
	before := len(b.History(".git/index"))
	require.Equal(t, "A  a", sh(t, b, "touch -d yesterday a && git -c color.ui=never status --short && git diff"))
	bed.Sync()
	require.Len(t, b.History(".git/index"), before)
	require.Equal(t, "a\nb", sh(t, b, "echo two >b && git add b && git ls-files"))
}
