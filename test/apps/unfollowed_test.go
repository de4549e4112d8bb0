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
