package apps

import (
	"errors"
	"testing"

	"vouch/internal/testbed/known"
)

func TestGitStatusRefreshesAColleaguesIndexForScripts(t *testing.T) {
	need(t, "git")
	bed, a, b := pair(t)
	sh(t, a, "git init -q . && echo one >a && git add a")
	bed.Sync()
	var fault error
	if sh(t, b, "touch -d yesterday a && git status --short >/dev/null && git diff-files --name-only") != "" {
		fault = errors.New("git calls an unchanged file changed")
	}
	known.Fails(t, "git calls an unchanged file changed", fault)
}
