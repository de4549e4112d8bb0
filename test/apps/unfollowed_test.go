package apps

import (
	"errors"
	"strings"
	"testing"

	"vouch/internal/testbed/known"
)

func TestACopyThatComesBackOutOfSightOverwritesNothingUnread(t *testing.T) {
	for name, c := range map[string]struct{ before, after string }{
		"after a header":      {"cp d/f x; echo header >h", "cat h x >d/f"},
		"by a temporary file": {"cp d/f $OUTSIDE", "cp $OUTSIDE/f new; mv new d/f"},
		"with a later equal":  {"cp d/f x; sleep 1; echo first | cat >y", "cp x d/f"},
	} {
		t.Run(name, func(t *testing.T) {
			var fault error
			if got := race(t, "mkdir d; echo first >d/f", "set -m; "+c.before, c.after); !strings.HasPrefix(got, "theirs") {
				fault = errors.New("the colleague's save was overwritten")
			}
			known.Fails(t, "was overwritten", fault)
		})
	}
}

func TestOnesOwnBackupGoesBackThoughAnotherProgramCouldNotReadTheFile(t *testing.T) {
	bed, a, _ := pair(t)
	a.Write("doc", "first")
	sh(t, a, `cp doc doc.orig`)
	a.Write("doc", "second")
	bed.Sync()
	a.Run("evict", "shared/doc").OK()
	a.Run("pause").OK()
	sh(t, a, `! cat doc`)
	a.Run("resume").OK()
	sh(t, a, `mv doc.orig doc`)
	bed.Sync()
	var fault error
	if a.Read("doc") != "first" {
		fault = errors.New("it became a conflict copy")
	}
	known.Races(t, "a conflict copy", fault)
}
