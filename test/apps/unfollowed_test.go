package apps

import (
	"errors"
	"strings"
	"testing"

	"vouch/internal/testbed/known"
)

func TestACopyThatComesBackOutOfSightOverwritesNothingUnread(t *testing.T) {
	for name, c := range map[string]struct{ before, after string }{
		"by a second outside": {"cp d/f $OUTSIDE; cp $OUTSIDE/f $OUTSIDE/g", "cp $OUTSIDE/g d/f"},
		"piped from outside":  {"cp d/f $OUTSIDE", "cat $OUTSIDE/f | sort >d/f"},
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
