package apps

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed/known"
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

func TestGitStatusRefreshesAColleaguesIndexForScripts(t *testing.T) {
	need(t, "git")
	bed, a, b := pair(t)
	const check = "git status --short >/dev/null; git diff-index --name-only HEAD; git diff-files --name-only; git ls-files"
	sh(t, a, "git init -q . && echo one >a && git add a && git commit -qm one")
	bed.Sync()
	require.Equal(t, "a", sh(t, b, "touch -d yesterday a; "+check))
	require.Equal(t, sh(t, a, "cksum .git/index"), sh(t, b, "cksum .git/index"))
	require.Equal(t, "a", sh(t, b, "git diff-files --name-only; git ls-files"))
	bed.Sync()
	sh(t, a, "echo two >b && git add b && git commit -qm two")
	bed.Sync()
	require.Equal(t, "a\nb", sh(t, b, "git ls-files"))
	require.Equal(t, "a\nb", sh(t, b, check))
	require.Equal(t, "a\nb\nc", sh(t, b, "echo three >c; git add c; git commit -qm three; "+check))
	for name := range settle(t, bed) {
		require.NotContains(t, name, "conflict")
	}
}

func TestGitStatusByTheLastAuthorBeatsNoColleaguesCommit(t *testing.T) {
	need(t, "git")
	bed, a, b := pair(t)
	sh(t, a, "git init -q . && echo one >a && git add a && git commit -qm one")
	bed.Sync()
	offline(b)
	sh(t, b, "echo two >b && git add b && git commit -qm two")
	sh(t, a, "touch -d yesterday a; git status")
	a.Wait()
	online(b)
	bed.Sync()
	var fault error
	if sh(t, b, "git ls-files") != "a\nb" {
		require.Len(t, conflictCopies(t, b), 1)
		fault = errors.New("the index lacks the commit")
	}
	known.Fails(t, "lacks the commit", fault)
}
